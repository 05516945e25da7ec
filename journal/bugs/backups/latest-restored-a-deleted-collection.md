# `latest` restored a deleted collection

**Found by** an independent, model-run test. A collection was deleted, created again and written. `latest` got 200 with the deleted one's
points, also while the new one's first backup ran.

**Cause.** `latest` was the end of the last window unless the current collection wrote the archive of the last complete backup.

**Fix.** `latest` is refused while the name belongs to a collection that does not write that archive, with the end of the last window in the
error. The target itself is exempt, because it has never been written.

**Cost.** After `backup unschedule`, the operator must pass the time.

**Tests.** `latest_is_refused_for_a_collection_that_does_not_write_the_archive`.

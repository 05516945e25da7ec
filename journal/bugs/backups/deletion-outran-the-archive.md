# The deletion of a collection with many shards lost its last writes

**Found by** an independent, model-run test. With 512 shards and 120 ms per request, `latest` had none of the last 2,000 points.

**Cause.** A node uploaded four segments at once, whatever their size, and the deletion waited 5 s in total.

**Fix.** Uploads are limited to 16 MiB and 64 requests, and the deletion waits until no cursor has advanced for 5 s. It still proceeds after
that, because the manual promises a deletion during an outage of the store; only the log says so.

The first version failed its own test: after a flush of 15 s one shard was 10 s behind the other, and `latest` was refused. A flush of over a
second is now repeated, at most twice.

**Cost.** A deletion takes as long as the archive's backlog.

**Tests.** `deletion_waits_while_the_archive_makes_progress` and `many_idle_shards_keep_up_with_a_slow_store`.

# A migration lock suspended strict mode for every client

**Found by** a model's review of the documented limits.

**How it showed.** After `--keep-lock` or an abandoned pass, no read of the target was limited.

**Cause.** The exemption for `migrate` tested only whether the collection had a lock.

**Fix.** It requires the lock's token, which a writing pass now also sends with its reads.

**Test.** `test_only_the_lock_holder_is_exempt`, which fails with release 0.4.0.

**Cost.** The reads of `--verify`, `--dry-run` and the `migrate` of 0.4.0 must meet the limits of a locked target too.

**Not changed.** Rates count per node, and a size can be passed through other nodes for a second. Exact limits would need a round trip to one counter in every request.

# The boot record did not cover a new replica

**Found by** independent, model-run tests of client histories and of backups.

**How it showed.** C was killed just after a collection's creation, or during a restore. B died later, and C's process
restarted without a reboot. The older collections served, and the new one waited for B.

**Cause.** The boot record listed only the replicas that had caught up once. The next process treated every other replica
of the current map as one that an old disk might have forgotten.

**Fix.** Each process already reads the last replica id of a current map. The record now keeps the lowest such id for as long
as each start matches it. A replica with a higher id was created after the first of those starts, so only those processes
have run it, and the WAL has all that they acknowledged.

One flag for the whole disk, as a report suggested, would be set only after all replicas have caught up. One shard without a
quorum would then cost all new replicas their evidence. The id is in the second volatile file, beside the id of its writer, so
earlier releases still read the record.

**Tests.** `restarted_process_serves_replicas_that_it_never_started_beside_a_dead_host`. The fence model loses a write if the id
comes from the cached map.

**Cost.** 16 bytes of shared memory. A replica that was created while the machine was off still needs all reports once.

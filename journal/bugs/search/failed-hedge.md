# A read waited for a hung disk after its hedge had failed

Found by an independent, model-run test of reads in release 0.2.0.

**Symptom.** Reads that waited for a hung disk never ended if an alias changed before their hedge began.

**Cause.** `race_hedge` discarded every error of the hedge, here a stale map, and then awaited the first attempt without a limit.

**Fix.** A final error of the hedge, such as a stale map, ends the step. After a transient one the hedge is repeated. A read
without progress for 60 s gets 503, which also covers a shard with one replica. The suggested 10 s would have refused reads that
may wait for memory for 30 s.

**Tests.** `read_on_a_hung_disk_restarts_if_its_hedge_needs_a_newer_map`, `read_of_an_only_replica_on_a_hung_disk_fails`.

**Cost.** A read that stalls for over 60 s on every replica fails, where it could succeed later.

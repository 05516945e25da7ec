# A running `replicate_shard` overrode a later `replication_factor`

**Found by** an independent, model-run test of reads, on real processes.

**How it showed.** The factor was set to 2 while a fourth replica was being copied. The shard kept four replicas.

**Cause.** The update cleared the shard's own replica count, but the earlier request set it again at its completion.
A `drop_replica` before an increase had the same defect.

**Fix.** The update changes the cause of the collection's undecided additions and drops to `replication_factor`. They
still complete and set no count, so the controller then restores the factor.

**Test.** `a_later_replication_factor_overrides_a_queued_or_running_request`, which fails without the fix.

**Cost.** `UpdateCollection` has this effect only in a map of cluster version 3, which no earlier release applies. The
request's node stays pinned even if the transfer is then aborted.

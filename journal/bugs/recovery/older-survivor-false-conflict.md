# A shard recovery reported a conflict with a survivor of an older release

**Found by** an independent, model-run test of the fix in [recovery-from-uncommitted-term.md](recovery-from-uncommitted-term.md), with mixed releases.

**How it showed.** One survivor had missed a failover, and the other ran 0.2.0. `recover shard` reported conflicting writes,
although one log was a prefix of the other. Through the older node, `--source-peer-id` was ignored without an error.

**Cause.** An older release reports only its last log id, which says nothing about earlier terms. It also ignores unknown query
parameters.

**Fix.** If no survivor is known to have all writes, the coordinator leases a checkpoint from each older survivor, and takes its
last entry as that survivor's commit id. If that does not decide, the refusal names the older peers instead of claiming a conflict.
The command sends `--source-peer-id` only to a node that supports cluster version 3.

**Tests.** `missed_failover_is_no_conflict_with_a_survivor_of_an_older_release`, in which a failpoint stands for the older release,
and `source_selection_requires_support_for_cluster_version_3`.

**Cost and limits.** Such a recovery, also as a dry run, makes the older survivor write a checkpoint. The refusal remains if the
coordinator has no replica of the shard, or if the older survivor has restarted from a checkpoint before the failover.

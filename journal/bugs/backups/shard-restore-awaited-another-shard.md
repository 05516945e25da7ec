# A shard restore waited for another shard

**Found by** an independent, model-run test. A shard restore that added an integer index stayed `running` while another shard had no quorum.

**Cause.** It counted as complete once all shards refused the maps without its index. Only an index that changes what filters match needs that: a coordinator with an older map could
otherwise evaluate an `update_filter` on another shard by the old rules. A read of all shards meets the fence of the restored one.

**Fix.** From cluster version 5, the completion records whether it has added such an index. If not, a node tries the fence for 5 s and reports the restore as complete. The shard's leader commits the fence later.

**Limit.** A restore that adds a `text`, `uuid` or `datetime` index still waits. It is refused at its start unless all shards answer, so that takes a failure during the restore.

**Test.** `shard_restore_awaits_another_shard_only_for_an_index_that_changes_matches`.

# A rejected write blocked a shard restore

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `recover shard` recreated a shard empty. A payload update of a lost point got status 404. Every restore of the shard
then got status 400, "it has been written".

**Cause.** `ShardCommand::Write` marks the shard as written before its outcome is known.

**Fix.** From cluster version 3, an update is logged as `ShardCommand::TryWrite`, whose rejection leaves the shard unwritten.
`Write` keeps its effect, so that all releases replay a log alike.

| Rejected option, by reasoning | Reason |
| --- | --- |
| The leader of an unwritten shard rejects without logging | It bypasses deduplication, so a delayed attempt of the rejected request could still apply. |
| The coordinator reads the points first | One more round trip for every update. |

**Tests.** `rejected_write_does_not_block_the_restore_of_a_recreated_shard` and `removals/rejected_write_blocks_restore.py`.

**Cost.** A new log command. Below cluster version 3, the restore is still refused.

# A recovery emptied shards whose parent a survivor had

**Found by** an independent, model-run test on real processes.

**How it showed.** One replica's node died during a split. The other two finished it, and were then lost. `recover shard` called the survivor's unfinished children corrupt, and after
their removal recreated both shards empty: 0 of 3,000 points, in 3 of 3 runs. The complete parent moved to `orphaned/` without a mention.

**Cause.** A recovery knew only the members of the current map. A node that returned with a rebuilt replica of the same shard was ignored too.

**Fix.** Without a running survivor, the recovery asks all nodes for retired replicas that `ShardMap::has_earlier_state` accepts. It records the latest on its node, and commits the existing
command for an empty shard with a founder there. The founder links the orphan's files, replays its log, deletes the points of other shards, and replays the log of its
unfinished child if the parent has the cutover.

| Option | Outcome |
| --- | --- |
| Retire a parent only once all its replicas have children | Not built. A dead node would block the split, and the split blocks the rebuild. |
| Start from the unfinished child | Not built. Its checkpoint can have foreign points, and lack writes of the parent. |
| Name the directory and `export-orphan` in the refusal | Not built. The export has the old shard count, so the operator would have to copy every point. |
| Let each empty founder look for an orphan | Not built. A later, deliberate recovery to an empty shard would revive old points. |

**Cost.** A new file in `recovery-sources/` and two messages, only between nodes of this release. The orphan keeps its disk space until the operator deletes it.

Another test found [four losses](recovery-selected-a-worse-source.md) around this fix.

**Tests.** `recovery_continues_from_the_parent_of_a_survivor_that_has_missed_the_end_of_the_split`, `recovery_continues_from_the_replica_of_a_returning_node`.

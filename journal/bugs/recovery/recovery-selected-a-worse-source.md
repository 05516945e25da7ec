# `recover shard` selected a worse source than it had

**Found by** an independent, model-run test on real processes, which read the code for recoveries from former replicas. Each case showed in every run.

| How it showed | Cause | Fix |
| --- | --- | --- |
| During a split, the command recovered the parent with all 1,000 points, recreated the children empty, and then deleted the parent. In one variant no copy remained. | The children had moved off the parent's node. Only retired replicas counted as sources, and the parent's own recovery had just disqualified its former replica. | A child without a survivor starts from a checkpoint of its running parent, after the cutover. A retired parent of a recreated child moves to `orphaned/`. |
| A repeated request emptied the shard that the first was recovering. | The founder has no files while it replays, which counted as their loss. | A founder with a pending source refuses the inspection, also for the children of its shard. |
| The shard lacked 500 acknowledged points, and had 40 uncommitted deletions. | Former replicas were ordered by log index, so a deposed leader won. | They are ordered by term and index. |
| After a split, a recovery and another split, a returning node deleted the only copy. | The proof looked for recoveries in the first and the last generation. | It also counts each recovered collection between their ids that a split has replaced. |

The map does not record the lineage of a replaced collection. So the last fix can also orphan a replica because of another collection's recovery, which costs only space.

**A bug of the first fix,** found by another independent test: a node offered its running parent instead of its former replica of the child, which had the writes
from after the cutover. Both are now candidates.

**Rejected by reasoning.** Accepting former replicas from before a recovery would fix the first two cases at once. But a later recovery would then revive the points of a
history that the operator has given up.

**What remains.** If the founder is lost during its replay, the next recovery offers an empty shard, although other nodes may have older copies. Those stay in `orphaned/`.

**Tests.** `recovery_derives_a_child_from_a_parent_that_is_not_retired`, `recovery_is_not_repeated_while_its_founder_replays_a_former_replica`,
`recovery_prefers_a_later_term_to_a_longer_log`, `parent_is_redundant_only_while_its_children_have_their_writes`.

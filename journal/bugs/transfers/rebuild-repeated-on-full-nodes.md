# A rebuild cycled through nodes without memory, and `status` hid a full node

**Found by** seed 11534 of the random simulation, and by an independent, model-run test of nodes at their limits.

**How it showed.** A replica of 210 MB died. Its rack had 14 other nodes with 170 MB free, and another rack had an empty node of 2 GiB. In 600 s, 96 transfers
started and were aborted, none to the large node. `status` said only `Degraded`. A node whose points were at their limit answered 507, and `status` said `Healthy`.

**Cause.** Two mistakes:

- Only the target compared a replica with its memory.
- A shard accepted a worse target once all better ones had failed three times, but the planner saw a failure count only during its backoff, of at most 64 s. With 11 better targets, one always looked untried.

**Fix.** From cluster version 5, a node's report has its point memory, its two limits, and the estimate of each replica. The planner makes the target's own comparison, wherever it
checked the disk space. A node accepts replicas beyond the limit for new points, so that redundancy can return. A rebuild therefore prefers a node that stays below that limit, and a move for balance requires one.

The report names the replicas that it includes. A target charges a whole replica when its copy starts, so adding all running transfers would count them twice, and send the next shard to a worse rack.

In every version, the failure counts outlast their backoff, so any kind of refusal ends in another rack.

| Rejected by reasoning | Why |
| --- | --- |
| The measured memory of the source as the estimate | It includes deleted rows and a retraining, so the planner would refuse the only target although it accepts the replica. |
| A replica condition for a full node | Its shards would be `Degraded`, which stops every procedure that starts from `Healthy`, although they have all their redundancy. |

**Tests.** `recovery/rebuild_targets.rs`, `shard_map/memory.rs` and `status_reports_a_node_whose_points_fill_its_memory`, which now compares the node and the whole warning.

On real processes, the first transfer now goes to the large node. The shard then stays `Degraded`, rightly: two of its replicas share a rack.

**Cost.** A new peer message. Below cluster version 5, each node of the best rack takes three attempts of 6 s. The estimate is low for large payload indexes, like the target's.

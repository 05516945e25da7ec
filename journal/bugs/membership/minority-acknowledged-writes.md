# A minority acknowledged writes for two seconds

**Found by** a model-run comparison of the documents with the requirements, which say that the minority side of a split refuses writes.

**How it showed.** Two of five nodes held a shard's quorum. Writes that began up to 1.9 s after their isolation got 200. They were
durable. A minority with a metadata quorum likewise created collections.

**Cause.** The node majority was a lease: heartbeats of the last 1.9 s.

**Fix.** Before it proposes anything, a coordinator waits until the node majority has answered heartbeats that were sent after the
request arrived. Concurrent requests share a round. A round asks the bare majority with the shortest round trips, and the other
nodes after 5 ms. Failed rounds are repeated while the lease holds, so a brief stall still fails no write. The heartbeat is that of
every release, so the fix needs no cluster version.

**A stale map.** An independent, model-run review broke the first version. It paused a node during a change of the counted nodes, and that
node then confirmed a majority of the old set. If a response reports a newer map, the round now also asks its sender whether the
responders are a majority there. Waiting for that map would have refused writes on a node that is slow to publish it. The request is
new in cluster version 3, and `node_with_a_stale_map_needs_the_majority_of_the_current_one` fails without it.

**Options.**

| Option | Result |
| --- | --- |
| A shorter lease | Any lease leaves a window. |
| Confirm in parallel with the commit | No added latency, but the write is applied, so the answer would be 504 and no refusal. |
| Confirm on each shard's leader | One round per leader instead of one per request. A minority's leader hears only that side's coordinators anyway. |
| Skip the round if the shard's quorum is a node majority | Helps only the smallest clusters, where an isolated leader would again answer 504. |
| One node runs the rounds for all | Linear instead of quadratic traffic, but a new message and a failover of its own. [Built later](../../decisions/majority-delegation.md) for large clusters. |

**Not fixable.** A write that arrived before the split can be acknowledged after it. The split can begin between the last message
that the coordinator receives and its response, and that run is indistinguishable from one without a split.

A side with fewer than half of the processes also writes if the other side's nodes hold no data. It cannot tell that split from the
stop of those nodes, which [must not end its writes](empty-nodes-took-the-node-majority.md).

**Tests.** `minority_with_a_shard_quorum_refuses_writes_from_the_start_of_a_split` and
`minority_with_the_metadata_quorum_refuses_changes_from_the_start_of_a_split` fail without the fix. The checkers of the random
simulation and of the process harness now also write at the instant of the split.

Three tests of recoveries used the lease to write on a minority. Their writes now arrive before the split, and wait on the failpoint
`node.propose` until the same instant as before. A fourth had passed only because of the lease, and showed [another bug](../transfers/returned-nodes-made-a-rack-critical.md).

**Cost.** One round trip per write, and up to two if a round is already running: 16 writers took 2.7 round trips per write instead of 1.0. From six nodes on, rounds are paced to 3,000 to 5,000 heartbeats per second and node. With 120
nodes, that is one round per 20 ms by calculation, so a busy coordinator adds 10 ms on average.

The median latency of sequential one-point upserts, in three alternating runs on four CPUs of an overloaded machine. The later build
also has unrelated fixes.

| Nodes | Before | After |
| --- | --- | --- |
| 3 | 2.55, 2.59, 2.62 ms | 3.09, 2.47, 2.96 ms |
| 9 | 2.42, 2.65, 2.97 ms | 3.41, 3.77, 3.77 ms |

On nine real processes, four isolated ones acknowledged 141 of 480 writes before the fix, and answered all 480 with 503 after it.

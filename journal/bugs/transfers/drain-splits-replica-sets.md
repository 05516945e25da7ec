# A rack drained node by node overloaded the cluster

**Found by** `replace-rack-capped`: 5 of 15 nodes are drained to 5 new ones, in 20 transfers, at 60% of the capacity. Release
0.3.0 failed 982 to 5,567 requests, and its search p99 rose 57-fold or more. The new search path still failed 911 and 1,956.

**Wrong guesses.** Reclaim under the memory limit, cold page caches, and a capacity that trials of 2 s overstate. A trace of each
node's CPU time and disk traffic, on an idle machine with 32 vCPUs, showed none of them as the cause:

| Mean of the nodes with replicas, in one run | Steady | During the copy | First 5 s after the cutovers |
| --- | --- | --- | --- |
| Search p99 of each second, ms | 10 to 16 | 12 to 20 | 360 or more, with refusals |
| Busy CPU time | 62% | 72% | 82%, with refusals |
| Disk reads, of 60 MiB/s | 2 | 16 | 4 |

The requests failed only after the transfers, and the disks were almost idle then. A run without a memory limit or a disk limit, at
150 searches per second, showed the same: a search cost 70% more CPU time after the drain than before it.

**Cause.** A new node takes whole replica sets up to its share of the drained replicas. That share counted only the nodes that were
already draining. After the first request it was 4 / 5 = 0, so each shard went to the emptiest node. Five replica sets became up
to 20, and a search scans each set separately and contacts more nodes. `liveshard replace-rack` drains all nodes in one command, so it
was not affected; consecutive `PUT /cluster/peer/{id}/drain` requests and `liveshard drain ID` commands were.

**Fix.** The share also counts the other nodes of the racks that have a draining node, up to the replica count of the fullest of them.
If those nodes are never drained, the automatic fill moves some replicas a second time.

**Rejected.** Sending one command from the benchmark, which would have hidden the fault from users who drain node by node.
A share of one whole old node, which would leave two of four new nodes empty when they replace two.

**Result.** Together with [the bulk CPU class](../../decisions/bulk-cpu-class.md), two runs failed no request, and their p99 after the
cutovers was 0.98 and 1.07 times the steady one. That class does not act after a transfer, so this part is the gain of the fix.

**Test.** `draining_a_rack_node_by_node_splits_no_replica_set`, which fails without the fix.

**Limit.** A rebuild without a new node still gives each shard to the emptiest node, which splits the lost node's sets.

## Nodes that are not new

**How it showed.** In [a benchmark](../../decisions/replica-warm-up.md#result), each drain back onto previously drained nodes left the cluster at 90% to 100% CPU.

**Cause.** Only nodes with a pending fill received aligned replicas. With that benchmark's 15 nodes and 20 shards, the planner turned 5 replica sets into 20, and a search scans each set separately.
Wrong guess, at the time: that the cutovers overloaded nodes which also coordinate searches. The benchmark was not run again, so a further cause is not ruled out.

**Fix.** If no new node has room, a drain aligns on the candidates that have fewer replicas than the nodes which keep the shard. None of them ends with more replicas than those nodes.

**Test.** `drain_onto_previously_drained_nodes_splits_no_replica_set`.

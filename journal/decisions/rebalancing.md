# Filling new nodes, rebalancing and maintenance

## Problem

A node that joined after a collection was created stayed empty. Filling it must keep the *cover* small
(the nodes that one search contacts; see [replica-placement.md](replica-placement.md)), must not revert an operator's move,
and must not add transfers to a cluster that is recovering from a failure.

## When to move replicas

| Option | Assessment |
| --- | --- |
| Balance continuously | Not built. It refills a node that an operator has emptied, and follows every rebuild with more transfers. |
| Choose the next move in each controller pass | Not built. The layout would depend on the order in which transfers end, and a dry run could not be exact. |
| Queue a whole plan, for new nodes only | Chosen. `rebalance` is the same planner with all nodes as targets. |

A node is new if it joins a cluster that has collections, and does not succeed a node that still holds
replicas. It stays new until a plan for it is empty, so a failed move is planned again. An operator's
move pins both of its nodes for that shard, and ends the fill of its source.

## Which replicas to move

The emptiest target takes a replica from the fullest node, unless rack separation decides. That leaves
many ties. Breaking them by shard index makes successive targets take the copies of one shard, so the
new nodes form replica sets of their own.

Each cell is the mean cover of 1,000 searches under the read router's rule, with random choices among
replicas. Replication factor 3, computed on the map alone.

| Nodes, racks, shards | Random ties | Ties by shard index | A new collection |
| --- | --- | --- | --- |
| 3 to 6, 3, 64 | 2.9 | 2.0 | 2.0 |
| 6 to 7, 1, 64 | 3.4 | 3.7 | 3.4 |
| 6 to 9, 3, 64 | 4.5 | 3.0 | 3.0 |
| 6 to 12, 3, 64 | 6.9 | 4.0 | 4.0 |
| 12 to 20, 4, 64 | 11.7 | 7.6 | 9.9 |
| 60 to 120, 6, 256 | 70.3 | 40.0 | 40.0 |

With one new node there is nothing to align, and the rule is slightly worse than random ties.

A wrong guess: drains seemed to need no change. In the first real rack replacement, "the emptiest node"
gave alternate shards to the two new nodes. A drain now prefers the new node that already shares shards
with the remaining replicas, up to its share. After replacing all three racks, one at a time:

| Nodes, shards | Emptiest node | Aligned | A new collection |
| --- | --- | --- | --- |
| 6, 12 | 2.0 | 2.0 | 2.0 |
| 12, 64 | 4.9 | 4.0 | 4.0 |
| 30, 64 | 13.0 | 10.8 | 10.0 |

Rebuilds still use the emptiest node, and nothing realigns a balanced cluster.

The alignment made a drain's forecast cubic: it visited all shards for each waiting shard, in each
scheduler pass of four transfers. With 4,096 shards on three nodes and one new node, `drain --dry-run`
timed out after 120 s. Two changes, measured only together, reduced it to 2.8 s (one run, at a load
average of 112 on 32 CPUs). A pass caches the target per replica set, which leaves the controller's
decisions unchanged. The forecast ignores the limit on concurrent transfers, and so needs few passes.

## Rack repair

In 0.1.0, `a` and `a\r` were two racks, and the failure of one real rack took 6 of 12 shards. Trimming the setting does not
repair a stored placement, and normalizing names while a command is applied would make replicas of two releases diverge.
The planner therefore compares normalized names, and the controller queues the moves that improve rack separation.

Separation has priority over balance, so the first node that returns to an empty rack, or that gets a new rack name, would
receive a replica of every shard. The repair therefore waits until no node has failed, returned or changed its rack for
the rebuild delay, and gives no node more than twice the mean replica count. It skips shards with pins.

## Maintenance

A longer rebuild delay alone does not prevent a copy: a group keeps only 256 MiB of log for an absent
voter, and less if that log pins the shared WAL. A member in maintenance therefore gets the retention
of a transfer target. The limit is a downtime, not a deadline, so it needs no synchronized clocks. Only
the rebuild is deferred: the node's metadata vote is replaced as usual, and no other shard's rebuild
waits for it as a target.

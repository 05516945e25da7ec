# Replica placement

## Problem

A search needs one replica of every shard and sends one request per node, so its fixed cost is the
size of the *cover*: the nodes that together hold all shards. Placement also has to keep the copies
of a shard in different racks, and to balance replicas and preferred leaders.

## Options

Four layouts, replication factor 3, node `i` in rack `i mod racks`. Each cell is the greedy cover,
then the difference between the fullest and the emptiest node in replicas, then the same in leaders.

| Nodes, racks, shards | Random | Ring: shard `s` on `s`, `s+1`, `s+2` | Stride: on `3s`, `3s+1`, `3s+2` | Intervals |
| --- | --- | --- | --- | --- |
| 6, 3, 64 | 4 / 6 / 7 | 2 / 2 / 1 | 2 / 0 / 32 | 2 / 0 / 1 |
| 7, 1, 64 | 4 / 8 / 7 | 3 / 1 / 1 | 3 / 1 / 1 | 3 / 1 / 1 |
| 12, 4, 64 | 6 / 16 / 4 | 4 / 3 / 1 | 4 / 0 / 16 | 4 / 0 / 1 |
| 20, 4, 64 | 10 / 9 / 5 | 7 / 3 / 1 | 7 / 1 / 1 | 8 / 1 / 1 |
| 120, 6, 64 | 27 / 5 / 2 | 22 / 3 / 1 | 40 / 1 / 2 | 40 / 1 / 1 |
| 1,000, 10, 1,024 | 306 / 10 / 5 | 334 / 3 / 1 | 334 / 1 / 1 | 320 / 1 / 1 |

- Random placement doubles the cover on 6 nodes.
- The ring's cover of 22 on 120 nodes comes from leaving 54 nodes empty.
- The stride puts all leaders on a third of the nodes whenever 3 divides the node count. That can be
  repaired, but both the ring and the stride separate racks only if the racks can be interleaved
  perfectly, which unequal racks prevent.
- Intervals: write the shards out once per copy, sort the nodes by rack, and give each node the next
  interval of that sequence. Rack separation then reduces to one condition on counts (a rack takes at
  most one copy's worth), which a greedy quota meets for any rack sizes.

A wrong guess: the first test expected a cover of 32 on 120 nodes, from nodes that hold two replicas
each. Such a cover sends no search to the 48 nodes that hold one. If every node is to receive the
same number of requests, the mean cover is the node count divided by the replication factor, 40.

## Choice

Intervals, which a rebalance [interleaves](interleaved-placement.md) once the shards are large. Rack separation has priority over balance, so a rack with few nodes gets more replicas
per node. The greedy cover is one node larger than the stride's in the 20-node case.

## Later changes

A rebuild, a drain or an added replica goes to the node that shares a rack with the fewest surviving
replicas and then holds the fewest replicas. If that node is at its transfer limit, the shard waits
for it. Taking the next best node would restore redundancy sooner, but nothing moves replicas for
balance afterwards, so the imbalance would last until an operator rebalances ([rebalancing.md](rebalancing.md)).
New nodes are the exception: they take a lost node's shards together ([rack-replacement.md](rack-replacement.md)). The consequences:

- A node that returns with an empty disk gets as many replicas as its predecessor had.
- With 6 nodes and no racks, a dead node's replicas go to 3 targets. With 3 racks of 2, they all go to
  the other node of its rack.

An operator's added or dropped replica sets the replica count of that shard until
`replication_factor` is next set, so the controller does not revert it.

## Cost at 1,000 nodes and 1,024 shards

Release build, one run on a shared machine.

| Step | Time |
| --- | --- |
| Place the collection | 30 ms |
| Plan with nothing to do | 2.8 ms |
| Plan the rebuild of a rack of 100 nodes (309 commands) | 155 ms |
| Apply one of these commands, with its invariant check | 21 µs |

# Replica placement

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Options for release 0.1.0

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

Release 0.1.0 chose intervals. Rack separation has priority over balance, so a rack with few nodes gets more replicas
per node. The ring below keeps those quotas.

## Interleaving

Intervals give three nodes identical shards. Two nodes then take all searches of a dead one, and every search waits for
them. On 120 machines the p99 stayed at 1.48 times its steady value after a rack had been rebuilt, so pacing was not the cause.

All figures below are computed on the map, for three replicas. A *load* is the busiest node's shard searches under optimal
routing (a linear program), as a multiple of the mean: without a failure / after the worst node's / after the worst rack's.
Above 40 nodes, every seventh node was failed. A *cover* is the mean size of six covers that avoid each other's nodes.

| Option | Assessment |
| --- | --- |
| Shift one copy of the intervals | Not built. A rack holds consecutive shards, so only two other racks share its failure. |
| Swap replicas while a failure model improves | A prototype had 1.00 / 1.05 / 1.25 on 120 nodes. It needs 60,000 evaluations, and nothing in it limits covers or distinct sets. |
| A ring with alternating racks (chained declustering) | Chosen |

| Nodes, racks, shards | Intervals: load, cover, sets | Ring: load, cover, sets | Conversion: moves, load |
| --- | --- | --- | --- |
| 6, 1, 64 | 1.00 / 1.50, 2, 2 | 1.00 / 1.20, 2, 4 | 32, as the ring |
| 12, 4, 64 | 1.00 / 1.50 / 1.50, 4, 4 | 1.00 / 1.09 / 1.33, 4, 8 | 32, as the ring |
| 12, 6, 64 | 1.00 / 1.50 / 1.50, 4, 4 | 1.00 / 1.09 / 1.20, 4, 8 | 32, as the ring |
| 20, 4, 64 | 1.00 / 1.05 / 1.37, 7, 20 | 1.00 / 1.05 / 1.33, 7, 20 | None |
| 36, 6, 19 | 1.14 / 1.26 / 1.89, 12.3, 19 | 1.00 / 1.26 / 1.26, 11.2, 19 | 19, 1.01 / 1.26 / 1.35 |
| 120, 6, 64 | 1.25 / 1.88 / 1.88, 40, 40 | 1.00 / 1.25 / 1.25, 37.2, 64 | 40, as the ring |
| 120, 5, 64 | 1.25 / 1.88 / 1.88, 38.7, 61 | 1.04 / 1.25 / 1.41, 38.5, 64 | 80, 1.07 / 1.25 / 1.50 |
| 120, 3, 64 | 1.25 / 1.88 / 1.88, 40, 40 | 1.00 / 1.25 / 1.88, 37.2, 64 | 40, as the ring |
| 100, 10, 256 | 1.00 / 1.17 / 1.50, 34, 100 | 1.00 / 1.01 / 1.11, 34, 101 | 322, as the ring |

- A plain ring has three distinct sets per node, and each is searched separately (`stable-pages.md`). If 3 divides the node
  count, two copies stay aligned and the third is shifted by half a node. The loads are the same, with two sets per node.
- On 120 nodes, eight pairs of nodes hold the same two shards. A failure beside them gives 1.25; the mean is 1.12.
  Separating them would not lower the 1.25 of a rack's failure, for which the cluster must be sized anyway.
- The model omits the cost of visiting a node. If that equals a mean node's scans, the ring lowers the busiest node's
  cost during a failure by only 16% on 120 nodes (`read-routing.md`).

The placement travels in `CreateCollection` and the moves in `QueueRebalance`, so no log entry changed its effect.

## Conversion

A conversion cannot use the ring of a new collection: that orders shards by index, whereas intervals put the first half of
them on half of the racks. It instead orders the nodes by the shards that they already share, builds the ring on that order,
and gives each shard the most similar set. Joining 40 sets in a ring needs 40 moves, so the result for 120 nodes is minimal.

A ring is adopted only if it lowers a cost: the mean peak load during failures, 9% more for twice the sets, and 20% more for
moving every replica. That one rule makes `rebalance` idempotent, and lets it merge the sets that rebuilds have split.
The weights were chosen by reasoning. A fill uses the same rule, but may at most double its moves.

A wrong guess was that the order of the racks could always follow the existing sets. A fill from 60 to 120 nodes then ended at
1.25 / 1.25 / 1.88. With a strictly cyclic order as a second candidate, and equal totals per rack, it ends at 1.00 / 1.25 / 1.25.

## Later changes

A rebuild, a drain or an added replica goes to a node that shares a rack with the fewest surviving replicas. If one of those
has room for exactly the replicas of the removed node, it takes them all. Otherwise the emptiest node is chosen. If that
node is at its transfer limit, the shard waits for it, because an imbalance would last until an operator rebalances.
With 3 racks of 2, all replicas of a dead node therefore go to the other node of its rack.

| 120 nodes, 6 racks, 64 shards | Moves | Replicas per node | Load | Cover |
| --- | --- | --- | --- | --- |
| A rack is replaced before its rebuild | 32 | 1 to 2 | 1.00 / 1.25 / 1.25 | 37.2 |
| It is rebuilt on the other 100 nodes | 32 | 1 to 2 (intervals: 1 to 3) | 1.01 / 1.17 / 1.30 | 34.7 |
| 20 nodes then join, and take from the fullest nodes | 20 | 1 to 2 | 1.15 / 1.25 / 1.50 | 38.8 |
| Also until the racks have equal totals | 32 | 1 to 2 | 1.15 / 1.25 / 1.88 | 38.5 |
| Also the newest replicas first (chosen) | 32 | 1 to 2 | 1.03 / 1.25 / 1.34 | 38.5 |

In the last row the rack gets its former shards back, but in other pairs, because the map does not record them.

An operator's added or dropped replica sets the replica count of that shard until
`replication_factor` is next set, so the controller does not revert it.

## Leaders

A new replica inherits the position of the one that it replaces. Breaking ties between moves by leader counts was tried, and
left 0 to 26 leaders per node after a fill from 3 to 6 nodes. The controller now computes an optimal semi-matching once
transfers have ended, which gives 10 to 11. Its command, `SetPreferredLeaders`, needs cluster version 2.

## Cost at 1,000 nodes

Optimized build, one run on a shared machine.

| Step | 1,024 shards | 4,096 shards |
| --- | --- | --- |
| Place the collection | 45 ms | 68 ms |
| Plan with nothing to do | 4 ms | 12 ms |
| Plan the rebuild of a rack of 100 nodes | 0.3 s | 0.7 s |
| Plan a conversion | 1.0 s | 2.2 s |
| Plan a rebalance to 100 new nodes | 1.1 s | 4.1 s |

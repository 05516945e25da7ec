# Interleaved placement

## Problem

[Intervals](replica-placement.md) give three nodes the same shards, so two of them take all searches of a failed one. On 120 nodes with 64 shards, they then
scan 1.88 times the mean. [An earlier ring](../not-shipped/replica-placement.md) was withdrawn with other work.

## Only scans can be spread

A shard with two live replicas has one that half of all searches visit, under any placement. So a ring cannot lower the cost of visits, and it adds a second
group to each node, which rescores its own candidates ([stable-pages.md](stable-pages.md)). It pays only where a scan costs more than a visit.
The threshold of 4 million vectors per shard is an estimate, from about 0.1 ms per visit and the scanned codes of a model of 200 million points.

A new collection has no size, so it keeps the intervals, and small collections keep their placement. `rebalance` converts large ones (`b6ecc265`). An automatic conversion
was rejected, because an upgrade would then move a fifth of all data unasked.

## The rings

Identical sets form rings of up to five. One node of each set hands half of its shards to that of the previous set. A short ring can be searched
exhaustively for the order and the donors, and a second rebalance finds no identical set, so it moves nothing.

Cells are the busiest node's scans as a multiple of the mean, under nearly optimal routing: without a failure, after the worst node's, and after the worst rack's.

| Nodes, racks, shards | Intervals | Rings | Moves | One whole ring, from the earlier entry |
| --- | --- | --- | --- | --- |
| 6, 6, 64 | 1.00, 1.50, 1.50 | 1.00, 1.20, 1.20 | 32 | 1.00, 1.20 |
| 12, 4, 8 | 1.00, 1.50, 1.50 | 1.00, 1.09, 1.33 | 4 | 1.00, 1.09, 1.33 |
| 12, 6, 64 | 1.00, 1.50, 1.50 | 1.00, 1.09, 1.22 | 32 | 1.00, 1.09, 1.20 |
| 120, 3, 64 | 1.25, 1.88, 1.88 | 1.07, 1.27, 1.88 | 40 | 1.00, 1.25, 1.88 |
| 120, 6, 64 | 1.25, 1.88, 1.88 | 1.07, 1.27, 1.50 | 40 | 1.00, 1.25, 1.25 |
| 36, 6, 19 | 1.14, 1.30, 1.89 | Unchanged: no three nodes have the same shards | 0 | 1.00, 1.26, 1.26 |

The first valid donors left the rack's failure at 1.50 on 12 nodes, and donors in distinct racks still left 1.88 on 120. Two neighboring donors in one rack isolate
the set between them, so the search now minimizes the shards of such sets.

## Routing

A router that always stays on a chosen node would not use the ring. The options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| Each node draws one random key, and each shard takes its lowest | Exact shares without state, but about 30% more visits. |
| Leave a node when its reported CPU load is high | Feedback with a delay of a heartbeat, on all coordinators at once. |
| **Compute shares from the map, and stay on a node as often as they allow** (`005eb084`) | Identical sets are routed as before. |

For large shards, 16 rounds of proportional fitting give the shares. For small ones they are equal, and a read always stays on a chosen node. In both cases it
avoids a node that it has passed over, which keeps a cover exact. In the unit test's ring of 12 nodes, a read visits 4 nodes. After a failure it visits 5.0 to 5.2, and the
busiest node scans 1.12 to 1.19 times the former mean, against an optimum of 1.09, and 1.50 for intervals.

## On real processes

Twelve nodes shared 4 CPUs of a busy machine, in a debug build with a lowered threshold. Two collections had 80,000 points in 8 shards, and one was rebalanced. Cells are
the CPU time of the busiest node divided by the mean, for 1,200 exact searches. That time includes the coordinators' and the idle work. No checked answer was wrong.

| | Intervals | Ring |
| --- | --- | --- |
| No failure | 1.07 | 1.10 |
| One node killed, two runs | 1.31, 1.33 | 1.24, 1.18 |

No collection with shards above the threshold was measured, and no latency.

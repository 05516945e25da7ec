# Consistent pages of an approximate search

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Shard groups

Shards with the same replica nodes form a group, and the router never divides one. A node searches each of its groups
separately, with that group's reduced limit, and reads records only for the merged hits. The coordinator sends a probe
plan if there are three or more groups. No peer message changed. `search-phases.md` later kept the groups, and moved the
choice of candidates to the coordinator.

Work per search, counted with temporary instrumentation over 300 queries among 200,000 vectors, before the changes of
`vector-error-bounds.md`. Both columns use the same data directories and binary, with a switch.

| Nodes, shards, replicas | `offset`, `limit` | Codes before, after | Vectors before, after |
| --- | --- | --- | --- |
| 1, 6, 1 | 0, 1 | 14,531, 10,578 | 2.2, 15.5 |
| | 0, 10 | 10,578, 10,578 | 15.5, 15.5 |
| | 0, 12 | 11,643, 13,975 | 18.5, 37.5 |
| | 0, 24 | 13,876, 13,975 | 36.0, 37.5 |
| | 0, 60 | 16,120, 16,562 | 85.2, 105.0 |
| | 0, 100 | 18,208, 18,208 | 137.0, 137.0 |
| | 10, 10 | 12,851, 24,553 | 30.3, 53.0 |
| | 90, 10 | 18,208, 74,662 | 137.0, 366.4 |
| 6, 12, 3 | 0, 10 | 10,180, 10,186 | 28.1, 28.1 |
| 3, 12, 2 | 0, 10 | 10,681, 10,329 | 27.5, 36.2 |
| 4, 12, 3 | 0, 10 | 11,204, 11,110 | 27.8, 48.1 |
| 7, 64, 3 | 0, 10 | 10,923, 14,504 | 39.7, 67.0 |

Groups are free where each node holds one, as with 6, 12 or 120 nodes and three replicas. With 4 nodes, debug builds
used 2.3 to 2.7 ms of CPU time per search before and 2.4 to 2.9 ms after, in three alternating runs on an overloaded
machine. A rebuild that spreads a node's shards over several targets also adds groups. Its cost was not measured.

Without the depth 75, a first page of 60 took 1.45 times the CPU time of 0.1.0, so that depth was added.

## Repeated searches

A later run had inconsistent pages of 7 and 10 for one of 200 queries with an unindexed filter. Pages of 24 and 50, which
have one limit per depth, were consistent. The probable cause was found in the code: whether a reduced limit causes a
repetition depends on the page's end, and a repetition can find other hits. It now keeps the hits before the first
truncation in their positions. The same queries then had no inconsistent page, although with a newly trained codebook.

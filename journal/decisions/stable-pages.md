# Consistent pages of an approximate search

## Problem

With 40,000 96-d vectors and 10 pages of 10, release 0.1.0 returned fewer than 100 distinct ids for 15% to 31% of
the queries. A repeated query could change its result. There were four causes:

1. A page searched for `offset + limit` hits. A deeper search finds a hit that belongs on an earlier page, which omits
   that hit and repeats another.
2. The stopping rule and the error bounds adapt to the searched rows. So the result depended on how the router divided
   the shards among nodes, and on whether the coordinator sent a probe plan.
3. It also depended on a replica's row order and segment count.
4. The index kept arbitrary copies of a repeated vector.

The vectors are those of `tools/measure_pages.py`. Each page goes to a random node. Figures are single runs.

## Options

The first four were emulated by a client of 0.1.0. Cells are the percentage of 200 queries with fewer than 100 distinct
ids. Columns are nodes, shards and replicas. Work is scanned codes and read vectors for the first page of 10, among
200,000 vectors on one node.

| Option | 1, 6, 1 | 4, 12, 2 | 3, 12, 2 | 4, 12, 3 | 7, 64, 3 | Work |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 30.5 | 17.5 | 16 | 20.5 | 25.5 | 10,578 and 15.5 |
| Always search for 100 | 0 | 0 | 2 | 6 | 7 | 18,208 and 137 |
| The top `offset + limit` without the top `offset` | 6 | 2.5 | | | | unchanged |
| Replay the earlier pages at depths 10, 25, 50, 100 | 0 | 0 | 6.5 | 7.5 | 17 | unchanged |
| Replay, and search shard groups separately (chosen) | 0 with 1 or 64 shards | | 0 | 0 | 0 | unchanged |

Subtracting two searches fails because a deeper search also misses hits that a shallower one found. No coordinator-side
option suffices where replica sets overlap: a later page cannot know which division of the shards served the first.

Not built:

- **Routing by a hash of the query** fixes the division at no search cost. It gives up routing by load, and coalesced
  searches must share one division.
- **Ranking by the minimum of a point's score and its upper bounds** is one total order for every division and depth,
  so any page would take one search. It needs a bound per list, in place of the stopping rule of [vector-search-effort.md](vector-search-effort.md).
- **Remembering served pages** adds a message to every search, and fails for pages that are requested concurrently.

## Shard groups

Shards with the same replica nodes form a group, and the router never divides one. A node searches each of its groups
separately, with that group's reduced limit, and reads records only for the merged hits. The coordinator sends a probe
plan if there are three or more groups. No peer message changed.

Work per search, counted with temporary instrumentation over 300 queries among 200,000 vectors, before the changes of
[vector-error-bounds.md](vector-error-bounds.md). Both columns use the same data directories and binary, with a switch.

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

## Replicas

A wrong guess was that replicas agree, because three fully replicated nodes gave no inconsistent page. They probably had
equal layouts. Two indexes of the same 200,000 vectors, with shuffled rows and 1 or 7 segments per shard, gave different
top 100s for this percentage of 1,000 queries before and 500 after:

| Filter selectivity | Before | After | After, if one also holds 12.5% deleted rows |
| --- | --- | --- | --- |
| 1 | 0.2 | 0 | 1.0 |
| 1/3 | 7.0 | 0 | 0 |
| 1/16 | 6.6 | 0 | 0 |
| 1, with about 50 copies of each vector | 45.6 | 0 | 0.2 |

These changes were measured only together:

- The choice between probing and scanning uses the shard count and the live rows, not the segments.
- The scanner admits a whole round best first, up to 262,144 entries instead of 7,168. Among 2,000,000 128-d vectors,
  a search took 1,105 µs before and 1,118 µs after, or 934 and 920 µs with a filter of 3%. These are means of each
  query's best of six alternating runs.
- Entries with equal bounds are admitted in one batch.

Deleted rows still counted toward batch sizes and the median probe, until a [later fix](../bugs/search/deleted-rows-and-replica-results.md).

## Ties

The pool keeps the copies with the lowest ids, and looks ids up only when it has too many copies. It remembers the
removed rows: a row's entry in its second list would otherwise add it again, with another estimate than its copies.

Two kinds of query tie without equal vectors, and still failed after that. A zero query with a dot product or cosine now
reads the lowest ids. A context query first scores the lowest 128 and 1,024 ids, and stops if enough of them score 0.

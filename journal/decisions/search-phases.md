# Planning a search once, and rescoring it globally

## Problem

Each shard group projected the query, ranked the lists, and read its own best vectors and payloads. A search of 40 nodes made
about 300 reads for 10 hits, and sent its 6 kB vector to each node. At the real size those reads miss the page cache.
A [withdrawn design](../not-shipped/search-phases.md) had two phases, but let each point be read at its own instant. Searches have
since been [atomic per shard](../bugs/search/search-saw-part-of-a-write.md), so its rules no longer suffice.

## What connects the phases

| Option | Outcome |
| --- | --- |
| Nodes retain the scanned views | Not built. It holds memtables and deleted files, and needs expiry. |
| The second phase accepts any later version | Not built. Hits of one shard could show a part of a write. |
| A changed version makes the coordinator scan again | Not built. Popular points are both the most written and the most found, so many searches would take a third round. |
| A changed version makes the node scan again, within the second phase (chosen) | Nodes keep no state, and a change costs one scan but no round. |

If all requested points have their scanned versions, their values are those of the scanned views. Otherwise the new scan replaces all
candidates of that node. It needs no barrier on the same replicas, whose views are at least as recent as those that passed one. A hedge or
a failover passes a barrier and always scans, so versions of different replicas are never compared. The sixth round ranks by exact
scores in every group and is the last. No test reaches it: replacing all hits before each round ends a search within five.

## Which candidates are read

The coordinator selects the candidates whose upper bound reaches the `depth`-th best lower bound. If the `depth`-th best exact score among
them is lower still, it also selects those that reach it. So only the upper bounds must hold. Stopping at the exact score alone would read
fewer vectors, but needs sequential rounds. A node reads a record if its exact score reaches the 12th best lower bound, for 10 hits.

Scores of unselected candidates are ignored. The hits are therefore a function of the groups' candidates, and a node may read ahead by any
rule. With up to four nodes, each merges its groups and reads the share that it exceeds in 0.4% of the searches at most.

A ranking is repeated with exact scores in every group if one group supplies all the hits that it was searched for, or if the errors of
the estimates are too large. The decision depends on the depth and not on the limit, so pages stay stable.

Groups still rescore by themselves where estimates cannot select: exact searches, Manhattan distance, filters that need payloads, and
collections without a codebook. During a retraining, a group with another codebook asks for the vector, which costs one round.

## The length of a plan

A group that needs more lists than the plan has ranks them all again. The first version derived the count from the matches. On 6 nodes,
planning then took 8.4% of a filtered search, although most of those scan all matches and use no list. Without a filter it took 6.1%, and
the groups spent another 4.2% on ranking again. Filtered searches were 4% to 11% slower than without phases.

Predicting the need would repeat the index's cost model. Instead each group reports a shortfall, and the coordinator adjusts one count for
each class of searches until the shortfalls cost as much as a longer plan. [compact-plans.md](compact-plans.md) has replaced that rule.

## Results

Disk reads per search are medians of 40 searches in the simulator, with 4,000 64-d points in 10 shards. The points of a topic differ
only by uniform noise, which is hard for the codes.

| Nodes | Each group alone | With phases | Rounds |
| --- | --- | --- | --- |
| 15, of which a search needs 5 | 81 | 34 | 2 in all 40 searches |
| 7 | 68 | 62 | 1 in all 40 searches |

The next figures are searches per CPU-second of one release build with a temporary switch, on four CPUs of a machine with a load average
of 60 to 100. Identical windows differed by up to 10%. No request failed, and recall was at least 0.985. All records were cached.

| Cluster and load | Each group alone | Phases, 80 lists | Phases, learned lists | Learned lists, one round |
| --- | --- | --- | --- | --- |
| 6 nodes, 64 shards, 200,000 384-d points, 300 unfiltered/s, side by side | 405, 409, 379 | 371, 394, 375 | 365, 395, 370 | The same mode |
| The same with the four filters | 323, 327, 349 | 332, 328, 298 | 344, 349, 340 | The same mode |
| 36 nodes, 19 shards, 100,000 1536-d points, 200 filtered/s, one after another | 69, 67 | | 72, 70 | 70, 68 |

An earlier pair on 6 nodes had 340 and 338 unfiltered searches without phases, and 348 and 374 with them. So **with cached records and these
sizes, the phases save no measurable CPU time.** Their gain is the reads and the bytes. Rates with uncached vectors were not measured.

## Why six nodes are not 2.5 times faster

The wrong guess was that repeated planning and rescoring made 64 shards expensive. Six nodes with three replicas have only two groups.
These are the shares of an unfiltered search among 300,000 points, before the list counts were learned:

| Scans of the index | Ranking lists | Vector and payload reads | TCP sends | Parking and waking threads | Barriers and views | The rest |
| --- | --- | --- | --- | --- | --- | --- |
| 28% | 10% | 8% | 7% | 7% | 6% | 34% |

The rest is gRPC, receiving, tasks and allocations, with no function above 3%. Without any planning and any record read, a search would be 1.2
times as fast. A factor of 2.5 leaves room for little more than the index. On 36 nodes, a search added about 9 ms of CPU time for 12 parts,
whichever way they read their records, which points to messages and wakeups.

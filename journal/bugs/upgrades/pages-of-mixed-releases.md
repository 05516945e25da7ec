# Pages repeated points while two releases were mixed

At cluster version 3, a replica of release 0.3.0 and an upgraded one found different approximate hits. Pages of an unchanged collection
therefore repeated points: for 1 or 2 of 100 queries by default, and for about 80 with an `hnsw_ef` of 16.

| Option | Outcome |
| --- | --- |
| Route each group to one release | Not built. A coordinator of 0.3.0 obeys no such rule, and forwarding would send all searches to the last old node. |
| Keep a copy of the old search | Not built. It is about 2,000 lines, and cannot read the new postings. |
| Follow the old rules below cluster version 4 (chosen) | About 100 lines, most of them in `search/released.rs`. |

The rules are these: the coordinator's 96 lists for three or more groups, a ranker whose batches are the rounds, no code budget, no refinement
before the pool, no scan for sparse queries, the query's own list for every distance, the old cost model, and no filter columns.
So the recall fixes and speed-ups of those mechanisms take effect only when the cluster version rises. Pages can shift once at that moment.

Two differences remain. The query has 16 bits per dimension where the neighborhood is measured, and geo filters have other cost estimates.
Either changes a result only if a comparison is almost tied, or the filter method changes.

`mixed_releases_return_the_same_hits` in `crates/liveshard/tests/upgrade.rs` compares 360 searches with those of the real release, and fails without the fix.

## A budget after `green`

A collection was `green` about 20 s before its first probe budget, which then changed results without a write. The status now waits for the
budget of the current codebook. The trainer meanwhile checks every 250 ms instead of every 4 s, runs up to 16 calibration searches at once instead of one,
and publishes without waiting for its next check. The test is `results_do_not_change_once_the_collection_is_green`.

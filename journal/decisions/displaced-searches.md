# Searches whose filter excludes the neighborhood of the query

## Problem

See [the bug](../bugs/search/distant-filter-without-hits.md). A probe budget assumed that matches are spread evenly over the lists, at the estimated selectivity.
A category contradicts the first assumption. Multi-valued fields, overlapping `should` conditions and correlated `must` conditions contradict the second.

## Rule

1. A round measures the density of its matches. Dense ones get at least the codes of a filter with that density everywhere, so an underestimate cannot end it early.
   If it found less than 0.8 of the expected matches, it probes the lists of the measured selectivity.
2. It starts over if it has fewer than `limit` rows, less than 0.4 of at least 50 expected matches, or most codes from a partly probed tier.
3. It then takes the groups of lists in rank order, sweeps the contiguous entries of each through the filter's columns, and ranks only the lists with a match, by exact score.
   It scans three times the codes of rule 1, and marks late and distant rows like any round. A converging round grows while late rows appear, up to its 10 million codes.
   Whenever a scan of all matches is estimated to cost less, it does that instead.
4. A lazy filter shows no list's matches. It is materialized if it accepts less than a tenth of its estimate, or if rule 2 applies.

## Options

| Option | Result |
| --- | --- |
| Only continue until `limit` rows | Not built. It ends the empty results, but returns the first lists of a tier by id, so the recall stays near 0.8. |
| End only at the end of a tier | Not built. A tier of a million lists has up to 125,000 of them. |
| Count the matches of all lists through the probing code, and rank those with any | A prototype reached 0.98, but takes 120 ns per list: 0.1 s per shard and round with a million lists. |
| Skip only the groups without a match | Rejected by calculation: one stray match in 10,000 points puts one in almost every group. |
| Sweep groups in rank order, and attribute the matches to lists (chosen) | A group without a match costs only its columns. The ranker needs no group beyond its usual surplus. |
| Continue with the rows of the first attempt | Not built. Its arbitrary lists would take the early probe indexes, on which the late rows depend. The discarded work is at most one round. |
| Send a displaced query to the converging round if it is far from its best rows | Every distant query then scanned all matches: 150 to 190 ms among 5 million, on an overloaded machine. Without it, the recall tests had the same results. It now takes rows far from their centroids, or an arbitrary order of the lists. |
| Correct a lazy filter's estimate like the others, at 0.4 | Not built. Geo and text estimates are upper bounds, and each overestimate would materialize the filter. |

## Results

The machine had a load average of 100 to 230 throughout. Nothing was measured at 2 billion points, where a sweep of all groups is calculated at 6 ms per column and shard.

- Among 10.6 million points, 0 of 100 searches were short. Among 1.2 million, the recall was 1.000 at the first budget and 0.992 after calibration. With the final rule, it was 1.000 and 0.983, and 1.000 and 0.998 at 8 dimensions. No search among the 10.6 million was short, but each still took about 110 ms on four overloaded CPUs; that was not profiled.
- Beside release 0.4.0 at cluster version 4, with a probe budget, 900 searches through each of three nodes returned the old hits.

The cost of all search fixes of this release, in three alternating runs of `liveshard-bench steady --shop-queries --points 110000 --nodes 8 --shards 8 --replication-factor 1`, at 100 searches/s
and without writes, so with the first budget. No request failed.

| Searches | Per CPU-second, 0.4.0 | Now | Recall@10, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| Unfiltered | 205, 180, 192 | 187, 193, 166 | 0.955, 0.941, 0.960 | 0.982, 0.984, 0.985 |
| Four filters | 124, 110, 131 | 113, 101, 98 | 0.987, 0.989, 0.996 | 0.997, 0.997, 0.996 |

That is 5% and 14% fewer searches, with [a larger first budget](../bugs/search/recall-under-a-probe-budget.md). At equal budgets of 135 or more, the index's time for a million real vectors was within the noise.
At a budget of 45, a category filter on one node took two to four times as long, before that same change.

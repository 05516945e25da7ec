# A budget of codes for hard queries

## Problem

A query whose convergence was no evidence scanned every code. Among 1,000,000 real embeddings that set the p99 of short
queries, at 32 ms against a median of 0.5 to 0.9. A query without near neighbors took 0.4 s there, and 3.5 s among 5,000,000 points.

Times are thread CPU time of the index alone, in a test build on a machine with a load average of 60 to 85. The harness was a
variant of `measure_search` that cached two shards of one segment each. Real data is MiniLM, with the queries described in
`docs/vector-index.md`. The same queries chose the constants. "Before" precedes the probe plan and the wide list ids too.

## Rule

1. A hard query starts over with wide error bounds, and probes in centroid order until it has scanned its budget of matching
   codes. That is 250,000, or 18 first rounds of the calibrated effort if more. Fewer matches are scanned, as before.
2. A spent budget grows by half while the second half of the codes supplied more than about 2 of the best 50 rows.
3. The budget is multiplied if the query is much farther from its best rows than they are from each other, or if those rows are
   far from their centroids.
4. Among more than 20,000 matches, such a search or a scan refines each row before it enters the pool.

The budget also ends the multiplied probes of a converged search. Every input is a count of live rows or a property of the best
rows, so replicas agree, pages are stable, and no client changes the cost of another's search. Nothing new is stored.

## Options

| Option | Result |
| --- | --- |
| Steps 1 and 2 alone | Real noise queries still took 450 ms. Their 1-bit intervals overlap, and most time went to pruning the pool. The late ratio never fell, presumably because distant lists have the largest errors. |
| Step 4 | 450 ms became 25 to 30. A search of 300,000 uniform matches fell from 146 to 20 ms. |
| A strict budget, without step 2 | Recall 0.985 for real noise, but 0.84 for unrelated queries and 0.88 under drift, among 5,000,000 points. |
| Step 2 with 3, 2 or 1 late rows | Unrelated queries: 0.94, 0.97 and 0.99, in 91, 120 and 155 ms. |
| Without step 3 | With a fiftieth of the budget, 8 collections of the recall tests had a kind of query below 0.95, down to 0.63. The worst had an untrained topic, whose rows lie in arbitrary lists. |
| Instead of step 3, require a larger gap between the probed centroids | It repaired two of them. The worst kept 0.63. |
| Step 3 | Sampled distant queries of those had distance ratios of 9 to 500,000, and real ones at most 2.8. Seven of the 8 then passed (one with 0.945 was not repeated), and so did seeds 3000 to 3019, which chose no constant. |
| Count the distortion of long vectors in step 3 | Dot products with log-normal lengths scanned everything, although length lists hold those rows. |
| Start over as soon as convergence is predicted to exceed the budget | The p99 of ordinary queries among 5,000,000 points doubled. Only an oversized pool now ends convergence. |

The first version of step 4 had a recall of 0.88 at any depth. Refinement added a probe for each row's primary list, which then counted as scanned.

**Not built:** a budget calibrated on sampled queries and published as a version, which would allow a strict bound. So there is none:
data without structure, a query far from tight clusters, and a sparse query still take time in proportion to the matches.

## Result

Ranges cover three alternating runs, in ms. Runs of the last five rows had 4 to 40 queries; their new recall is from 100.

| Data and queries | Recall before, after | Mean before | Mean after | p99 before | p99 after |
| --- | --- | --- | --- | --- | --- |
| Real, passages | 0.990, 0.990 | 0.89 to 0.94 | 0.77 to 0.80 | 4.3 to 4.6 | 5.8 to 5.9 |
| Real, products | 0.996, 0.997 | 1.59 to 1.64 | 0.80 to 0.82 | 32 to 34 | 5.8 to 6.0 |
| Real, misspelled products | 0.982, 0.983 | 1.82 to 1.84 | 1.20 to 1.27 | 33 to 34 | 6.9 to 7.4 |
| Real, misspelled short | 0.977, 0.976 | 1.82 to 1.86 | 1.50 to 1.53 | 31 to 33 | 9.1 to 9.5 |
| The same, lazy filter of 35% | 0.969, 0.969 | 1.44 to 1.49 | 1.48 to 1.51 | 6.6 to 7.0 | 6.6 to 6.7 |
| The same, filter of 6% | 0.974, 0.977 | 1.18 to 1.21 | 1.18 to 1.25 | 6.4 to 6.8 | 5.4 to 5.8 |
| The same, category of 12% | 0.970, 0.970 | 1.42 to 1.44 | 1.49 to 1.51 | 9.9 to 10.7 | 9.3 to 10.1 |
| 5,000,000 generated | 0.983, 0.983 | 1.69 to 1.76 | 1.56 to 1.68 | 14 to 15 | 10 to 11 |
| Real, noise | 1.000, 0.990 | 407 to 438 | 30 to 34 | | |
| 5,000,000, unrelated | 1.000, 0.970 | 3,495 to 3,914 | 90 to 108 | | |
| 5,000,000 uniform, 64-d | 1.000, 0.990 | 3,186 to 4,615 | 51 to 58 | | |
| 5,000,000, drift of 45% | 0.993, 0.981 (0.993 on the same 40) | 18 to 24 | 19 to 21 | | |
| 5,000,000, dot, log-normal, 128-d | 1.000, 1.000 | 12 to 14 | 3.6 to 4.2 | | |

**Costs.** The p99 of passages and the mean of two filters rose; the cause was not isolated. A single close match in another
Gaussian cluster is no longer always found above the budget: with a fiftieth of it, the test of that case found 75 of 100.
The random collections were not run at 5,000,000 points.

A recall check compared with a scan of all codes. Its effort now stops growing at 5,000,000 vectors, where it multiplies the
probes by over 100. That cap was not measured.

# Recall where the codebook or the codes are imprecise

## Problem

Release 0.1.0 gave these results through a server, with a green status and an `estimated_recall` of 0.99:

| Data | Default effort | `hnsw_ef` 512 |
| --- | --- | --- |
| 10,000 x 64, deviation 10,000, replaced by their unit forms; recall@10 | 0.449 | 0.439 |
| The same with mean 10,000 and deviation 1 | 0.006 | 0.006 |
| 30,000 x 256 in 40 clusters; the query is a point moved to another cluster's center; recall@1 | 0.29 | 0.34 |

The first guess was one cause: rounding errors that the intervals omitted. There were nine. Most were found with
700 random combinations of distance, dimension, distribution, scale and offset, two thirds of them under a codebook
of other data. Tight clusters alone, the expected failure, gave 0.97 or more, because their intervals were already
far too wide. Figures are single runs with 50 to 500 queries.

## Causes

| Cause | Change | Recall before | After |
| --- | --- | --- | --- |
| Distinct vectors whose estimates rounded to one value were dropped as copies | Copies need a score of 4 deviations from zero, and no other estimate within 1,024 ulps | 0.001 to 0.34 | 1.000 |
| Centroid scores and exact scores have rounding errors | A minimum deviation per query | 0.77 | 1.000 |
| The threshold came from the largest errors | See below | 0.62 | 0.999 |
| Probing converged among centroids that were all equally far | Centroid scores must first fall by 2 deviations | 0.81 | 0.99 |
| Cosines ranked the lists of a dot product, although lengths differed more than directions | Cosines must first fall by more than lengths may differ | 0.00 | at least 0.95 |
| Centroid codes were anchored at the group's centroid, far from a unit query if vectors are long | The anchor is the nearest multiple of that centroid | 0.74 | at least 0.95 |
| The anchor of a long outlier is shorter than its list's | Its distance from the query has a minimum per entry | 0.78 | 1.00 |
| Manhattan's calibration was for other data | The query's coordinates give a minimum `metric_deviation` | 0.78 | 0.975 |
| A close match had no good row near it | See below | 0.27 | 0.99 |

Removing the limit on copies would have been simpler. It stays because a search near 100,000 placeholder vectors
would read them all. The first of its two conditions alone left 0.34 to 0.89 in seven of 400 combinations.

Scanning more often exposed errors of the scan, which estimates centroid scores. Tight clusters gave 0.51 at any
effort: centroids a few 8-bit steps from their group's have sign codes that are not random, so they now get the
worst-case margin. The margin also doubles where the row's own margin adds nothing.

## The threshold

If errors are much larger than the differences between scores, the best estimates are those with the largest errors.
The old rule widened all intervals by up to 1.25 as the pool grew. The pool's size cannot tell noise from signal, but
the density of the best estimates can, by Tweedie's formula. Their mean lead over the 50th is 1.5 deviations on real
embeddings, 0.77 in Gaussian clusters and, by calculation, about 0.3 in pure noise. Lower bounds are now reduced by
`1.3 * (1 / lead - 1.15)` deviations. With 1.3 in place of 1.15, the worst filtered case gave 0.946.

The rule costs 1.4 times the CPU time on 100,000 uniform vectors, where recall rises from 0.988 to 0.997. It first also
treated the omitted tails of a projection as noise: with 2% drifted points at 1536 dimensions, it rescored 35,000
vectors instead of 4,500. A limit of 0.8 deviations for queries with long tails gives 5,100.

## An isolated match

Nothing in the probed lists indicates such a match, and by a rough calculation the Voronoi bound excludes fewer lists
on real embeddings than on this data. Only a scan finds it. Scanning every small collection would cost about four
times the instructions at 30,000 real vectors. So the default effort scans only if the lead is that of random
residuals, the clusters are near enough, and the whole collection takes at most 600 µs by the cost model.

| Lead in deviations | 5th percentile | 10th | Median | 99th |
| --- | --- | --- | --- | --- |
| Moved points | 0.64 | 0.67 | 0.77 | 1.02 |
| 30,000 real vectors | 0.92 | 1.05 | 1.49 | 2.68 |

The limit is 1.05. It rises on a node with few shards and under a filter: without that, a filter of 50% gave 0.84.

A higher effort used to lower the tolerance of the same convergence test, which an exhausted cluster passes at any
tolerance. It now multiplies the lists that the default probed, and each 100 above the default permits an
unconditional scan of 600 µs.

## Cost

Thousands of instructions per search under callgrind with AVX2, before and after, with the same codebook and 8 shards.

| Data | Default | 4 nodes | Filter of 9% | Effort 400 | Default recall |
| --- | --- | --- | --- | --- | --- |
| 200,000 real | 2,113, 2,131 | 4,550, 4,610 | 3,011, 3,051 | 7,108, 8,213 | 0.981, 0.981 |
| 200,000 generated | 2,041, 2,057 | 4,292, 4,357 | 2,618, 2,651 | 6,293, 6,321 | 0.985, 0.985 |
| 100,000, log-normal lengths, dot | 2,285, 2,600 | 6,816, 7,185 | 4,391, 3,733 | 3,907, 22,805 | 0.999, 0.998 |
| 50,000 x 1536 | 1,566, 1,775 | 3,642, 4,403 | 1,719, 1,747 | 3,798, 12,311 | 0.989, 0.991 |
| 30,000 real | 1,683, 2,409 | 3,573, 5,201 | 1,042, 1,070 | 4,502, 7,141 | 0.986, 0.987 |
| 30,000 x 256, overlapping Gaussian clusters | 1,190, 7,421 | 2,055, 8,269 | 864, 888 | 1,399, 6,837 | 0.988, 0.993 |

The last row is the data of the isolated match, on which every query scans. The filtered dot products rose from 0.941
to 1.000. At effort 400, recall on 200,000 real vectors fell from 0.998 to 0.996.

## Manhattan distance after a change of shape

After isotropic vectors were replaced by strongly anisotropic ones, Manhattan distance still gave 0.79 to 0.87 until the
retraining. In a model with exact Euclidean distances, measuring `metric_deviation` on the rescored vectors and
searching again raised 0.83 only to 0.89, because the ratio of the two distances is skewed. A larger factor for the
query's coordinates costs too much: 0.8 instead of 0.6 tripled the rescored vectors on sparse data.

Replacing centered noise does not reproduce this (0.967 or more in 21 cases), since the query's coordinates then show
the shape. Isotropic cluster centers or an offset hide it, and recall falls to 0.65.

The query layer now computes both distances of each rescored vector, and repeats the search at four times the depth
until a test passes. The tests were compared on recorded candidates of 24 such data sets, of 12,000 vectors with 32 to
384 dimensions. `T` is the Manhattan distance of the last result, the ratio is Manhattan over Euclidean distance, and
`r(q)` is a quantile of the candidates' Euclidean distances.

| Test, with a first depth of 10 | Lowest recall@10 |
| --- | --- |
| No result is beyond `r(0.5)` | 0.902 |
| The Manhattan distances beyond `r(0.5)` are 3 deviations above `T` | 0.875 |
| `T <= r(0.75)` times the mean ratio minus 3 deviations | 0.886 |
| `T <= r(0.75)` times the lowest ratio | 0.917 |
| `T <= r(0.6)` times the lowest ratio (chosen) | 0.968 |

The first depth is twice the limit, which avoids most repetitions on ordinary data: by the cost model, 1.3 instead of
2.0 times the index work. Limits below 5 are tested like 5; without that, mixed data had a recall@1 of 0.86.
The rigorous ratio of 1 was not tried: Gaussian differences have 0.8 times the square root of the dimension, so it
would exclude almost nothing. The test remains statistical, and cannot detect a rare row unlike all candidates.

These are single runs through `search_points` in a test build on the simulated disk, before and after, with 30,000
generated vectors of 128 to 384 dimensions and 100 queries. Each repetition rescores all its candidates.

| Data | Recall@1 | Recall@10 | Rescored for 10 results | CPU time factor |
| --- | --- | --- | --- | --- |
| Stale: scales fall as 1/i | 0.93, 1.00 | 0.901, 0.993 | 111, 1,486 | 5.3 |
| Stale: clusters, 4 coordinates times 10 | 0.91, 0.97 | 0.824, 0.958 | 412, 10,267 | 6.5 |
| Stale: noise, 4 coordinates times 10 | 0.79, 0.95 | 0.801, 0.979 | 277, 30,440 | 26 |
| Stale: half of the vectors anisotropic | 0.75, 0.94 | 0.740, 0.966 | 166, 13,750 | 17 |
| Stale: clustered replaced by full rank | 0.77, 1.00 | 0.773, 0.966 | 41, 8,806 | 19 |
| Clustered | 0.99, 0.98 | 0.988, 0.994 | 25, 58 | 1.5 |
| Log-normal lengths | 1.00, 1.00 | 0.997, 0.999 | 56, 126 | 1.5 |
| Uniform | 0.99, 1.00 | 1.000, 1.000 | 649, 1,028 | 1.2 |
| Copies | 1.00, 1.00 | 1.000, 1.000 | 442, 450 | 1.1 |
| Full rank | 1.00, 1.00 | 0.980, 0.990 | 10,987, 25,639 | 1.9 |
| Sparse | 0.98, 0.99 | 0.961, 0.981 | 248, 1,066 | 3.2 |
| Noise, 4 coordinates times 10 | 0.99, 1.00 | 0.974, 1.000 | 2,392, 52,254 | 12 |

A search does not know whether the codebook is current, so the last row is as expensive as its stale form.

## Testing a fall of recall

The test of the live estimate relied on the stale Manhattan codebook, and failed once that was fixed. Twelve variants of its
data, with 4 to 15 clusters, all kept a recall of 0.98 or more. A failpoint now skips the best hits. Skipping 2 gave 0.96,
because of ties, so it skips 200. The test no longer shows that retraining restores recall.

# A million lists

This is the first comparison, which the million lists lost. The [probe budget](probe-budget.md) reversed that, and they are now trained from
100 million vectors. It also answers the question that is left open below. [training-time.md](training-time.md) has the present form of the training.

## Problem

A codebook had at most 60,000 lists: ids had 16 bits, and the sample had to fit in 768 MiB. At 2 billion points, a list then has 67,000
entries. A prototype with exact ranking predicted that a million lists would scan 14 times fewer codes, and that a node of 50 million
points would need 120 to 235 µs per search.

## Result

`measure_probes --local-shard-count 1 [--split]` trains on 2 billion generated 384-d points, and indexes one shard of 25 million in 12 segments:
half of a node. It calls the index, not the query planner. Each cell is one pass of 1,000 queries on a machine with a load of 60 to 100 on
32 CPUs; four repeated cells took 15% to 44% longer. The standard error of a recall is 0.007. Cells are recall@1 and mean/p50/p99 CPU ms.

| Filter | 60,121 lists | 1,002,609 lists |
| --- | --- | --- |
| None | 0.965, 7.5/2.8/72 | 0.948, 10.1/1.9/147 |
| 35%, lazy | 0.965, 9.1/3.4/90 | 0.965, 13.5/3.1/254 |
| 6%, lazy | 0.967, 14.8/5.8/132 | 0.977, 25.5/8.9/191 |
| 6%, given bitset | 0.966, 6.1/2.3/54 | 0.973, 20.9/7.2/182 |
| 1%, given bitset | 0.990, 5.9/3.0/27 | 0.989, 34.4/18.6/128 |
| 0.1%, given bitset | 1.000, 3.2/2.9/7.9 | 1.000, 3.8/3.6/8.8 |
| None, effort 25 | 0.860, 1.7/0.9/20 | 0.837, 1.2/0.3/10 |
| Planning without a filter, once per query | 0.09 ms | 0.54 ms |
| Generating and encoding a vector | 78 µs | 74 µs |
| Postings per point; codebook | 296 B; 28 MB | 299 B; 461 MB |
| Training, with the generation of its sample | 467 CPU s | 1,279 CPU s, 5.4 GB at the peak |

Those plans had the lists of four rounds. The benchmark now plans 2,560, the most that a coordinator does, which takes 0.8 and 2.0 ms per query.
That gave the same recalls, and these times. The last two filters of the million lists did not finish within the time allowed for the run.

| Filter | 60,121 lists | 1,002,609 lists |
| --- | --- | --- |
| None | 9.4/3.2/101 | 9.7/1.0/137 |
| 35%, lazy | 11.3/4.1/108 | 13.6/1.7/263 |
| 6%, lazy | 18.7/7.1/167 | 28.3/9.8/235 |
| 6%, given bitset | 8.1/2.8/73 | 25.7/7.4/216 |

The million lists lose on the mean, so they are off. The outliers of that codebook were regrouped after its training, by the code that
training now runs.

**Why.** A part stops when its own best 30 rows converge. In one of 80 shards, those are as deep as the best 2,400 of the collection.
Many queries then probe thousands of lists, far more than their plan holds, so the part ranks the lists again, at about 1 µs each.
A temporary patch limited the probes to a multiple of the first round, and planned as many lists, up to 2,560. Cells are recall@1
and mean ms, without a filter:

| Limit, in first rounds | 60,121 lists | 1,002,609 lists |
| --- | --- | --- |
| 3, and no further probes | 0.779, 0.69 | 0.821, 0.32 |
| 10, and no further probes | 0.877, 1.39 | 0.888, 0.46 |
| 25, and no further probes | 0.928, 2.54 | 0.912, 0.80 |
| 25, then the rules for hard queries | 0.952, 3.18 | 0.921, 1.12 |
| 60, then the rules for hard queries | 0.960, 4.00 | 0.940, 3.51 |

So the million lists are two to three times as fast up to a recall of 0.92, and no faster at 0.94. The limit also halves the time of the small
codebook. It was not kept, because only the recall of a whole collection can justify it.

**Roofline.** With a fixed number of lists, this fraction of the nearest points was in a probed list:

| Lists | 80 | 160 | 320 | 640 | 1,280 |
| --- | --- | --- | --- | --- | --- |
| Codes per 50 million points | 15,000 | 28,000 | 55,000 | 106,000 | 203,000 |
| No filter | 0.75 | 0.81 | 0.86 | 0.90 | 0.93 |
| 6% | 0.70 | 0.77 | 0.82 | 0.86 | 0.90 |

At 5.3 ns per cache line, 300 µs read 57,000 codes, and a recall of 0.94 needs about 1.3 ms per node. The first row of the second table
spends about 20 ns per code, since a list has four entries per segment. One segment per shard could thus gain at most four times.

**Unexplained.** The prototype had a slice recall of 0.92 to 0.97 at 28,000 codes, in a slice twice as large. The slice's recall may
understate the collection's: a slice has only 47 points of a small cluster, so its nearest point can be in another cluster, and no global
result. That was not measured, and it is the next thing to measure.

## List ids

The third byte of an id replaces the lowest byte of the entry's `scale`. That error is below 2^-15, and an entry still fills one cache line.
Taking the bits from the tail length would have left it three bits of mantissa. A segment of few runs omits its bitmap of lists, which
would take 250 kB per write. Codebooks of up to 65,535 lists keep the released bytes.

## Training in bounded memory

32 samples per list take 12 GB at one byte per dimension. Only the last option was built.

| Option | Drawback |
| --- | --- |
| Online k-means | Needs rebalancing, since short centroids attract all points |
| Partitions on the disk | Needs space reservations and cleanup |
| A second pass by point id, or training on the shards | New messages, and twice the reads or a draft codebook on every node |
| **2-bit residuals to a coarse codebook of `4 * sqrt(lists)`** | 3.6 GB. It inherits the coarse codebook's effort |

One node suffices: 21 CPU minutes, against 41 CPU hours to encode the points. It reads 32 million vectors, or 197 GB at 1536 dimensions.

These variants did not explain the gap to the prototype. At 32,000 lists, the fraction in 160 lists was 0.966 as built, 0.965 with 4-bit residuals,
0.968 with spherical k-means, 0.973 with a quarter of the partitions, and 0.963 with half the noise in the data. At 120,000 lists, it was 0.872
as built, and 0.874 to 0.882 with the last three. An almost exact ranking and assignment added 0.01 to 0.02 at a million lists.

## Ranking

At 120,000 lists, estimating 8,192 outliers dominated an encoding. Grouping those among themselves, with 1,024 left as outliers, and ranking
the groups by their sign codes together took it from 73 to 38 µs, for 0.001 of recall. At a million lists, 3,500 estimates instead of 10,400 took it
from 93 to 51 µs, for 0.003 to 0.010; the limit is now 4,608.

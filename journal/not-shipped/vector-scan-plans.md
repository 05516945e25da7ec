# One plan and one merge for all shard groups

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

At `875074b` each shard group projected the query, ranked lists, converged and chose candidates by itself. Among
1,000,000 real vectors, 64 groups took 10 to 13 ms of CPU time and rescored 811 rows. Two groups took 0.3 to 0.5 ms.

"Real" is the MiniLM data with its tuning queries, which also chose the constants. `docs/vector-index.md` uses other
queries. Filters are random. Times are for the index alone, on a 4-CPU AMD EPYC virtual machine with no other job. Its
host was shared, and identical runs differed by up to 2x. "Paired" means that two programs ran at once on one CPU of a
loaded Intel machine, so that both saw the same noise. The harness was a variant of `measure_search` that cached the index.

## Design

- **The 8-bit query replaces the query** in every term of a score. Rounding then adds an error in proportion to a row's
  distance from the query, which is one more term of its deviation. The first guess was that tight clusters would need
  a 16-bit form; no test did.
- **A plan's lists are only a cache** of a ranking that depends on that query alone. A coordinator guesses how many to
  send from its own shards, and a group that needs more ranks them itself. So coordinators may guess differently.
- **Each group derives its depth** from its own match count, or scans all matches. It extends its probes if the best
  lists hold far fewer matches than expected.
- **A group returns two things:** its likely share of the results, refined, and of the 50 best 1-bit estimates. The
  merge runs the old tests of convergence, selection bias and isolated matches on the latter. It rescans a group whose
  omitted rows could matter.
- **Rounds are stateless.** A round repeats the earlier probes, so any replica can run it. That costs 1.6 times the CPU
  time where each vector has 50 copies. Resuming a scan was not built.
- Scores have units that no codebook affects, so the outputs of two codebooks merge during a retraining.

## Predicting the depth

The first version (`ad4df8e`) probed a fixed multiple of the old first round. Searches took 1.1 to 1.9 rounds.
Every query of nine data sets was then run at 11 depths, and policies were simulated on those records.

The useful predictor is the *contrast*: by how much the squared distances of the first and fifth centroids fall below
that of the 32nd. Among 10,000,000 generated vectors, 31 lists give a recall of 0.99 at a contrast above 0.3, and 0.56
at 0.10 to 0.13. Unrelated and drifted queries have 0.04 to 0.08. The probe count is proportional to a power of it.

Cells are simulated recall, probes of all rounds as a multiple of the old first round, and rounds.

| Exponent | Real | Generated, 1,000,000 | Generated, 10,000,000 | Drift of 45% |
| --- | --- | --- | --- | --- |
| 0, at most 9 of 50 rows late | 0.977, 2.7, 1.07 | 0.967, 3.1, 1.13 | | 0.958, 46, 2.8 |
| 0, 12 late | 0.973, 2.4, 1.03 | 0.959, 2.4, 1.05 | | 0.934, 42, 2.5 |
| -1.4 (`6f490ba`) | 0.980, 2.5, 1.02 | 0.972, 2.6, 1.03 | 0.967, 7.0, 1.16 | 0.983, 55, 2.4 |
| -2.3 (the code has -2.2) | 0.982, 2.7, 1.01 | 0.978, 2.8, 1.01 | 0.969, 5.0, 1.03 | 0.992, 50, 1.7 |

- A looser test alone loses recall under drift. So it applies only to the first round of a query with ordinary contrast.
- The exponent -1.4 was fitted at 1,000,000 points, and a wrong guess for ten times as many.
- A still looser test with 8% fewer probes gave 0.946 in a test of a small codebook.
- Filters of 1% had 0.935 until the count got a term of 225 matching entries.
- Euclidean data with log-normal lengths is probed too deeply. It costs about twice as much as before, for a recall of
  0.997 instead of 0.992.
- Among 50,000 points in 12 groups, 70% of the filtered searches took a second round to seek an isolated match. They now
  scan in the first.

## Other changes

CPU µs of three alternating runs on real data, each row on top of the previous one.

| Change | 1 shard | 64 groups | 64 groups, 6% filter | Paired |
| --- | --- | --- | --- | --- |
| First version | 263, 389, 264 | 1,061, 1,030, 1,066 | 1,902, 1,810, 1,808 | |
| Predicted depth, sorted matches and a flat array for row tests; not measured apart | 227, 168, 178 | 825, 838, 834 | 1,061, 1,051, 1,054 | |
| Pairwise selection among up to 64 keys; groups sorted in batches | 280, 175, 181 | 976, 781, 763 | 1,064, 979, 1,084 | -13% in 64 groups |
| SIMD masks for keys and rows | 170, 174, 281 | 778, 768, 1,187 | 1,002, 963, 1,170 | -11% in one shard at 6% |
| One array per scan instead of three | 239, 154, 167 | 1,095, 739, 998 | 1,411, 1,017, 1,519 | -4% in one shard |

What did not work, and was not committed:

- Copying trailers and probes into arrays, for the compiler to vectorize the bounds: 20% of the time instead of 13%.
- Estimating centroids on demand for 5,000 matches in 12,000 lists: 10% slower, paired.
- Narrower intervals in the merge. At 0.7 times the width, a search rescored about one row less and lost 0.002 of recall.

The first version took the maximum of the centroid's and the row's deviation. Distinct vectors then had equal
deviations, and a later change made a test drop them as copies.

## Result

| Filter | None | 35% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| Real, 2 groups, before: µs | 365 to 498 | 528 to 747 | 946 to 1,474 | 799 to 1,004 | 166 to 274 |
| After | 303 to 611 | 397 to 650 | 639 to 991 | 560 to 920 | 136 to 256 |
| Recall before, after | 0.980, 0.984 | 0.980, 0.983 | 0.989, 0.979 | 1.000, 0.999 | 1.000, 0.999 |
| Real, 1 shard, paired time | +6% | +12% | -14% | -15% | -25% |
| Recall before, after | 0.981, 0.983 | 0.981, 0.982 | 0.985, 0.977 | 0.998, 0.985 | 0.997, 0.997 |

`docs/vector-index.md` has the figures for 64 groups. The goals were 200 µs for two groups, and 15 to 30 µs for a group
of 156,000 points. Both were missed. Such a group took 11 to 23 µs in a model with the clusters of 1,000,000 points, but
the real 10,000,000 need more lists, and the probed ones are 1.7 times as long as the mean.

At the 6.6 to 18 ns per code of long and short runs, the roofline of 10,000,000 points without a filter is 0.9 to 2.3 ms for
about 130,000 codes, against 3.6 to 4.7 ms measured. A group also has about 10 µs of fixed cost, mostly selection and
the dependent misses of refinement. Only the table of probed lists and the row buffer are reused per thread; a scan still
makes small allocations, about 5% of its time. Ranking still scans the outlier group, an eighth of all lists.

Not tried: balanced lists, a plan without scores for selective filters, and the list ids of each row in an array.

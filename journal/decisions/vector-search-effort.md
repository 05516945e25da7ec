# How many lists to probe and how many rows to rescore

## Problem

Default searches must reach recall@10 of 0.95. A probe count and a rescore count fixed at training
time are wrong once the collection grows, a node holds only some shards, a filter applies, the limit
changes, or queries come from another distribution.

Figures are single runs of `crates/index/examples/measure_search.rs` on a shared 32-core Zen 5 machine
with a load average of 17 to 140. Repeated times differ by up to 2x, so options were compared by
scanned codes, counted with temporary instrumentation. "Real" is 1,000,000 MiniLM embeddings of 384
dimensions in 8,042 lists. Options were compared on the tuning queries.

## Probe count

A search probes in rounds that grow by 1.5. After each round it takes the best `limit + 40` rows and
computes the fraction that the second half of the scanned entries contributed. It stops when that
fraction is below a tolerance.

| Rule, real data | Lists | Codes | Recall@10 |
| --- | --- | --- | --- |
| Fixed count | 32 / 64 / 128 | 8,900 / 17,000 / 33,200 | 0.937 / 0.964 / 0.981 |
| Constant tolerance | 195 | 57,600 | 0.982 |
| Constant tolerance, doubled | 66 | 19,400 | 0.962 |
| Tolerance grows with probe count to the power 0.5 | 65 | 17,200 | 0.972 |
| The same, power 0.7 | 52 | 13,900 | 0.967 |
| The same, power 1 | 47 | 12,600 | 0.964 |

The first guess, a constant tolerance, was worse than a fixed count: it spent most of its time on a
few hard queries. A growing tolerance scans 26% fewer codes than a fixed count at equal recall. The
code uses power 0.8 and caps the growth at 3, so that data without structure never looks converged.

- Lowering the tolerance again for very long searches cost 39% more codes and gained nothing.
- Requiring a moderate fraction in the previous round too costs 7% more codes. It raised unrelated
  queries from 0.955 to 0.961. Kept.
- The first round scales with a power of the matches per list. With a fixed first round, the sparse
  calibration sample looked harder than the collection, and calibration raised the scan from 17,000
  to 28,000 codes.
- `late_fraction` 0.03 gave 0.963 on the reporting queries, which prompted a check of growth: 0.958 on
  4,000,000 generated vectors with a codebook trained at 1,000,000. An effort equivalent to about
  0.026 gave 0.976 there, and 0.026 became the default.

## Rescore count

Each estimate has a known standard deviation. A row is dropped when `limit` intervals lie entirely
above its own. A half-width of 1.0 deviations gave 0.975 where 1.5 gave 0.982; the default is 1.35.

Unrelated queries first reached only 0.927. Early stopping was the suspect, but at 300,000 vectors
scanning every code gave only 0.959 instead of 0.955. When thousands of intervals overlap, the rows that
set the threshold are those with the largest errors. Widening the intervals by up to 1.25 as the pool
grows, with the previous-round rule, gave 0.981, and leaves ordinary queries almost unchanged.
[vector-error-bounds.md](vector-error-bounds.md) describes the rule that replaced this widening.

Calibration indexes the training sample, searches it with 256 held-out vectors, and raises whichever
parameter gains most until recall is 0.963. In the table below it acted only on sparse Manhattan data.

## Unnormalized dot products

With log-normal lengths, calibration kept recall by scanning everything: 12,168 µs at 300,000 vectors.
The winners are long vectors that are far from every centroid. Giving the longest 6% a secondary list
by length, which every search probes in proportion, took 357 µs at recall 0.999.

## Result at the default effort

CPU time of `find_candidates` without rescoring, at a load average above 100. Real data uses the
reporting queries.

| Data | Recall | Rescored | µs, 1 shard | µs, 64 shards |
| --- | --- | --- | --- | --- |
| Real | 0.971 | 12 | 382 | 1,008 |
| Real, effort 400 | 0.993 | 13 | 1,914 | 3,436 |
| Real, top 100 | 0.972 | 125 | 983 | 2,289 |
| Real, trained at a quarter of the size | 0.971 | 12 | 741 | |
| Real, random filter of 50% | 0.973 | 12 | 724 | 1,308 |
| 10% | 0.980 | 12 | 534 | 1,829 |
| 1% | 0.994 | 12 | 1,501 | 2,387 |
| 0.1% | 0.997 | 12 | 249 | 300 |
| Real, unrelated category of 6% | 0.976 | 13 | 1,034 | 1,934 |
| Generated, 1,000,000 x 1536 | 0.968 | 21 | 636 | 1,456 |
| 300,000 real, unrelated queries | 0.993 | 43 | 14,822 | |
| 300,000 real, Manhattan | 0.964 | 35 | 504 | |
| 300,000 uniform | 0.993 | 39 | 19,073 | |
| 300,000 with about 50 copies each | 1.000 | 10 | 3,849 | |
| 300,000 sparse, Manhattan | 0.961 | 676 | 2,616 | |

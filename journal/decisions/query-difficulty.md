# Lists by the difficulty of a query, and a calibration from one curve

## Problem

On 120 machines with 8 million points, the [budget](probe-budget.md) was 1,080 lists, and later 490 without a filter, at a recall of 0.997. Scans took 33 of a search's 37 ms.
Every query probed the same lists, and 5% to 12% took a later round, which is 40 more parts and barriers. The first calibration took 32 s.

Policies were compared offline, on traces of the list rank of each true neighbor, and then through the index. "Generated" is 8 million 384-d points in 64 shards, 40 groups
and 34,027 lists, with noise that gives scores the spread of the benchmark's 1536 dimensions. "Real" is 500,000 MiniLM passages in 20 shards and 8,532 lists. "Shop" are its short and misspelled queries.
Each had 500 to 2,000 queries, which also chose the constants. Times are the index's thread CPU time in a test build, with bitsets as filters, at a load average of 60 to 190. They exclude messages.

## Difficulty

The contrast of a query is the logarithm of the squared distance of its 40th list, divided by the mean of its first six. Its difficulty is the typical contrast divided by its own, to the power
1.5, and multiplies the budget. Each group computes it from seven centroids of the plan, so no message or format has changed. It applies from cluster version 5.

Cells are the mean lists for a first-round recall@10 of 0.965, without a filter and with one of 6%.

| Policy | Generated | Real passages | Shop |
| --- | --- | --- | --- |
| One constant | 119, 228 | 57, 181 | 126, 363 |
| All lists within a factor of the nearest one's distance, as in SPANN | 221, 1,065 | 132, 1,465 | 204, 2,803 |
| Within a factor of the twelfth one's | 93, 176 | 53, 204 | 100, 331 |
| Contrast with the nearest list alone | 74, 181 | 42, 181 | 76, 321 |
| With the first four (six were chosen; eight gave about the same) | 74, 155 | 40, 157 | 79, 286 |
| The same, to the power 1 | 82, 162 | 43, 156 | 87, 291 |

At 1%, real queries gained nothing. Shop queries need 1.5 times the budget of passages, instead of 2.2 times, so a codebook now starts with three times the budget of stored vectors instead of six.
It starts with at least 48: the simulator's separated clusters need 8 lists, and their hard queries had 0.954 with 24.

**The typical contrast** comes from 65 centroids that stand in for stored vectors, so old codebooks have it too. With the whole distortion added to their distances, the median difficulty was
below 0.4. With none it was 1.5, and 2 for uniform vectors even after a constant correction. A fifth gives 1.0 on both data sets. The calibration absorbs the remaining error.

**Filters get a difficulty of at least 1,** since a filter can exclude the cluster that makes a query easy. That costs an estimated fifth more lists for random filters. It was added for a failing
recall test whose cause proved to be another: that search was displaced. A displaced search now takes the contrast of the lists that have matches, up to a difficulty of 2. That changed the recall of real categories by 0.002.

## Later rounds

With difficulties, the old rule still sent 3% to 5% of the queries to a second round, for a gain of about 0.005.

| Late rows, at a recall of 0.968 | Generated, by filter | Real |
| --- | --- | --- |
| The last half of the codes | 3.1% to 6.0% | 2.4% to 13.6% |
| The last third (0.3 was chosen) | 0.5% to 2.2% | 0.3% to 1.3% |
| The last quarter | 0.2% to 1.2% | 0.1% to 0.5% |

The half stays for displaced searches, far queries and unclustered vectors. Without that, uniform vectors had a recall of 0.75 instead of over 0.85 at a budget that was too small.
A second round of four times the lists was not adopted: it gave those queries 0.97 instead of 0.99, and at 1% of the queries it saves about 0.2 ms per search.

**Rare topics.** 2% to 3% of the generated queries lie in clusters too small for a centroid. They took the converging round, in which each of 40 groups scans its whole shards: about 80 ms.

| Option | Converging queries, no filter and 6% | Recall of unrelated queries and of an untrained topic: 1,000,000 128-d points, budget 40, one group |
| --- | --- | --- |
| Distant from 1.55 times the distortion, as before | 2.0%, 2.2% | 0.995, 0.994 |
| From twice, up to a difficulty of 6 | 0.4%, 0.6% | **0.916, 0.914** |
| Three times the lists between those limits, if a row is much nearer than the centroid | 1.6%, 2.2% | 0.995, 0.952 |
| Six times the lists between those limits, up to a difficulty of 5 (chosen) | 0.4%, 0.7% | 0.975, 0.964; with a budget of 120, 0.996 and 0.991 |

By itself, that saves 12% of the index's time without a filter and none at 6%. Its main gain is the rounds.

## Calibration

It ran whole passes over its queries, in steps of 1.3, down from the largest budget, and stopped at the first pass below 0.972 for any frequent filter. Its references were as old as the
whole calibration, so a write to a neighbor counted as a miss. That and the noise of 64 queries per filter presumably kept the budget at 1,080; neither was isolated.

Now each query runs its reference and then up to five budgets at once, and stops at the first without a miss. The budget for 0.97 is interpolated, with 512 filtered queries instead of 256.
The references of sampled queries have 32 times the lists of stored vectors, instead of 192 times.

## Result

Generated data, 600 queries. Cells are recall@10, the share of later rounds, and the index's ms per search over all groups.

| Rules and budget | No filter | 35% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| Version 4, 1,080 | 0.997, 2.5%, 25 | 0.996, 2.2%, 31 | 0.998, 2.5%, 35 | 1, 0%, 15 | 1, 0%, 3.0 |
| Version 4, 110 | 0.971, 7.3%, 6.8 | 0.971, 6.6%, 8.4 | 0.976, 4.7%, 8.2 | 0.984, 4.0%, 8.3 | 1, 0%, 2.9 |
| Now, 70 | 0.971, 2.4%, 4.7 | 0.974, 1.7%, 6.6 | 0.978, 1.0%, 7.2 | 0.983, 0.3%, 7.7 | 1, 0%, 3.2 |
| Now, a first budget of 210 | 0.990, 1.2%, 9.6 | 0.992, 0.7%, 14 | 0.993, 0.8%, 13 | 1, 0%, 15 | 1, 0%, 3.2 |

**Most of the gain is the lower budget.** At equal recall, the difficulty and the rounds save 15% of the index's time, and three quarters of the later rounds.

**What got worse.** At a lower budget, more searches with a distant category are displaced, and then scan all matches: 7.5 to 9.5 ms on 20 groups of real vectors at 135, against 5.1 to 6.4 at 270.

On eight processes with 200,000 real points and `--shop-queries`, before the rule for rare topics, the budgets were 132 and then 107 with a filter, against 246. The recalls were 0.974 without a filter,
0.974 for prices and 0.962 for categories, against 0.976, 0.976 and 0.975. No request failed. Other jobs disturbed the times of that single run too much for a comparison.

On 120 machines, also before that rule, the first budget was 192, and then 92 and 124, at a recall of 0.986 for the mix. A search had 41 to 43 scans. Those were other machines, with other changes too.

## What stands in the way

- A search that scans only 8,000 matches still takes 3 ms in 40 groups, so half of the remaining time is the fixed cost of the parts.
- A filtered budget is at least that of stored vectors. Random filters of 6% and 1% would need about 0.6 of it, but real correlated filters need more.
- The sample follows the traffic. One frequent query with a miss can therefore raise the budget for all, up to six times.
- The price of centroids in `estimate_scan_ns` was not changed: at a budget of 70, a filter of 1% already probes.
- Nothing was measured above 8 million points. A second round still has the minimum of 250,000 entries, and a converging group a code budget that ignores its share.

# A filter without an index had a recall of 0.90 to 0.93 under a probe budget

**Found by** an independent, model-run test of the clients, with a category filter among 1,050,000 clustered 32-d vectors and a budget of 8. The worst query had 0.1, and `estimated_recall` was 1.0.

**Cause.** `rank_then_verify` deepens an unfiltered ranking until it has enough matches. The lists of a round grew only with the power 0.42 of that depth, so a ranking of
thousands of rows contained most rows of its lists. Its last rows were arbitrary, and a filter that excludes the query's cluster takes its hits from those.
In the test's ranking of 1,000 rows, the last 100 had a recall of 0.61. Deep pages had the same error. Indexed text and geo filters did not: they had the recalls of an integer index.

**Fix.** From cluster version 5, a round has at least 200 entries per result beyond the tenth. Searches for up to 10 results with indexed filters are unchanged.

The table has 200 queries among 200,000 MiniLM passages, at the budget that gives unfiltered queries 0.97, with the loop of `rank_then_verify` around the index. Cells are recall@10 and the index's CPU ms,
at a load average of 180. They exclude the rescoring and the payloads, which cost about as much again. All columns but the first include [the new difficulty](recall-after-a-lowered-budget.md).

| Filter | Before | 0 entries | 100 | 200 (chosen) | 500 | No budget |
| --- | --- | --- | --- | --- | --- | --- |
| Not the query's category | 0.969, 1.0 | 0.968, 1.0 | 0.971, 1.0 | 0.974, 1.1 | 0.982, 1.5 | 0.984, 1.5 |
| A quarter of the other categories | 0.953, 5.4 | 0.956, 5.5 | 0.977, 7.5 | 0.984, 7.4 | 0.992, 9.5 | 0.977, 7.4 |
| One other category | **0.901**, 31 | 0.883, 30 | 0.991, 32 | 0.997, 34 | 0.999, 36 | 0.972, 52 |
| Random 50% | 0.979, 0.7 | 0.981, 0.8 | 0.981, 0.7 | 0.982, 0.7 | 0.984, 0.8 | 0.993, 1.2 |
| Random 10% | 0.979, 2.5 | 0.974, 2.5 | 0.982, 2.7 | 0.988, 3.0 | 0.993, 3.9 | 0.984, 3.2 |
| Random 1% | 0.969, 16 | 0.959, 17 | 0.998, 23 | 0.998, 25 | 1.000, 27 | 0.991, 25 |

With both fixes, the first script has 0.998 instead of 0.934. Misspelled queries with an unindexed category, on eight processes with 130,000 passages, have 0.999 instead of 0.899.

**Cost.** Easy filters take 5% more index time at 50%, 23% at 10% and 55% at 1%. Where matches lie 10,000 or more rows deep, as in the first data, the index took 770 instead of 280 ms.

**Other attempts,** on a node with the first data, for `must_not` of the query's category. It had 0.911, at 455 ms of CPU time.

| Attempt | Result |
| --- | --- |
| Multiply `hnsw_ef` by `1 + depth / 100` | 1.000 at 684 ms. It also widens the error bounds, and a run with a random 1% had not ended after several times its earlier duration. |
| Multiply the budget by `1 + depth / 10` | 1.000 at 668 ms. It multiplies large budgets too, which need no more lists, and does not help deep pages. |
| No budget for such filters | 0.998 at 543 ms, but each group of a large collection then takes [15 times as long](../../decisions/probe-budget.md), also for easy filters. |
| Sample such filters for the calibration | Not built. Each calibration would scan payloads, and a new budget would wait for a write. |

`estimated_recall` therefore still excludes these filters.

**Test.** `deep_ranking_contains_its_last_rows`. A test with an unindexed filter among 60,000 points in 16 clusters passed without the fix, and was dropped.

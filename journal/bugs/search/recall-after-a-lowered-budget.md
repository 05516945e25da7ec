# Harder queries had a recall of 0.92 to 0.95 after easy ones had lowered the probe budget

**Found by** [an earlier fix](recall-under-a-probe-budget.md), which left it open, and by independent, model-run tests of filters and of the upgrade.

**Cause.** Easy queries lowered the budget to that of stored vectors, and a higher one waits for a write. The [difficulty](../../decisions/query-difficulty.md) corrected too little:
it ignored a query's distance from its nearest centroid below 1.55 times the trained distortion. At one budget, real passages had a recall of 0.98 below the typical distance and 0.93 from 1.3 times.
No property of a query shows that its filter excludes its nearest rows.

**Fix,** from cluster version 5. It depends on no recent traffic, so pages stay stable.

- Among clustered vectors, the difficulty grows with the fourth power of that ratio. This meets the factor of 6 for rare topics at 1.55.
- Sampled queries lower the budget to no less than 1.25 times that of stored vectors. Filters, and dot products with varying lengths, which have no difficulty, keep 2.5 times and 48 lists.

Policies were compared on traces of 1,000 queries among 200,000 MiniLM passages, in one group. The same queries chose the constants. Each policy has the budget that gives passages 0.97.

| Further factor | Mean lists of passages | Recall of misspelled queries |
| --- | --- | --- |
| None | 67 | 0.943 |
| The ratio squared | 68 | 0.949 |
| Its fourth power (chosen) | 74 | 0.954 |
| Its fifth power | 81 | 0.956 |
| The difficulty again | 69 | 0.953 |
| The root of the difficulty, and the cube of the ratio | 76 | 0.956 |

That left no margin for the noise of a calibration, and filters below the target. These are 400 misspelled queries, with the index's CPU ms for passages in parentheses, at a load average of 180.

| Filter | Before | Multiple of the stored budget: 1 | 1.25 | 2 | 2.5 |
| --- | --- | --- | --- | --- | --- |
| None | 0.943 (0.56) | 0.955 (0.57) | **0.959** (0.64) | 0.970 (0.85) | 0.976 (0.78) |
| Not the query's category | 0.923 (0.71) | 0.938 (0.72) | 0.947 (0.86) | 0.961 (0.83) | **0.969** (0.96) |
| A quarter of the other categories | 0.917 (1.3) | 0.925 (1.3) | 0.936 (1.3) | 0.957 (1.5) | **0.966** (1.6) |

On eight processes with 130,000 passages, easy queries lowered the budgets to 42 and 85, against 38 and 45 before. Misspelled queries then had 0.968 instead of 0.935, and 0.977 instead of 0.926 with the last filter.
Among 1,050,000 clustered 32-d vectors, `must_not` of an indexed category had 0.947 at a budget of 8, and 0.996 at 48, both in 3.9 ms. The simulator's hard queries have 0.973, against 0.934 at cluster version 4.

**Cost.** If all sampled queries are easy, they probe 1.4 times as many lists without a filter, and 2.8 times with one. Where the budget was 8, it is now 10 and 48, and the new factor doubled the lists of generated clusters. The index's time rose by 15% to 35% in the table.
The budgets measured on 120 machines were 1.4 and 1.9 times that of stored vectors, so by calculation they would probe 1.1 and 1.4 times as many lists. That was not measured.

**Not adopted.**

- The same factor for unclustered vectors: `first_round_is_bounded_and_the_second_restores_the_recall_of_hard_queries` failed.
- The same factor for displaced searches changed their recall by at most 0.003.
- Never lowering the first budget would triple the lists of easy queries without a filter.

**Limit.** These minimums are measured, not proven. Other data may have harder queries, which `estimated_recall` then shows. The minimum for dot products with varying lengths has no test.

## A budget from cluster version 4

The recall fell from 0.98 to 0.942 when the version rose. The budget had been calibrated without difficulties, which can be as low as 0.4. In the index, 1,020,000 16-d vectors had
0.975 at version 4 and 0.955 at version 5 with 24 lists, and 0.963 and 0.926 with 17.

Budgets now record their rules in `has_difficulty`. From version 5, an older one is replaced like that of an older codebook, without a write, and the collection is `yellow` until then.
Meanwhile, searches without a filter get 2.5 times its lists.

## A slow first calibration is no bug

A `Dot` collection of 130,000 vectors with all coordinates near 1,000 had once not been green after 70 s on an overloaded machine. On eight processes and four CPUs it took 21 s and 39 CPU-seconds,
against 8 s and 11 without the offset. Its budget was 927 lists instead of 48, so the calibration took more passes. The recall was 1.0.

**Tests.** `lowered_budget_serves_hard_queries_without_a_write` and `budget_of_version_4_is_compensated_and_then_replaced_without_a_write`. At version 5, no calibrated budget is too low for
the queries of `hard_queries_raise_the_budget_by_a_bounded_factor_and_only_with_a_write`. It became `insufficient_budget_rises_by_a_bounded_factor_and_only_with_a_write`, which sets a low budget
and keeps all assertions. Its variant for version 4 is unchanged.

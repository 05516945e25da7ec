# A collection without writes kept a probe budget that was too low

**Found by** an independent, model-run review. Short misspelled queries with a category filter had measured 0.948 at the first budget, and a new budget waits for a write.

**Fix.** A codebook starts with the largest budget that clients' queries could cause: six times that of stored vectors, instead of three or four. Calibration lowers it with the first write.
Text, prefix and geo filters are now sampled, and a filter that cannot be sampled gets the larger of the two budgets.

Cells are recall@10 and the index's CPU ms, for 500 queries among 1,000,000 MiniLM embeddings in 20 shards. The machine had a load average of 150, so times differ by up to 50% between equal cells.

| Misspelled queries | Nodes | First budget of 0.4.0 | 270 |
| --- | --- | --- | --- |
| No filter | 1 | 0.954, 0.74 | 0.967, 0.78 |
| | 20 | 0.966, 2.7 | 0.974, 2.2 |
| Category | 1 | 0.967, 0.81 | 0.979, 1.2 |
| | 20 | 0.972, 6.3 | 0.984, 7.1 |

**Cost.** A collection that is only read probes up to twice as many lists as before.

**Random collections.** The recall tests had never run with a budget. With the first one, three of about 30 collections had a kind of query below 0.95.

| Attempt | Result |
| --- | --- |
| The converging round if a quarter of the best rows is distant, instead of half (chosen, from cluster version 5) | An untrained topic on four nodes rose from 0.92 to above 0.95. |
| The converging round after 2 late rows of 10 in the second round, instead of 3 | No recall changed, on these or on real queries. |
| A second round after 5 late rows of 30, instead of 6 | Unrelated queries kept 0.93 to 0.94. |
| After 3 of 30 | They passed. It was not adopted: its cost for ordinary queries, whose second round takes eight times the lists, was not measured. |

**Later fixes,** with [the difficulty of a query](../../decisions/query-difficulty.md), which also lowered the first budget to three times that of stored vectors.

- Unrelated queries of one collection had 0.93 to 0.94, and a lazy filter on an untrained topic of another had 0.943. Both were dot products, whose queries were never compared with the
  trained distortion, so they missed the converging round. A query now takes the length of a typical vector of the centroid for that comparison.
- With the lower budget, the first collection then had 0.93 for a displaced search. Such a search now scans up to twice the codes if its lists with matches have little contrast.
  Without that limit, `first_round_costs_less_than_a_scan_of_the_matches` failed.
- The two expected failures in `random_recall.rs` are now ordinary tests, at the lower budget. 22 other seeds passed too, before that limit was added. `hard_queries_raise_the_budget_by_a_bounded_factor_and_only_with_a_write` passes at seeds 1 to 3.

A lowered budget has [its own entry](recall-after-a-lowered-budget.md).

**Tests.** `first_budget_serves_hard_queries_without_a_write`, and `recall_holds_under_a_probe_budget`. `hard_queries_raise_the_budget_by_a_bounded_factor_and_only_with_a_write`
had dropped its bound of 0.965 and its assertion that the recall rises. It has both again, beside those on the first round.

**Filters start with six times the budget again.** An independent, model-run test found a regression from the lower first budget. Among 1.05 million mixed passages with the Manhattan distance, a filter on another
category had 0.910 and 0.936 at 57 and 81 lists. Release 0.4.0 had 0.958 and 0.973 at 128. The difficulty of a query, which justified the lower budget, describes its nearest centroids and not its matches.
Filtered searches cost up to twice the lists until 64 of them are sampled and a write follows.

# A search misses a single close match beside real neighbors

**Found by** an independent, model-run test of the clients. [An earlier fix](recall-of-distant-queries.md) covered the case
without real neighbors. **This one is a limit.**

**Symptom.** Among 100,000 clustered unit vectors, each of 100 queries gets one more vector. It is the best match by a cosine
of 0.005, and otherwise resembles a random vector, so both of its lists can be far from the query.

| Data | Recall@1 at effort 100 | 200 | 400, a scan of all codes | Rows that no bound excludes |
| --- | --- | --- | --- | --- |
| 96 dimensions | 0.96 | 0.99 | 1.00 | 99.8% |
| 384 dimensions | 0.81 | 0.90 | 1.00 | 99.99% |
| 384 dimensions, full rank | 0.84 | 0.87 | 1.00 | 99.2% |

**Cause.** The probed lists are the same with and without that vector, so no rule on them can detect it.

**Failed attempts.**

- A bound per list: a list is excluded if the distance to its centroid, minus its longest residual, exceeds that of the
  tenth neighbor. The last column shows that this is a scan of everything.
- More probes: twice as many leave half of the misses or more. Wider error bounds gave 0.98, 0.82 and 0.84.
- Always scanning finds all. It took about 12 times as long at 384 dimensions, in single runs on an overloaded machine, and that
  factor grows with the collection. `hnsw_ef` already offers it per request, so it did not become the default.

**Test.** `single_close_matches_keep_their_recall_floor_and_a_scan_finds_all` allows 3 more misses than the second row at efforts 100 and 200, and none at 400.

## Above 250,000 matches

[The code budget](../../decisions/code-budget.md) had ended the scan that finds such a match when the best rows are random members of their cluster. From cluster version 5, that
search again scans all of up to 10 million matches, if its query lies in that cluster: at most 1.5 times as far from the centroids, squared, as the best rows are.

- Without that condition, queries between clusters scanned too, which the code budget exists to prevent. A limit on `compute_distance_ratio`, of 2 or 1.5, did not tell them apart.
- **Cost.** On Gaussian clusters without a probe budget, a query takes time in proportion to the matches again.
- **Not fixed under a probe budget,** whose first round has no such test. Adding it would make every query on Gaussian clusters scan up to 10 million codes instead of a few thousand,
  and would still find only a fraction of such matches among 2 billion points.

`a_single_close_match_is_found_among_more_codes_than_the_smallest_budget` tests the fix, and `a_single_close_match_is_found_under_a_probe_budget` is an expected failure.

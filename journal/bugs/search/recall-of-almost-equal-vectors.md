# A distant query missed a cluster of almost equal vectors

**Found by** seed 2050 of the generator in `tests/index/scenario.rs`. [An earlier fix](recall-of-unseen-topics.md) left it open for its cost.

**Symptom.** Among 3,000 clusters of about 20 almost equal vectors, distant queries had a recall@10 of 0.89, even in a scan of all codes.

**Cause.** The error bounds allow for independent errors. The members of such a cluster share theirs, so one overestimated
cluster sets the threshold, and one underestimated cluster loses all results.

**Failed attempt.** Wider bounds in every search broke `a_single_close_match_in_another_cluster_is_found`, which needs 95 of 100 matches.
The probable reason is that the bounds also change the statistics by which probing decides to scan.

| `CONFIDENCE_FACTOR` | Lowest recall of seed 2050 | Matches in the first failing case |
| --- | --- | --- |
| 1.15 (kept) | 0.89 | none fails |
| 1.3 | 0.928 | 91 |
| 1.4 | 0.94 | 89 |
| 1.45 | at least 0.95 | 87 |
| 1.5 | at least 0.95 | 94 |

**Fix.** Only a scan of all codes widens its bounds, by 50%. Probing is unchanged, and so are searches below the default effort.
Calibration measures these scans too, so it may raise the effort of a new codebook less.

**Seeds that chose no constant.** Of six more collections with the parameters of seed 2050, three failed before, with 0.925 to 0.948. None fails now.

**Test.** `recall_holds_for_distant_clusters_of_almost_equal_vectors`. Each of its three seeds failed before.

**Cost.** CPU µs per index search among 50,000 generated vectors in 8 shards, without rescoring. These are three alternating runs of a
test build on an overloaded machine, so a factor of 2.5 can be noise.

| Data | Before | After | Rescored vectors |
| --- | --- | --- | --- |
| Clustered | 341, 559, 381 | 325, 464, 275 | 12, 12 |
| Clustered, filter of 1% | 98, 66, 76 | 98, 67, 117 | 12, 13 |
| Uniform | 11,081, 9,618, 9,734 | 20,975, 19,745, 32,409 | 31, 53 |
| 1536 dimensions, unrelated queries | 19,735, 20,280, 49,431 | 22,010, 54,116, 64,699 | 764, 2,483 |

**Real embeddings.** Recall@10 at the default effort, from one run of `liveshard-bench steady` per version, with 1,000,000 MiniLM
embeddings in 64 shards on 3 nodes, one replica, and 1,000 queries.

| Points that match the filter | All | 24% to 56% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| Before | 0.987 | 0.984 | 0.989 | 1.000 | 1.000 |
| After | 0.989 | 0.986 | 0.991 | 1.000 | 1.000 |

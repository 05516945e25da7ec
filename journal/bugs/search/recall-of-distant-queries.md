# Probing converged although better rows were in other lists

**Found by** an independent, model-run test of the clients, and then by the seeded generator of `tests/index/scenario.rs`.

**Symptom.** A dot product search with a filter on another category had a recall@10 of 0.14, and an `estimated_recall`
of 1.0. Of the generator's first 66 collections, 41 had a kind of query below 0.95 or missed a point's own vector.
Recall fell to 0.39, and every distance was affected.

**Cause.** Convergence shows that the probed lists are exhausted, not that the others are worse. That follows only if the
query lies among its neighbors. A query between clusters exhausts one of them and stops. In the reported case, the
length lists supplied the whole convergence sample. The estimate compared with more probes in the same order.

**Fix.** After convergence, a search reconstructs its ten best rows from their codes. It scans all codes if:

- the query's squared distance from their mean is twice their own. Real queries have a median ratio of 0.74 and a
  99th percentile of 1.38. Between 1 and 2 the probes are multiplied; without that, four nodes gave 0.925.
- four of them were found only by a length list.
- they are no closer than the best of random residuals. This finds a single close match in another cluster
  without the earlier limit of 50,000 vectors. Beside real neighbors, nothing in the probed lists indicates such a match.

`estimated_recall` now compares with a scan of all codes.

**Tests.** `random_recall.rs` has seeds that failed before the fix. All 87 further seeds that ran after the choice of the
constants passed. `a_single_close_match_in_another_cluster_is_found` now includes 100,000
vectors at the default effort.

**Cost.** CPU µs per index search among 200,000 vectors of 384 dimensions in 8 shards, from `measure_search` in a test
build on an overloaded machine. The first three rows have three alternating runs, and the others one.

| Data | Before | After | Recall@10 |
| --- | --- | --- | --- |
| MiniLM, 1 node | 228, 282, 212 | 436, 348, 325 | 0.982, 0.983 |
| MiniLM, sum of 4 nodes | 619, 699, 499 | 1,034, 622, 789 | 0.982, 0.983 |
| MiniLM, sum of 8 nodes | 1,239, 1,398, 1,033 | 1,934, 1,276, 1,568 | 0.986, 0.986 |
| MiniLM, dot | 296 | 308 | 0.982, 0.982 |
| MiniLM, Euclid | 233 | 291 | 0.978, 0.980 |
| MiniLM, Manhattan | 314 | 496 | 0.977, 0.978 |
| MiniLM, filter on a category of 10% | 654 | 1,009 | 0.989, 0.992 |
| Generated | 277 | 304 | 0.985, 0.986 |
| Log-normal lengths, dot | 377 | 1,983 | 1.000, 1.000 |
| Log-normal lengths, Euclid | 541 | 4,760 | 0.991, 0.998 |

The last two rows pay for a risk that does not occur there. A scan takes time in proportion to the matching points. By the
cost model, a recall check takes 0.7 CPU seconds per million vectors.

**Not built.** A bound per list would avoid most scans. It needs each list's longest residual, which differs between
replicas as they remove deleted rows, and which is costly to combine over many segments.

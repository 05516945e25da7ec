# A filtered search returned no hits although millions of points matched

**Found by** an independent, model-run test with 10.6 million points.

**Symptom.** The queries lay in one department, and the filter selected the other. 15 to 19 of 50 searches returned 200 and no hits.
Among 1.2 million points, such searches had a recall@10 of 0.82, and one in ten found no true neighbor. `estimated_recall` was 1.0.

**Causes.**

- The converging round converted its limit of 10 million codes into lists, assuming evenly spread matches, and stopped there even with an empty pool.
- The shared ranking sorts each tier by id, and a tier is up to a quarter of the rank. A round that ended by its codes had therefore scanned an
  arbitrary part of one tier. Its late rows said nothing about the other lists, and the query was near a centroid, so no further round followed.
- The estimate ignored the hits that a short result lacked, and covered no filter until 64 filtered searches were sampled.

**Fix.** Every probing search ends in `Prober::verify_outcome`. If it has fewer than `limit` rows, far fewer matches than estimated, or most codes from a
partial tier, it starts over as a [displaced search](../../decisions/displaced-searches.md). The first condition applies at every cluster version. The others
change hits that release 0.4.0 also returns, so they wait for version 5. The estimate counts missing hits, and until clients' filters are sampled, it measures 64 stored vectors with
the indexed values of other points.

**Cost.** See the decision.

**Tests.** `distant_filters.rs` in the tests of `liveshard-index` and of `liveshard-query`. The second has keyword, multi-valued, correlated, text and geo filters
on partitioned postings. `random_recall.rs` also searches random collections with a probe budget. `liveshard-bench` has `--distant-categories`.

# `dbsf` inverted a sparse `mmr` prefetch

**Found by** an independent, model-run test of queries. No release has it.

**How it showed.** On one node, a prefetch with `mmr` on BM25 vectors had scores from 0.16 to 3.80. `dbsf` ranked 0.16 first.

**Cause.** The fusion inferred from the first two different scores whether they are distances. Since `mmr` selects sparse hits by their similarity without `idf`, as
Qdrant does, its first hit need not have the best score. The inference had already failed once for `mmr`, and was then only narrowed.

**Fix.** The fusion receives each prefetch's distance, and infers nothing.

**Test.** `test_dbsf_ranks_an_mmr_prefetch_by_its_idf_scores`.

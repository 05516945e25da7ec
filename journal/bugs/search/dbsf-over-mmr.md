# `dbsf` discarded the scores of an `mmr` prefetch

**Found by** an independent, model-run comparison with Qdrant.

**Symptom.** If the best vector was stored under two ids, every hit could get the score 0.5, so the page was in id order.

**Cause.** The normalization compared the first score with the last to learn whether higher is better, and took equality to mean that all
are equal. An `mmr` ranking is unsorted, and tends to end with the duplicate of its first hit.

**Fix.** The first score, which is always the best, is compared with the first that differs. No attempt failed, and it costs nothing.

**Test.** `ranking_that_ends_with_its_best_score_keeps_its_order`, which fails without the fix.

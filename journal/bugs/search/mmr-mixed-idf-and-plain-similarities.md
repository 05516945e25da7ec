# `mmr` weighed scores with `idf` against similarities without it

**Found by** an independent, model-run test of clients.

**How it showed.** 29 of 30 queries selected other points than Qdrant 1.18.3, and none without the modifier.

**Cause.** The relevance was the hit's score, which `idf` multiplies, so `diversity` had less effect. Qdrant computes it again from the plain query.

**Fix.** The coordinator does the same for a sparse query. Weighting both sides with `idf` would need the frequencies of every index of every
candidate, and would differ from Qdrant too.

**Test.** `test_mmr_weighs_similarities_without_idf`, which fails with release 0.4.0.

**Cost.** One dot product per candidate. As in Qdrant, the first hit need not have the best score.

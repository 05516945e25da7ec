# A dot product search missed a point's own vector

**Found by** an independent, model-run test of the clients.

**Symptom.** About 100 of 300 points that were loosely related to a cluster were not in the top 10 for their own vectors.

**Cause.** Encoding chooses lists by Euclidean distance, and a dot product query ranks them by cosine or dot product.

**Fix.** Every search also scans the list that encoding would choose for the query. That repairs stored indexes too. It
applies to all distances, because a cosine query has its own ranking as well. It costs one short ranking per node and
search, which the figures of [recall-of-distant-queries.md](recall-of-distant-queries.md) include.

**Test.** `random_recall.rs` searches 80 points by their own vectors in each collection. Seeds 31 and 41 failed before.

# A cosine collection with zero vectors retrained after each failover

**Found by** an independent, model-run test of the clients.

**Symptom.** With 5% zero vectors, six restarts of an unchanged collection caused three trainings, each of which shifted pages.

**Cause.** The training sample stores 8-bit offsets from the center, and normalizes them for the cosine. That gave the rounding error of a zero vector unit length. No centroid was near the real zeros,
so each drift check found a larger distortion than the training had. The report had guessed the test for unresolved clusters.

**Fix.** The sample marks its zero vectors, at one byte each. A codebook of an earlier release is replaced once more.

**Test.** `zero_vectors_are_no_drift_under_their_own_cosine_codebook`.

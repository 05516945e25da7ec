# `migrate` never accepted a replicated integer from 2^63

**Found by** an independent, model-run test of clients.

**How it showed.** With 2^64 - 1 in a payload and two replicas in Qdrant 1.18.3, every pass failed with "the replicas of the source
differ", also with all peer URLs. It advised another upsert, which stores the same difference again.

**Cause.** Qdrant's peers exchange such an integer as a float, so `consistency=all` omits the point. `migrate` took that for a lost write.

**Fix.** Such a point is read through every peer. The replicas agree if each pair differs only by an integer from 2^63 and its float.
Without all URLs, the pass fails and asks for them.

**Test.** `replicas_that_differ_only_by_a_rounded_integer_are_equal`, which fails without the fix.

**Cost.** One more request to each peer for each such point.

**Limit.** A replica that missed a write is not detected if the old integer rounds to the same float as the new one, and nothing else changed.

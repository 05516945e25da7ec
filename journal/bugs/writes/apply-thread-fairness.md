# One batch occupied all apply threads

**Found by** an independent, model-run test of extreme requests.

**Symptom.** 50,000 `set_payload` operations on 20 points made the writes and searches of another collection fail.

**Cause.** All operations of a step were one job in a first-in, first-out pool, and their cost is quadratic.

**Fix.** Staging and indexing run in jobs of an estimated 10 ms, also between two operations on one point. A closed store ends the
staging. Steps estimated at over 1 s have their own share of the working memory.

**Cost.** More handoffs between threads. One operation on one payload is still one job, and the written shard's reads still wait for the whole entry.

**Test.** `operations_on_one_point_are_divided_into_jobs`.

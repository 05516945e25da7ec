# One `update_filter` occupied all apply threads

**Found by** an independent, model-run test of clients and extreme requests.

**Symptom.** An upsert of 40 points with 60,000 conditions on stored arrays of 100,000 integers made the searches of another collection fail with 503.

**Cause.** One operation on one payload was one job ([apply-thread-fairness.md](apply-thread-fairness.md)), and it costs conditions times values. Each shard took one apply thread for minutes.

**Fix.**

- An operation that is estimated at over 100 ms runs on a pool of its own, at a low priority. This also covers entries that are already committed.
- A slow step of over 4 MiB takes the working memory of slow steps, so that large steps of other shards do not wait for it.
- From cluster version 3, the check before the first entry refuses an `update_filter` whose conditions, words and vertices times the bytes of
  one tested payload exceed 2^31. Only a filter with over 32 of them can, so others need no check.
- The estimate counted each id and match value as a pass over the payload, which would have made cheap filters slow operations. A set now counts once.

**Rejected.** A resumable evaluation would be a second implementation of filters, and one polygon can be as slow as all conditions. One thread per
slow operation would let many shards take the CPU from reads.

**Cost.** One more thread per core, one more round trip for a large `update_filter`, and a new limit. Slow operations of different shards
queue behind each other. The limit is per point, so the written shard's reads still wait for the whole entry. A step that exceeds the working
memory of large steps still holds all of it, because two of them must not run at once.

**Tests.** `slow_operation_holds_neither_a_thread_nor_the_memory_of_other_writes`,
`large_update_filter_on_a_large_payload_is_refused_before_it_is_proposed`, and
`tests/known_issues/memory/update_filter_stalls_other_collections.py`, which stays below the limit.

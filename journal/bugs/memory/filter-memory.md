# One query with a large filter ended a node

**Found by** an independent, model-run test of extreme requests.

**Symptom.** A million match values on 128 shards, 40,000 circles, 3 million words, or 64 prefetches that inherit a large filter or
selector each ended a node of 2 GiB.

**Cause.** Each shard had its own copy of a filter's key ranges. Compiled filters were not reserved, and copies were reserved by a
count of terms that ignored strings, geo ranges and selectors.

**Fix.** Shards share the ranges. `FilterSize` estimates the decoded, compiled and bound forms in bytes, and each selection, prefetch
and search reserves them first. The steps of JSON paths and the encoding of repeated examples had no reservation either.

**Cost.** Four of those five queries get 422 on 2 GiB. A filter is counted once per search of its page.

**Test.** `filters_on_many_shards_stay_within_the_memory_limit`, on real processes.

# A grouped query with a prefetch returned no groups

An independent, model-run comparison with Qdrant grouped 100 points by `brand`, which the 40 nearest lacked. With a
prefetch it got no groups, where Qdrant returned five.

**Cause.** The prefetches ran before any condition on the key was added, so points that can join no group used up their
limits.

**Fix.** The query's filter gets `must_not is_empty(key)` first, and prefetches at every depth inherit it.

**Cost.** Each prefetch is now a filtered search. Without an index on the key, it reads the payloads of its candidates.

**Test.** `test_grouped_prefetch_skips_points_without_the_key` in `tests/python/test_prefetch.py`.

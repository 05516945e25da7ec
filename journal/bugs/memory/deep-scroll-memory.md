# Concurrent scrolls with a large limit ended the node

**Found by** an independent, model-run test of clients. On a node of 1 GiB with 300,000 points, 100 scrolls with `limit` 300,000 made the
kernel kill it. Queries with a large `offset` did the same, and `sample` queries came close.

**Cause.** A scroll located all its points, about 25 MB, before its first reservation, and held them while it queued for memory.

**Fix.** A scroll proceeds in rounds of at most 65,536 points, reserves each round first, and reserves its matches as they grow. Reserving
for `limit` at the start was rejected: a large limit with a selective filter is common, and would get 422 on a small node.

A review of the other reads found the same mistake in these, which now reserve:

- the rows of a sample, and the lookups of a retrieval;
- the ranking of a search by examples, and the ids of a search for the zero vector;
- the ranking beyond `limit` of a search with an unindexed filter;
- the ranking of any search while it waits for the memory of its records.

A filter of overlapping indexed conditions could list a row once per condition. It now uses bitsets if the list would exceed the shard's rows.

**Test.** `reads_with_a_large_limit_stay_within_the_budget` in `crates/query/tests/reference/isolation.rs` counts the allocations of 64 scrolls.
Before the fix, they peaked at 127 MB under a budget of 64 MiB. The other reads have no test of their own.

**Cost.** A scroll of more than 65,536 sparse matches evaluates its filter on the indexes once per round.

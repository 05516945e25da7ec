# Payload indexes and the filter planner

## Problem

- Every search visits every shard, and a shard may hold 31 million points. A broad filter must not
  cost time in proportion to its matches.
- Price and stock updates are the dominant write, and a replica publishes an immutable view after
  each write. An index must be updated and snapshotted in microseconds.
- Replicas build indexes at different times and recheck logged filters, so an index must never
  change a result. Fields can hold arrays, nulls and values of other types than their index.

All figures are from a 32-core machine shared with compilers and other tests (load average 17 to
70). Repeated runs differed by up to 3x, so only large ratios are meaningful.

## Index structure

| Option | Outcome |
| --- | --- |
| Immutable index per segment, appendable variant for the memtable | The first plan; not built. With 64 shards of 10 segments, a 200 µs search leaves 300 ns per segment, and a payload update needs an overlay between two row spaces. |
| Persistent map from value to bitmap | Not built. Counting a price range would visit every distinct price. |
| One copy-on-write index per field and replica: a column of 64-bit keys and a counted B+ tree of (key, row) pairs | Chosen. The column tests one row; the tree counts a range in logarithmic time and enumerates it as slices. |

A string is identified by 128 bits of its BLAKE3 hash. 64 bits are the key and the other 64 are
stored once per distinct string. If two strings share a key, the second is left unindexed.

| Field | Bytes per row | Load at 4 million rows, ns per row: one by one / sorted batches | Update after a snapshot, µs: 16,000 / 4 million rows |
| --- | --- | --- | --- |
| Keyword, 100 values | 12 | 261 / 290 | 3.0 / 8.8 |
| Float, all distinct | 22 | 1,778 / 340 | 3.4 / 11.7 |
| Keyword, all distinct | 41 | 4,583 / 2,520 | 4.8 / 18.9 |

Brand, price, stock and a flag take 54 bytes per row together (`crates/payload-index/tests/memory.rs`).
Indexes are rebuilt from stored per-row values when a replica opens. Row-by-row insertion was
dominated by cache misses, which is why [`FieldIndexBuilder`](large-replicas.md#opening) exists.

## Results that do not depend on indexes

Evaluation on indexes uses three-valued logic. A condition is unknown for a row if its field has no
index, or if the row has a value that the index cannot represent. The reference evaluation in
`liveshard-model` then decides on the payload. One string in a price field costs one payload read,
and only when that row ranks high enough to be returned.

Where Qdrant's result depends on the presence of an index, we chose one behavior: `1` matches a
stored `1.0`, `is_null` does not match `[1, null]`, and `except: [1]` matches strings.

## Lazy tests or materialized matches

The planner estimates selectivity on the first shards that together hold 8,192 rows, because shards
are hash partitions. It then either tests columns only for rows whose codes score well (lazy), or
computes one bitset of matches per shard. The vector index abandons a lazy search that costs more
than materialization, which covers filters that are correlated with the query.

Median µs per search with each plan forced: 1 million synthetic 384-dimensional points, 64 shards,
limit 10, two alternating runs.

| Filter | Lazy | Materialized |
| --- | --- | --- |
| Range, 50% | 1,483 / 1,704 | 3,053 / 3,615 |
| Range, 10% | 3,307 / 3,286 | 3,451 / 2,576 |
| Two ranges of 30% | 4,467 / 3,745 | 3,625 / 4,121 |
| Range, 3% | 4,988 / 5,824 | 4,454 / 3,595 |
| Keyword, 1% | 28,902 / 42,060 | 1,390 / 2,775 |
| Range, 0.1% | 103,492 / 91,245 | 409 / 392 |
| Keyword that follows vector clusters, 6% | 63,958 / 41,745 | 7,615 / 5,135 |

Wrong guess: we expected the crossover near 3%. It is near 10%, probably because a lazy test is a
cache miss while materialization streams postings at 1 to 2 ns per row. The assumed cost of lazy
evaluation was raised fourfold. Materialization grows with the shard and lazy evaluation does not,
so the planner compares costs instead of using a fixed selectivity.

## Conditions without an index

Verifying every payload took 0.7 to 1.4 s per million points. A search therefore ranks first and
verifies best first, and deepens the ranking by the observed match rate until it has enough
matches. It verifies everything once the next round would cost half as much as that. Candidates are
rescored before they are verified. The opposite order would save vector reads, but the matches
could then all come from the low-ranked end of the candidate set, where recall is not calibrated.

## Result

`cargo run --release -p liveshard-query --example measure_filters -- DATA_DIRECTORY`, two runs at a
load average near 70. Medians in µs; recall is over 20 queries.

| Filter | Search | Recall@10 | Count | Scroll of 100 |
| --- | --- | --- | --- | --- |
| None | 1,263 / 660 | 0.985 | 4 / 4 | 37 / 35 |
| Range, 50% | 1,815 / 1,716 | 0.980 | 1,328 / 691 | 91 / 84 |
| Range, 10% | 1,631 / 3,121 | 0.980 | 159 / 271 | 137 / 238 |
| Range, 3% | 4,263 / 6,431 | 0.990 | 104 / 192 | 379 / 617 |
| Keyword, 1% | 923 / 3,110 | 0.995 | 75 / 151 | 356 / 689 |
| Range, 0.1% | 247 / 456 | 0.990 | 34 / 57 | 105 / 224 |
| Two ranges of 30% | 3,596 / 5,079 | 0.990 | 661 / 1,940 | 187 / 234 |
| Two ranges of 10% | 4,167 / 4,100 | 1.000 | 423 / 314 | 1,009 / 729 |
| Keyword of 1% and range of 50% | 3,552 / 3,105 | 0.995 | 462 / 459 | 898 / 1,131 |
| Clustered keyword, 6% | 5,799 / 10,030 | 0.995 | 144 / 233 | 243 / 378 |
| Unindexed, 50% | 3,097 / 2,319 | 0.985 | 1,107,238 / 899,795 | 782 / 591 |
| Unindexed, 1% | 31,843 / 96,183 | 1.000 | 739,205 / 1,319,981 | 28,660 / 54,833 |

The goal of 200 µs per filtered search is not met in these runs. A count is one materialization, so
that column shows what the filter costs in a materialized plan. In profiles, most of the remaining
time was the vector index reading postings and codes.

## Open work

- Calibrate the cost constants on an idle machine, with real embeddings and with larger shards.
  They assume that payloads and vectors are cached.
- A full scan (`exact`, or a count without an index) yields between batches but uses one core.
- The estimate treats conditions as independent, and its sample is biased while only some shards
  have finished building an index. Both affect speed only.

# Sparse vectors

## Problem

The hybrid modes of the common frameworks need sparse vectors, and 712 of the 893 OpenAPI tests of Qdrant 1.18.3 stopped
at a fixture that declares them or multi-vectors. Results must be exact, `idf` must not depend on the shard count, and a receiver must build no index.

## Records

A sparse vector is a record of 32-bit words in an ordinary column: its length, its indexes and its values. `Vector`
dereferences to the words for both kinds, so logs, record files, repairs, limits and memory estimates have no second path.
The length word keeps the record of an empty vector from being empty. The cost is that the type does not stop dense code from
reading those words as components; `prepare_vector` does.

The modifier is part of the vector schema, which manifests and backups compare, so it cannot change. Tuning parameters can
change, but have no fence: two coordinators could score one query differently.

## Index

Only the last option was built.

| Option | Drawback |
| --- | --- |
| The copy-on-write tree of a field index, with values | Each posting is a tree insertion on the apply path, and again on every receiver. A removal needs a second copy of the vector |
| A posting group, as for dense vectors | Needs an appendable buffer with its own search, and delays the reuse of rows |
| One small index per range of rows | A lookup per term and range: 250 ranges per million rows |
| Immutable segments, each with its removed ordinals | A frequency must subtract the removed vectors from its list |

There is no buffer. A new row is an unindexed row, which a search scores from its record. The same path serves a lost
index file, a full disk, a lack of memory and a very selective filter. Postings hold ordinals instead of rows, so a merge
concatenates lists, a window of ordinals is dense, and a row can be reused at once.

Checkpoints save segments as a row table, like dense postings. An import compares each with its records.

## Exact scores

A score is the float32 sum of the products in index order. MaxScore adds terms in the order of their bounds, so its sums
differ in the last bits, and would make ties depend on the segments. It therefore prunes with a margin, and adds the terms of
the remaining candidates again in index order. Bounds use magnitudes, which covers negative values.

## IDF

A node that reads all shards counts and searches in one call. Any other node returns its counts, and the coordinator sends
the weighted query in a second call. Cached counts would save that call, but would not be exact.

## BM25

Hashes, stems and stop words must equal Qdrant's, or migrated vectors would not match new queries. The NLTK lists of the
`stop-words` crate were compared with Qdrant 1.21.0's for 11 languages. Ten are equal. English has 19 more
contractions, which the default tokenizer splits anyway. [Text indexes](text-indexes.md) has a later comparison with a Qdrant server.

## Search cost

`sparse-index/examples/measure_search.rs` searches 1 million synthetic passages of about 50 terms. The figures are µs of CPU time per
search, as the range of three runs on an overloaded machine.

| Variant | 2 terms, 73,000 postings | 6 terms, 209,000 | 30 terms, 1,027,000 |
| --- | --- | --- | --- |
| First version, optional share 0.7 | 574 to 675 | 979 to 1,324 | 3,501 to 4,045 |
| With a linear search for the end of a window, and a vectorized scan for candidates | 184 to 263 | 452 to 634 | 2,233 to 2,639 |
| The same, with the share 1, as in textbook MaxScore | 226 to 294 | 807 to 885 | 3,588 to 4,139 |
| The same, without any skipping | 239 to 291 | 524 to 563 | 2,099 to 2,692 |
| **The same, with the share 0.4** | 213 to 228 | 429 to 485 | 1,615 to 1,972 |

The guess that skipping dominates was wrong. Adding a posting costs about 2 ns, so lookups pay only for few candidates, and
skipping gains about a fifth. The generator's values vary little between blocks, which is unfavorable for block maxima. The first
version spent 22% of its search time on the cache misses of one binary search. The two changes of the second row were not timed separately.

Building costs 3 µs per vector, merging 1.5 µs and loading 0.3 µs. A file has 395 bytes per vector.

## Short passages

The figures above are for long lists. On 1 million real passages of 12 words, most windows have a few postings, and the cost was per window and per segment:
clearing and scanning 4,096 scores, two allocations, and a binary search per term. These changes were made together, and not timed separately:

- A window of at most 1,024 postings computes no bounds. Its lists are added, and read again to collect and reset the sums. Windows have 8,192 scores.
- The scores stay cleared between searches, in one buffer per thread.
- A directory on the high bits of an index replaces the binary search, and the lookups of a query's terms are prefetched together. It is derived on loading, so files are unchanged.
- The counts for `idf` no longer copy the removed ordinals of each segment unless they need them.

| ms of server CPU, three runs on the same files | 1 shard | Filtered | 64 shards | Filtered |
| --- | --- | --- | --- | --- |
| Before | 0.53 to 0.59 | 0.83 to 0.92 | 1.93 to 2.12 | 2.25 to 2.90 |
| After | 0.25 to 0.30 | 0.41 to 0.50 | 0.52 to 0.62 | 0.80 to 0.90 |

The loop over postings is now a quarter of the time, and reading the ids of hits, which break ties, 7%. Long lists were not timed again.

[The manual](../../docs/sparse-vectors.md#cost) has the comparison with Qdrant. The machine's load was about 90 on 32 CPUs, and equal runs differed by up to 2.5 times.
In each round, liveshard's figure is the last of three consecutive runs, and Qdrant's is its first. With one shard, the dense half is nearly all of a hybrid query's cost.
Qdrant was built with the registry's `raft` and `tonic`, which needed two edits outside its search code. Its scores were 0.01% lower in a sampled query, so the tool reports them as
inexact. The probable cause is that its `idf` omits the 485 empty vectors.

## Other suites

Of the 35 tests that `-k sparse` selects in the Python client's congruence files for sparse search, IDF, updates,
recommendations and queries, 28 pass. Three need `mmr`, example scoring or `relevance_feedback`. Four expect an invalid write to apply in part.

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
contractions, which the default tokenizer splits anyway. No Qdrant server was available to compare vectors.

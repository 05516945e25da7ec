# `idf` counted empty vectors

**Found by** an independent, model-run test of clients.

**How it showed.** With 30 empty vectors among 40, the two best hits had another order than in Qdrant 1.18.3. A BM25 document of only stop words is empty.

**Cause.** `N` was the number of rows of the column. Qdrant does not index an empty vector.

**Fix.** Each segment lists its empty vectors when it is built or loaded, and each part counts the live ones. No file changes. They are subtracted
from cluster version 5, because a score would otherwise depend on the release of the replica that answers.

**Tests.** `test_idf_counts_no_empty_vector`, which fails with release 0.4.0, and the index's comparison with its reference.
`test_bm25_documents_are_ranked` and the reference of the fault tests in `snapshots/sparse_vectors.rs` expected the former `N`.

**Cost.** One more pass over the postings of a new segment, and 4 bytes per empty vector. The time was not measured.

**A related difference stays.** Qdrant omitted the hits with a score of 0 in an unfiltered search of four points, and returned them under a `has_id`
filter of all four. A filter must not add hits, so liveshard always returns them.

# BM25 queries missed migrated documents

**Found by** an independent, model-run test of queries, and a comparison of the folding tables.

**How it showed.** After `migrate`, queries for `m²`, `qəhvə` and `يوان` found their documents only in Qdrant.

**Cause.** `deunicode` differs from the table of Lucene in 370 letters and digits. Qdrant detects some Arabic texts as Persian, and then replaces two
letters.

**Fix.** See [analyzer versions](../../decisions/analyzer-versions.md).

**Test.** `query_has_the_tokens_of_each_release_and_of_qdrant` and `only_a_new_index_has_the_second_analyzer`.

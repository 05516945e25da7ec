# Stop words with a diacritic were kept

**Found by** an independent, model-run test of text search.

**How it showed.** With German stop words and `ascii_folding` or `multilingual`, `für Schuhe` matched no shoes, and BM25 ranked `Futter für Katzen`
first.

**Cause.** A token was normalized before its lookup in lists that were not.

**Fix.** The [second analyzer](../../decisions/analyzer-versions.md) normalizes the lists and the custom words. BM25 queries drop these words at any
cluster version. An existing index needs to be created again.

**Test.** `only_a_new_index_has_the_second_analyzer` and `stop_word_with_a_diacritic_is_dropped`.

**Cost.** A word that equals a normalized stop word is dropped too, such as `Uber` under German folding, which 0.4.0 found. The lookup
cannot precede the folding, because users type `fur` for `für`.

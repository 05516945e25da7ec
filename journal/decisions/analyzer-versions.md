# Analyzer versions

## Problem

Release 0.4.0 froze tokens that differ from Qdrant's (370 folded letters and digits, Catalan `d`, the Arabic script) and that keep stop words
with diacritics. Three things store tokens: text indexes, which can be rebuilt; logged filters, which each replica evaluates itself; and
`qdrant/bm25` vectors, whose text is gone. Nothing but the lock file held the libraries and the Unicode version either.

## Indexes and filters

`TextAnalysis` has a `version`. A filter copies its index's parameters, so it has that version too. At cluster version 5 a new index gets
version 2, but only if that changes a token, so other indexes keep the bytes that 0.4.0 reads. A restore treats both versions as the
same index, and the target keeps its own. Otherwise a snapshot of 0.4.0 would be refused by a collection that declares equal options.

Version 2 folds with the crate `asciifolding`, a port of Lucene's table, and normalizes stop words as it does tokens. A stop word that
`multilingual` splits into several tokens stays as it is, since each part would become a stop word.

## BM25 vectors

| Option | Outcome |
| --- | --- |
| A version in the parameters of each vector name | The first plan, and not built. The request's parser embeds the text before it knows the collection. Each restore, and each `migrate` between clusters, would have to carry the version, which needs a new field in the API. A collection that 0.4.0 migrated from Qdrant has both kinds of tokens under one name, and would stay wrong |
| Documents with the tokens of both versions | Their words would score twice |
| **Documents have the latest tokens, and queries those of all** | Nothing is stored. Old, migrated and new documents are all found. Only a word whose tokens differ adds an index to the query |

The cost: such a word has one `idf` per spelling in a collection that mixes them, and a document that has both spellings scores both.
Below cluster version 5, documents keep the old tokens, because a coordinator of 0.4.0 would not find the new ones.

Qdrant detects the language of each text. The Arabic script then has three outcomes: Arabic, Persian (other letters for yeh and kaf) and any
other language (the article is not split off). A short query is often detected unlike its document. Detecting too would have copied that
fault, so documents are always Arabic, and a query has all three forms.

## Two builds

The tokens depend on `char::is_alphanumeric` and `to_lowercase`, also inside `charabia`. Tables from a pinned crate would not reach that
library, and `rust-toolchain.toml` has no effect on an installed package's build. So the build fails unless `char::UNICODE_VERSION` is 17, all
crates that affect tokens have exact versions, and `tokens_of_all_characters_and_stop_words_are_frozen` hashes the tokens of every code
point, list and stemmer.

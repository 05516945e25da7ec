# Tokens depended on the build

**Found by** a model-run comparison with outside sources; it has not shown.

**How it showed.** Two builds with other Unicode tables could have applied one logged deletion to different points.

**Cause.** Only the lock file held `unicode-normalization`, `jieba-rs` and `stop-words`, and nothing the Unicode version of the toolchain. The guard
had two sentences.

**Fix.** Exact versions and a compile-time assertion; see [analyzer versions](../../decisions/analyzer-versions.md). A toolchain with a later Unicode
version cannot build this release.

**Test.** `tokens_of_all_characters_and_stop_words_are_frozen`.

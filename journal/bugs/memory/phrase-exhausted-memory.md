# A phrase on a large text ended all replicas, and again at every start

**Found by** an independent, model-run test of memory limits.

**Symptom.** Three nodes of 672 MiB held one text of 15 million one-letter words. An upsert with the `update_filter`
`match.phrase: "a b"` ended all three, and so did each replay of that entry. A `count` with the phrase ended the node that served it.

**Cause.** The match listed all tokens of the text as strings, at over 30 bytes per word, and then joined them twice. The reservation for
parsing covers only 2 bytes per byte of text.

**Fix.** The tokens pass through a window of twice the phrase's length, or 1 KiB if that is more. Consecutive windows overlap by the
phrase's length, so the search stays linear. The prefix phrases of cluster versions 1 and 2 keep a queue of as many tokens as the phrase
has. A query's token set no longer buffers repeated words either. No result changes, which matters because replicas of different releases
evaluate the same logged filter.

**Cost.** Each byte is searched at most twice. The search now ends at the first match.

**Tests.** In `crates/model/tests/phrases.rs`, `phrase_memory_does_not_grow_with_the_text` measured 9.7 MB for a text of 600 kB before the
fix, and allows 16 KiB. `phrase_matches_at_every_offset` and `phrase_agrees_with_a_comparison_of_word_lists` pass before and after it.

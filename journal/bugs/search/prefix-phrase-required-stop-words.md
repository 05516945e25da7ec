# A phrase under the prefix tokenizer required its stop words

**Found by** an independent, model-run test of queries.

**How it showed.** With `prefix` and English stop words, the phrase `Lord of the Rings` missed that title. A deletion with the phrase in `must_not`
removed it.

**Cause.** A phrase first requires all tokens of `tokenize_query`, which keeps stop words under this tokenizer. Documents drop them.

**Fix.** The coordinator removes the stop words from the phrase when it binds the filter. The report proposed a new `TextMode`, which would work only
at cluster version 5 and leave the loss in place during an upgrade. The rewritten phrase has the right result on replicas of 0.4.0 too, and logged
filters keep theirs. A coordinator of 0.4.0 still has the bug.

**A bug of that fix,** found by another independent test: without its last stop word, `sold out` became `sold`, whose last word may be incomplete. A deletion by it
removed `Toy soldier`. Such a phrase now also has to match under the `word` tokenizer, as a second condition that every release evaluates alike. The first
condition stays, because only it can use the index. The fix's test had no phrase that ended with a stop word.

**Test.** `phrase_with_a_stop_word_matches_itself_under_the_prefix_tokenizer`.

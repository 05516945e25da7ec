# Custom stop words made a small request end a node

**Found by** an independent, model-run test of queries.

**How it showed.** With 4,000 custom stop words, a count of 8,000 text conditions, or a batch of 7,400 conditional upserts, ended nodes of 2 GiB.

**Cause.** Each condition encodes the 16 kB of words, and each was decoded into a set of 250 kB outside the memory account.

**Fix.** Equal encodings decode to one shared value. A filter may carry 16 MiB of stop words, because a coordinator encodes it once per peer. A batch
has no such limit: its encoded size is charged. Encoding each analysis once per message would need a new format for every message and entry that has
a filter, and was not built.

**Test.** `conditions_share_their_stop_words_and_have_a_limit`.

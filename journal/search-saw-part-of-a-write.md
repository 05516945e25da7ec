# A search saw a part of an atomic write

**Found by** an independent, model-run test of the core.

**Symptom.** One `set_payload` by ids changed all points of a shard. A concurrent search returned 8 hits from before it and 2 from
after it, also with `exact`. No fault was needed.

**Cause.** Four paths join several reads of one shard: the repetition of a search without reduced limits, the lookup of records for a
page above 100 hits, the depths of a page that are coalesced separately on eight or more nodes, and the depths of a query by examples.
The test showed the first two, and reading found the others. The joins came with [stable pages](one-ranking-for-all-pages.md). The history
checker tests each key alone, so it could not see this.

**Fix.** The coordinator keeps the result of the last or deepest search. If that lacks a joined hit or has another version of it, one
retrieval reads the versions of all hits. If they are unchanged, all were current at that instant. Otherwise the collection has changed, pages
need not be stable, and the kept result is returned. No search is repeated, so writes cannot starve it. An exact search drops its first result.

**Rejected.** The report proposed to compare the applied indexes of the reads. That changes the peer protocol, and any write to the shard
would cause a repetition.

**Wrong guess.** Versions alone seemed enough. But a shallow search before an insertion of 30 points and a deep one after it gave 20 hits, all
current. Without a `score_threshold`, a page must therefore be as long as the kept result. With one, a short page cannot be told from an
approximate search's miss, and is returned.

**Tests.** The five of `atomic_searches.rs` failed before the fix.

**Cost.** One more round trip for a joined result that the deepest search does not confirm. A search with a `limit` up to 10 needs it only
after a repetition, which at most 0.4% have.

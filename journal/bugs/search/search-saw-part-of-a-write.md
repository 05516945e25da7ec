# A search saw a part of an atomic write

**Found by** an independent, model-run test of the core.

**Symptom.** One `set_payload` by ids changed all points of a shard. A concurrent search returned 8 hits from before it and 2 from
after it, also with `exact`. No fault was needed.

**Cause.** Four paths join several reads of one shard: the repetition of a search without reduced limits, the lookup of records for a
page above 100 hits, the depths of a page that are coalesced separately on eight or more nodes, and the depths of a query by examples.
The test showed the first three, and reading found the last. The joins came with [stable pages](../../decisions/one-ranking-for-all-pages.md). The history
checker tests each key alone, so it could not see this.

**Fix.** The coordinator keeps the result of the last or deepest search. If the joined result differs from it, all searches run once more,
for ids and versions only. If both rounds agree, each result held at an instant between them. Otherwise the collection has changed, pages
need not be stable, and the kept result is returned. There is no third round, so writes cannot starve a search. An exact search drops its first result.

**Failed attempt.** The first fix only retrieved the versions of the returned hits, and compared the page's length. An independent check showed
that this proves each hit current, but not that no better point came or went: a page had 2 of 30 inserted points and then 8 worse ones, or lost
its `offset`. The first test of insertions had no other points.

**Rejected.** Comparing the applied indexes of the reads changes the peer protocol, and any write to a shard would then shift the pages.

**Tests.** The nine of `atomic_searches.rs`. Those of insertions also fail with the first fix.

**Cost.** Such a query takes twice its searches. With a `limit` up to 10, only the at most 0.4% that have a repetition can need that.
A repetition is now [verified in its own read](joined-search-round-trips.md), because nested verifications took up to eight round trips.

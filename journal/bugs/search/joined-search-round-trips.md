# A rare search took eight round trips

**Found by** a sweep of the random simulation at `32da209`.

**Symptom.** Seven seeds failed the G3 check, which compares the slowest read during a transfer with the slowest before it.
A trace of each showed one search with several sequential reads of 19 to 32 ms. None waited for a transfer.

| Seed | Baseline, ms | Reads before the fix | Their sum, ms | The two reads after the fix, ms |
| --- | --- | --- | --- | --- |
| 851 | 45 | 8 | 220 | 50 |
| 3851 | 44 | 5 | 130 | 58 |
| 8311 | 32 | 8 | 233 | 60 |
| 9260 | 32 | 4 | 110 | 50 |
| 10265 | 52 | 5 | 118 | 43 |
| 12843 | 32 | 4 | 111 | 50 |
| 16706 | 32 | 5 | 135 | 58 |

**Cause.** The fix for [searches that saw a part of a write](search-saw-part-of-a-write.md) nested its verifications. A truncated
search took one read without reduced limits and two to verify it. A page of several depths then repeated all four.

**Fix.** One peer request, `node.repeated_search`, runs two things on the same views: all searches of the page again, for ids and versions
only, and the truncated ones without reduced limits. If the former equal the first read, the joined page is what the second read alone would
give. Otherwise the collection has changed, and the deepest search alone gives the page. Either way the page needs no further verification.

**Rejected.** Two concurrent requests of the existing kind need no protocol change, but a write can apply between their views. Reading the records of
both searches in the second read needs no comparison, but doubles what counts toward the size limit.

**Test.** `page_with_a_repetition_takes_at_most_two_reads` in `atomic_searches.rs` updates the shard during each read. Its first version counted
five reads after the fix, because a read starts again while another shard of a new collection is not ready. The G3 check is unchanged.

**Cost.** The request needs cluster version 3. Below it, a page with a truncated search comes from its deepest search alone, so pages can shift
during an upgrade.

**Limits.** Joins of separate reads still verify by a repetition. A page takes up to four sequential reads on eight or more nodes, and up to five with a lookup of
records. A query by examples takes up to two for each depth and one lookup. The queries of a batch run their repetitions one after another.
Two reads that are both as slow as the baseline's slowest would still fail the G3 check.

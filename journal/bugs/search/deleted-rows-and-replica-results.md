# Deleted rows made replicas return different hits

The measurements of [stable-pages.md](../../decisions/stable-pages.md) found this and left it open. A replica whose postings still held
12.5% deleted rows disagreed with a merged one on the top 100 of 1% of the queries. Pages from both could repeat or omit a point.

**Cause.** Above a selectivity of 0.4, the scanner queued all entries of a list, and tested rows only on admission. Deleted
entries thus counted toward its batches and the median probe, which decide when a search stops. The match count of a
filter could include them too.

**Fix.** Rows are tested before they are queued whenever the postings may hold an excluded row. The queue then has the
same entries on every replica. Doing so only on replicas with deleted rows would not suffice: under a filter, the others
would queue the rows that do not match.

**Cost.** One row test per entry and one copy of the live row set per search, for shards with deleted rows and for
materialized filters above that selectivity. Among 200,000 96-d vectors of which 1% were deleted, a search for 10 took 400 to
430 µs of CPU time before and 410 to 500 µs after, in three alternating runs on an overloaded machine.

**Test.** `results_do_not_depend_on_rows_segments_or_deleted_rows` in `crates/index/tests/index/replicas.rs`. It had allowed
three differing queries, and now allows none, also with half of the rows deleted. Three real nodes showed no difference
before or after the fix, probably because they had merged at the same times.

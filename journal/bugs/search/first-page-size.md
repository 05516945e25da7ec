# A result of 84 MB counted as 512 MiB

**Found by** an independent, model-run check of [one-ranking-for-all-pages.md](../../decisions/one-ranking-for-all-pages.md).

**Symptom.** 3,000 points of 28 kB with a `limit` of 1,000,000 got 422, although 0.2.0 returned them.

**Cause.** Each search of a page read the records of all its hits.

**Fix.** Above 100 hits per request, only the last search reads records. A hit that it misses is read by an exact search with the
same filter, so a changed point is never returned against the filter. If that point is gone, the next hit of the last search fills the page.

**Cost.** A second round trip when the last search misses a hit.

**Test.** `large_page_reads_each_record_once`.

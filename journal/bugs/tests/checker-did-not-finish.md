# The linearizability check did not finish

**Found by** seed 18728 of the random simulation at `1775145`, and seeds 11717 and 14780 at `fecaa86`. Those two pass with only this fix.

**How it showed.** The check of one key had not ended after 7 minutes. A full search that does not end could hide a violation.

**Cause.** The history has no violation that reading it shows. A stall held 22 upserts that no read returned, beside reads that found
the key absent, and the search tried every subset before each read. The order of the log indexes did not help: a request for several
shards returns the highest index, which may be that of another shard.

**Fix.** A second attempt orders those upserts by their call times. It is only a hint, and the full search still decides.

**Test.** `many_concurrent_upserts_need_no_log_indexes`.

**Cost.** One more restricted search for a key without a usable order of log indexes.

# A source in strict mode could not be migrated

**Found by** an independent, model-run test of the operator's tools. Under `search_allow_exact: false`, every pass
blamed inactive replicas and failed. The same test saw a `read_rate_limit` fail a pass.

**Cause.** Every count was exact, and status 429 was retried for 4 s, although Qdrant's limits are per minute.

**Fix.** Such a source is counted by scrolling its ids. Status 429 is retried for 10 minutes, unless the batch exceeds
the whole limit; that error names `--batch-size`. Ids under several shard keys still need exact counts.

**Tests.** `source_that_forbids_exact_counts_is_copied_and_verified` and `copy_outlasts_the_rate_limit_of_the_source`.

**Cost.** At least two more scrolls of all ids per pass, for such a source only.

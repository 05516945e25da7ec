# A manifest above 256 MiB was refused

**Found by** a calculation: 25 million points with six vector names can reach that size, after which no backup or snapshot of the collection succeeds.

**Cause.** The limit protected the memory from a forged index, because a manifest is read whole.

**Fix.** A reader borrows the memory for a larger manifest, as an upload already did, and gets status 429 without it. The limit is now 4 GiB.

**Limits.** No shard of that size was backed up. The coordinator keeps the decoded manifests of all shards, uncharged. Crashes still [repeat work](../../decisions/large-backups.md#what-remains).

**Test.** `large_manifest_is_limited_only_by_the_memory`.

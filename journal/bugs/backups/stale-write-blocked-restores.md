# A refused write blocked restores to a time

**Found by** an independent, model-run test of the validation of archived entries, which caused it.

**How it showed.** After a vector name was replaced beside upserts, every restore from the preceding backup to a later time got 500.

**Cause.** The log has the write although its shard answered `StaleMap`. The replay validated it against the new column before that check.

**Fix.** A write that the state machine will refuse is not validated.

**Test.** `write_that_its_shard_has_refused_as_stale_blocks_no_restore`.

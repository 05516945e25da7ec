# `migrate` ignored `--shards` for an existing target

**Found by** an independent, model-run test of the operator's tools. A copy that was interrupted and repeated with
`--shards 12` succeeded with one shard.

**Cause.** `--shards` and `--replication-factor` were used only in the request that creates the target.

**Fix.** Every kind of pass fails if either flag differs from an existing target.

**Test.** `flag_that_contradicts_the_existing_target_is_refused`. The fix has no cost.

# A repeated `replication_factor` aborts a `drop_replica`

**Found by** an independent, model-run test of [the abort of obsolete drops](drop-delayed-rebuild.md). The bug is open.

**How it shows.** Two identical updates of `replication_factor` abort an operator's running drop. The shard has the requested number of
replicas, but one stays on the node that it was to leave.

**Cause.** The first update gives the drop the cause of an automatic one, so that it sets no replica count. The second aborts automatic drops.

**No fix was built.** Aborting only if the factor rises would change the effect of a logged command, so it needs a new command.

**Test.** `a_repeated_replication_factor_aborts_no_requested_drop`, an expected failure.

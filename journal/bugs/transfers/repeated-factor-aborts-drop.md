# A repeated `replication_factor` aborts a `drop_replica`

**Found by** an independent, model-run test of [the abort of obsolete drops](drop-delayed-rebuild.md).

**How it shows.** Two identical updates of `replication_factor` abort an operator's running drop. The shard has the requested number of
replicas, but one stays on the node that it was to leave.

**Cause.** The first update gives the drop the cause of an automatic one, so that it sets no replica count. The second aborts automatic drops.

**Fix.** An update aborts a drop only if it raises the replica count of that shard. This changes the effect of a logged command, so it applies
only to a map of cluster version 4, which no earlier log has. A second update that does raise the factor still aborts the operator's drop.

**Test.** `a_repeated_replication_factor_aborts_no_requested_drop` fails without the fix.

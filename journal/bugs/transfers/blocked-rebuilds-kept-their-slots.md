# Rebuilds that could not finish blocked those that could

**Found by** an independent, model-run test of transfers, on real processes.

**How it showed.** Four shards lost their majority during their rebuilds. A fifth, with a majority and the same target,
waited for 15 minutes, and no command said why.

**Cause.** Every running transfer occupied a slot, and every running rebuild suspended the moves of its nodes.

**Fix.** A transfer whose shard has been unavailable for 5 s occupies no slot. The controller also records it in the
map, so that it suspends no move, and `transfers` shows it as `blocked`.

**Rejected.** An immediate abort would delete the target's files just when the shard has the fewest copies.

**Test.** `rebuilds_without_a_majority_block_no_rebuild_and_no_move`, which fails without the fix.

**Cost.** The command `SetBlockedTransfers` and a map field in cluster version 3. Below it, only the slots are freed.
When the shard returns, a node can have more than `max_transfers_per_node` transfers.

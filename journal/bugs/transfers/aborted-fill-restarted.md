# An aborted fill started again

**Found by** an independent, model-run test of transfers, on real processes.

**How it showed.** `abort_transfer` of a move to a new node returned 200, and the same move restarted within 4 s.

**Cause.** Only `CancelTransfers` ended the node's fill. `abort_transfer` submitted the abort that failed transfers use.

**Fix.** It submits `CancelUndecidedTransfer`. `CancelTransfers` itself would succeed for a transfer that has just completed.

**Test.** `aborted_fill_does_not_start_again`, which fails without the fix.

**Cost.** A new command. Below cluster version 3, only `transfers cancel` ends a fill.

# A restore reverted a completed move

Found by an independent, model-run test of the operator's tools, at 77f82b0.

**Symptom and cause.** A restore fixes its nodes when it begins. A `move_shard` meanwhile moved the empty group and reported
success, and the end of the restore put the replica back.

**Fix.** From cluster version 3, an operator's transfer and a restore of the same shard refuse each other. Keeping the request
queued until the restore ends would be kinder, but a drop waits for its own end.

**Test.** `restore_and_operator_transfer_exclude_each_other`. `shard_that_is_recreated_during_its_restore_is_sealed_again` used
such a move as its setup, and now queues the same move as a rebalance.

**Cost.** Those requests get 400.

# A drain ignored a running restore, and its removal aborted it

**Found by** independent, model-run tests of backups and of transfers.

**Symptom.** `drain --remove` moved only the empty replicas, reported empty nodes, and removed them without `force`.
The restore then lost its majority.

**Cause.** A restore's founders are not members of their shards until it completes, and only members were counted.

**Fix.** A node's replica count includes those founders, so a drain waits for the restore and then moves the restored
replicas. An unforced removal of their node is refused: by the coordinator, and from cluster version 3 also when it applies.

**Test.** `drained_node_is_not_removed_while_a_restore_needs_it`, which failed before the fix.

**Cost.** The drain lasts at least as long as the restore.

# A node that returned from a partition aborted backups and restores

**Found by** an independent, model-run test of backups. Both ran through the isolation of a node without replicas, and failed when it ended.

**Cause.** The isolated node saw all peers as silent, and kept submitting `DeleteSnapshot` or `AbortRestore`. A submission
waits 400 ms for the node majority, so the last one could commit.

**Fix.** Silence ends an operation only on a node that has had the node majority for 60 s, without a pause of its process.
An installing replica does not count the outage of its source while it lacks that majority.

**Test.** `returning_node_aborts_no_backup_and_no_restore`. Its first version passed without the fix, so it now
also varies the duration of the partition, and counts the decisions of the isolated node.

**Cost.** After a loss of the majority, such an abort takes up to 60 s longer.

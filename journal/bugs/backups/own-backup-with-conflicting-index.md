# A collection's own backup skipped the check of its indexes

**Found by** an independent, model-run test of restores.

**Symptom.** After `recover shard`, a restore of the whole collection from its own backup succeeded although a `uuid`
index had been replaced by a `keyword` index. The manual promises 400.

**Cause.** The request exempted every snapshot of the target itself from the check. The completion exempted only shard
restores, and added the other indexes of a collection restore unchecked.

**Fix.** Both use `select_restored_indexes`. A shard restore of the collection's own snapshot still succeeds, on purpose:
the other shards use the current index, and the restored points then match what they would have matched had the shard never
been lost. A refusal would force the operator to undo an acknowledged index change in a live collection.

**Test.** `own_backup_conflicts_with_a_later_index_unless_one_shard_is_restored`, which failed before the fix. It also
checks the matches after the shard restore.

**Cost.** That request gets 400 with the remedy.

# A shard upload replaced an index that was created while it ran

**Found by** an independent, model-run test of the fixes for indexes and restores. It was a regression of [restoring indexes](restored-payload-indexes.md).

**Symptom.** Both requests got 200, and a later delete used the snapshot's tokenizer.

**Cause.** The list of missing indexes was computed before the upload, and committed unconditionally after it.

**Fix.** The checks are repeated before each addition and after the last. From cluster version 3, `AddPayloadIndex` keeps
an index that exists when it applies, and the next check then refuses the restore.

**Test.** `shard_restore_keeps_an_index_that_was_created_during_its_upload`, which failed before the fix.

**Cost.** One more command. Below cluster version 3, a race remains between the check and the commit.

The additions have since become [part of the completion](restore-config-atomicity.md).

`CompleteRestoreWithConfig` later took over these additions, and `AddPayloadIndex` was removed before its release.

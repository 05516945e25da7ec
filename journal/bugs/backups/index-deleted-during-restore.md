# The end of a restore undid the deletion of a payload index

**Found by** an independent, model-run test of the fixes for indexes and restores.

**Symptom.** An index was deleted with status 200 during a collection restore. It returned with the restore's end, and a
delete by filter then removed too many points.

**Cause.** `CompleteRestore` adds every index of the snapshot that the target lacks at that time.

**Fix.** The deletion of such an index gets 503 while the restore runs, like a write. If the restore begins during the deletion, it gets 504.

**Test.** `index_that_a_running_restore_would_add_again_cannot_be_deleted`, which failed before the fix.

**Cost.** That deletion must wait for the restore. The first analysis had accepted this case, by ordering the deletion before the restore.

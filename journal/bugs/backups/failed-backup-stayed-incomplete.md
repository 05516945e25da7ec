# A backup that failed while it stored its plan was never deleted

**Found by** an independent, model-run test of backups. An outage began after the store had applied the write of the plan.

**Cause.** Only errors of the uploads led to the deletion.

**Fix.** An error of `begin_backup` takes the same path, which is retried until the store returns.

**Test.** `backup_is_deleted_after_a_failed_write_of_its_plan`, which failed before the fix.

**Cost.** The response waits for the first attempt of that deletion.

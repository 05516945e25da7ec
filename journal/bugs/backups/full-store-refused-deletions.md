# No backup could be deleted from a full directory store

**Found by** an independent, model-run test of backups. Each deletion got `No space left on device`.

**Cause.** A deletion first writes its tombstone, and the first tombstone needs a new directory.

**Fix.** Each backup creates that directory and a reserve file, which a tombstone removes if it does not fit. A deletion also
removes the temporary files of interrupted uploads, which listings had omitted.

**Tests.** `plan_reserves_the_space_for_a_tombstone` and `deletion_removes_the_interrupted_uploads_of_its_backup`. The script
`full_store_refuses_deletion` fills a real file system.

**Cost.** 1 MiB per store. A store that filled before the first backup of this release has no reserve.

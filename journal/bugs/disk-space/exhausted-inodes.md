# Without free inodes, deletions were refused

**Found by** an independent, model-run test of storage.

**How it showed.** Another program used all inodes of a file system with 550 MiB free. Upserts and point deletions got 429, and the
deletion of a collection got 503.

**Cause.** `ENOSPC` for the next WAL file refused all entries, although the active file could grow. The space level ignored inodes.

**Fix.** The WAL refuses entries only if bytes are short too. 128 free inodes have the role of the reserve. `trash/` is created
in advance. A count of zero is confirmed by creating a file, in case a file system allocates inodes on demand and reports none.

**Tests.** `log_accepts_entries_while_no_file_can_be_created`, and the script `storage/exhausted_inodes` for the level.

**Cost.** Upserts get 507 below 128 free inodes.

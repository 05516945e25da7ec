# A deletion removed the files of another backup

**Found by** an independent, model-run test of backups. One `statx` of a plan failed with EIO while the
parent backup was deleted. The deletion returned 200 and removed every shared file, and the other backup
stayed `complete`.

**Cause.** `LocalFileSystem::list` of `object_store` omits an entry after any error of `stat`, and the
deletion took its listing of `plans/` as complete. It also ignored a listed plan that it then did not find.

**Fix.** `DirectoryStore` lists a directory itself, and fails on every error but a vanished entry. In any
store, a deletion reads the plan of each name under `plans/` or `completed/`, and removes nothing if one is missing.
Names under `files/` are no such evidence, because the files of deleted parents remain there.

**Tests.** `deletion_keeps_the_files_of_a_backup_whose_plan_it_cannot_see` and
`directory_listing_fails_if_the_metadata_of_an_entry_is_unreadable`.

**Cost.** A backup that has lost its plan blocks the removal of files until it is deleted too. The error names it.

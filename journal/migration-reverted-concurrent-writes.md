# `migrate` reverted a write between its read and its write

**Found by** the fix in `migration-reverted-foreign-writes.md`, which listed it as a limit.

**How it showed.** A client created a point after a pass had found it missing. The pass replaced it, and succeeded.

**Cause.** The check of a range and its upsert are two requests, and the upsert was unconditional.

**Fix.** Missing points are written with `update_mode: insert_only`, and changed ones with `update_only`. Shards evaluate that atomically,
also in release 0.1.0. A first copy thus never replaces a point, and neither does a repeated or delayed request of it. After a skipped
write the target's digest differs, so the next pass refuses. `--overwrite` still upserts.

**Test.** `copy_keeps_a_point_that_is_written_between_its_read_and_its_write` fails without the fix.

**Cost.** A range with missing and changed points takes two upserts.

## Not fixed

| Case | Why |
| --- | --- |
| `--update` replaces or deletes an existing point that a client has just changed. | It needs a compare-and-swap. `update_filter` can test neither a vector, nor a point's version, nor the absence of other payload keys. A second read only moves the interval. |
| A client deletes a point that is not copied yet, or exactly reverts a batch of an interrupted pass. | The target and the state file are the same as without that write. |

The first needs a new log command, such as a condition on the point's version or a write lock on the collection; none was built. The
second needs that lock. `tests/known_issues/compaction/migration_update_reverts_write.py` shows the first.

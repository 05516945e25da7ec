# `migrate` reverted a write between its read and its write

**Found by** the fix in [migration-reverted-foreign-writes.md](migration-reverted-foreign-writes.md), which listed it as a limit.

**How it showed.** A client created a point after a pass had found it missing. The pass replaced it, and succeeded.

**Cause.** The check of a range and its upsert are two requests, and the upsert was unconditional.

**Fix.** Missing points are written with `update_mode: insert_only`, and changed ones with `update_only`. Shards evaluate that atomically,
also in release 0.1.0. A first copy thus never replaces a point, and neither does a repeated or delayed request of it. After a skipped
write the target's digest differs, so the next pass refuses. `--overwrite` still upserts.

**Test.** `copy_keeps_a_point_that_is_written_between_its_read_and_its_write` fails without the fix.

**Cost.** A range with missing and changed points takes two upserts.

## Changes of an existing point

`tests/known_issues/compaction/migration_update_reverts_write.py` showed that `--update` still replaced a point whose payload a client
had just changed, and exited with 0. It deleted such a point too.

**Attempt.** A compare-and-swap from `update_filter`. Each replacement and deletion now requires the payload values that the pass has
read: the first 30 scalars of a point, to depth 8, without strings above 64 KiB and keys other than up to 64 letters, digits, `_` and `-`.
More conditions could exceed the scan limit of `update_filter`. A response does not show a skipped write, so the pass reads those points
again, and fails unless they equal the source.

**Result.** It keeps the write that the script showed, and every other that changes or removes one of those values.
`update_keeps_a_payload_value_that_changes_between_its_read_and_its_write` fails without it.
`update_replaces_and_deletes_unchanged_points_with_any_payload` checks that a point matches its own precondition, under each index type.
As a complete fix it failed: the script now also changes only a vector, which is still reverted.

**Cost.** One request for every 100 changed or deleted points instead of every 1,000, and one more read of them. On a busy
machine, a pass with 3,000 changed and 2,000 deleted points of 40 values took 9 and 21 s in a debug build, against 0.6 and 3.3 s in
an optimized build without the fix. `--overwrite` sends no preconditions.

## Not fixed

| Case | The two states that cannot be told apart |
| --- | --- |
| A client changes only a vector, or only adds a payload key. | The point as it was read, and the changed one. A filter sees the id, the names of the vectors and the values at the keys that it names, so each filter that the pass can build has one result for both. A second read only moves the interval. |
| A client deletes a point that is not copied yet, or exactly reverts a batch of an interrupted pass. | The target and the state file are the same as without that write. |

Neither has a fix within Qdrant's API. The first needs a new request and log command with a condition on the point's version, which would
also cover the values beyond the limits above. The second needs a write lock on the collection. The lock was built later, and replaced the preconditions: see [migration-lock.md](../../decisions/migration-lock.md).

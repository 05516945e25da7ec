# A corrupt record kept intact files from being compacted

**Found by** an independent, model-run test of the fix in [corrupt-record-blocks-checkpoints.md](corrupt-record-blocks-checkpoints.md).

**How it showed.** With one corrupt live record in an only replica, 3 MiB of live points filled a disk of 512 MiB, and all
collections refused writes.

**Cause.** A collected extent merges with each neighbor that fits. With few survivors, every later extent joined the one with the
corrupt record, and compaction skipped a whole plan for one suspect input.

**Fix.** Such a plan is split at its suspects, and each run of intact files is compacted on its own. The layout is unchanged, so the
files equal those of other replicas again after the repair.

**Test.** `intact_files_in_the_extent_of_a_corrupt_record_are_compacted` fails without the fix.

**Cost and limits.** The suspect file keeps its dead records. An index build, a move and a backup need the corrupt record itself, and
still wait until its point is deleted or upserted. A placeholder would let them finish, but would then be served as the point's content.

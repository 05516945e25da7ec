# Deleting all points freed almost nothing

**Found by** an independent, model-run test of storage.

**Symptom.** With 64 shards, 371 of 390 MiB remained after all points were deleted.

**Cause.** Only complete extents were collected, and only further writes complete a tail.

**Fix.** Tail files without a live record are dropped. The others are rewritten once more than a quarter of their bytes are dead.

**Cost.** More compaction under overwrites of recent points.

**Test.** `deletions_free_the_files_of_the_tail` fails without the fix.

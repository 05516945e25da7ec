# Deleting a snapshot did not free an omitted index

**Found by** an independent, model-run review of [omitted-index-did-not-fit-again.md](omitted-index-did-not-fit-again.md), whose fix caused it.

**How it showed.** An index was omitted beside a snapshot, and another program filled the disk. After the snapshot's deletion,
118 MiB belonged to no manifest and no snapshot, and all upserts got 507 until a restart.

**Cause.** The last checkpoint referenced those files until the next one was stored, which needed their space.

**Fix.** Each background job that finds the disk full releases the omitted files that have no other link. Doing so in the checkpoint
alone would not suffice, because it first waits for a flush, which needs space too.

**Test.** `snapshot_deletion_frees_an_omitted_index_on_a_full_disk` fails without the fix.

**Cost.** One `stat` per omitted file and retry. No format changed.

# A full backup did not end a damaged chain

**Found by** an independent, model-run test of the operator's tools. An increment began while a full backup uploaded.
The full backup was valid, and all three later ones shared the damaged file that it had replaced.

**Cause.** The parent was the complete backup that had begun last, which was the overlapping increment.

**Fix.** The parent is the backup whose oldest object is the newest, and among those the latest. A backup's name
starts with its time, so no format changed. [Damage markers](backup-reused-damaged-object.md) alone cover only damage that is known.

**Test.** `full_backup_ends_a_chain_although_an_increment_overlaps_it`.

**Cost.** The next backup uploads the files of the overlapping increments again.

# After a return to disk images, the time of the loss had the images' data

**Found by** an independent, model-run test. The restore got 200 without a write that the archive had had for 13 s, and `backup windows`
showed one window.

**Cause.** The first segment from the old disks claimed all times since the image.

**Fix.** At a fork, the later history begins at the start of its leader's process, which a `resume` segment records. Without that record it
begins at the end time of its first segment. See [the histories of an archive](../../decisions/archive-histories.md).

**Cost.** One empty object per shard after a restart of its leader. A lost history that has archived only one segment of a shard looks like
an uncommitted upload, and makes no gap.

**Tests.** `time_between_a_loss_and_the_return_to_old_disks_is_a_gap` and `history_from_old_disks_begins_at_its_restart`.

# Old disks hid a later schedule

**Found by** an independent, model-run test. After disk images, an unwritten collection was deleted and created again, and the cluster returned to the images. A restore to a time of the second
collection succeeded with the points of the first.

**Cause.** The lost history had added no segment to the first archive. That archive had no fork, so the restart looked like an ordinary one, whose downtime keeps the last state.

**Fix.** A downtime of all shards covers no time if another archive of that collection name has a backup from it. The times of that archive need `--source-backup`, and the others are refused.

**What remains.** `backup windows` still lists those times. A lost history that has left nothing in the store cannot be told from a downtime.

**Test.** `return_to_old_disks_does_not_hide_a_later_schedule`.

# After a return to disk images, `latest` restored the lost history

**Found by** an independent, model-run test. Release 0.4.0 has it too. The schedule took a backup after the images, all nodes returned to the images and
wrote, and the collection was deleted. `latest` got 200 with the end of the lost history, although `backup windows` listed a later window.

**Cause.** From the store alone, `latest` was the end of what follows the last backup. That backup belonged to the lost history, and the current history
continued an earlier one.

**Fix.** `latest` is the last end over all backups. An earlier backup whose chains reach over 60 s into the future is omitted, because a wrong clock has dated them.
An immediate backup after the return was rejected as a fix: the collection can be lost before that backup is complete.

**Cost.** Such a restore lists the whole archive twice, and not once.

**Test.** `latest_after_a_return_to_old_disks_ignores_a_backup_of_the_lost_history`.

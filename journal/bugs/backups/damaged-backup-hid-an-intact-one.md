# A damaged backup failed restores that an intact one covered

**Found by** an independent, model-run test. After `backup verify` had found a lost file, a restore to the present got 500 until that backup
was deleted.

**Cause.** Restores, the schedule and the expiry ignored the markers under `damaged/`. Those also mark every backup that shares files with
the damaged one.

**Fix.** The marker of the backup whose read failed has content, so backups rank as intact, suspected or damaged. A restore takes the best
rank, and repeats itself with another backup if it waits for its result. The schedule replaces a marked backup, and keeps an unmarked one
from before the retention period.

**Cost.** One more listing per request, and longer replays from an earlier backup.

**Tests.** `damaged_backup_neither_hides_nor_expires_an_intact_one`.

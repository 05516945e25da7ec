# `latest` stopped at a damaged segment, and nothing reported it

**Found by** an independent, model-run test. With one missing or corrupt segment, `latest` of a deleted collection succeeded with 0 of 300 points. `backup verify` called that backup valid if the segment
was missing. After a restore had found corruption, no backup began until the hourly pass.

**Cause.** `Coverage` had only the segments that a backup reaches, and discarded those behind a missing one. Only a verification woke the scheduler.

**Fix.** `Coverage` also lists the window that each chain has lost: up to its last corrupt segment, or the end of a branch whose root is missing. `latest` is refused if the backup that it would use has one, and the
verification reports one before the next backup. A branch counts only if it begins after the reachable end. The latest listed time alone would refuse `--source-backup` beside a copy that still runs.

The same happened without damage, by reading, if a gap had ended all chains and every later backup failed. So without `--source-backup`, `latest` also lists the whole archive, and is refused
if any segment is over 10 s later.

The scheduler starts its passes when the map shows a restore that has failed on its content. That includes restores with `wait=false`, and those whose coordinator has died.

**Cost.** A verification, and `latest` from the store alone, list the archive once more. The loss of a chain's very last segments leaves no evidence. Damage that another cluster has found waits for the hourly pass.

**Tests.** `latest_is_refused_after_a_missing_or_corrupt_segment`, `latest_is_refused_if_no_backup_follows_a_gap_in_all_shards`, `verification_finds_a_missing_segment` and `damage_that_a_restore_finds_starts_a_backup`.

**A bug of that fix,** found by another independent test: after a return to old disks, `backup verify` and `latest --source-backup` reported a lost segment in an intact archive.
A listing begins at its backup, so a history that forked earlier had no listed predecessor. A suspected loss is now checked against a listing of the whole chain. If the fork
has expired, the refusal remains, and an explicit time works. `backups/other_history_counts_as_lost_segment` shows it.

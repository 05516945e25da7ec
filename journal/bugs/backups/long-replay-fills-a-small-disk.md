# A long replay can fill a small disk (open)

**Found by** an independent, model-run test. On a disk of 300 MiB, the replay of 700 overwrites of 10,000 points reached the reserve, and the restore was aborted
with that cause. On a larger disk, a longer replay peaked at 496 MiB.

**Cause.** `apply_segments` applies faster than the compaction frees its obsolete files, and fails at the first refused reservation.

**State.** No fix was attempted. `tests/known_issues/backups/long_replay_fills_disk.py` shows it. The report suggests waiting for the compaction and a checkpoint while they free space.

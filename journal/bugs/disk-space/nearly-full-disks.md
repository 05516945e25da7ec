# Three stalls of nearly full disks

**Found by** the fixes in [disk-space-admission.md](../../decisions/disk-space-admission.md), [full-disk.md](../../decisions/full-disk.md) and [full-disk-restore-status.md](../backups/full-disk-restore-status.md), which listed them as limits.
Each now has a simulation that is expected to fail. No fix was attempted.

| Test | Cause | A fix needs |
| --- | --- | --- |
| `payload_update_does_not_fill_a_follower_with_less_space_than_its_leader` | The leader admits 4 MB of rewritten payloads by its own space. Followers with 2 MiB report only a level. Upserts still get 507 three minutes after the deletion of all points. | The free bytes of a quorum at the admission. Since built: followers with under 4 GiB report them, in the messages of [the write queue](../../decisions/write-queue.md). Reports lag by a measurement, so concurrent updates can still overshoot. |
| `deletions_continue_while_another_program_takes_all_freed_space` | That program also takes the released reserve file. A deletion needs a log entry, and the log shrinks only through a checkpoint. | Checkpoints into preallocated files. Any finite reserve only delays the stall otherwise. |
| `restore_completes_beside_one_full_disk_of_three` | Each replica aborts the restore at a permanent error. Only silent ones are left behind. | A report of the failure, so that the restore completes with a majority |

After the changed timing of [undetected-wal-damage.md](../wal/undetected-wal-damage.md), `deleting_points_makes_full_disks_writable` failed on 1 of 78 further seeds
(seed 9, with a quota), and before it on none of 76. The background jobs of one replica of three kept failing, its WAL then reached the
quota, and the replica did not run again. Writes continued. See [election-stranded-a-full-replica.md](election-stranded-a-full-replica.md).

Before release 0.5.0, the same test failed on 2 of the seeds 2 to 81 (47 and 78), with and without the [headroom of flushes](flushes-took-the-space-of-deletions.md). After the deletion of half
of its points, a single node accepts some of the new ones, and then stays at `Low` just below its reserve. The cause was not traced.

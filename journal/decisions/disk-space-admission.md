# Work that did not fit took the disk's reserve

**Found by** independent, model-run tests of backups, of answers, of storage and of reads, on real processes and small file systems.
The failures of a reinstall were found earlier by the simulation; see [full disks](full-disk.md).

**How it showed.** A restore or an upload that was larger than the disk, a payload update of 0.35 MB that stored 2.4 GB, or the
backlog of a paused follower took the last free byte. WAL commits stopped, so the deletion or the abort that would have freed
space never committed. Restarts did not help.

**Cause.** Writes were admitted by the current `SpaceLevel`, whatever their size. Each staging compared only its own size with all
free bytes. Uploads and backlogs were not admitted at all. Failed imports kept their files until a metadata command committed.

**Fix.** `SpaceBudget` holds the measured space and the reservations of a node.

| Work | Reserves | Must leave |
| --- | --- | --- |
| Restore, upload | The missing bytes of a shard, or one range. An upload first checks each holder's total. | The reserve |
| Write, on the leader | Twice its entry, and the payloads that it copies or rewrites | Half of the reserve |
| Transfer, reinstall, compaction, new field index | The missing bytes, or one file | 2 MiB, or 1/8 of a small reserve |
| Backlog of an exhausted follower | Nothing; each append, or the growth by a checkpoint, is checked | Two thirds of the free space |

- A restore or an upload deletes its unfinished files at `DiskFull`, without a commit.
- A follower that refuses a backlog reports a full log for that group only. A leader that needs it refuses all commands with 507.
  Deletions and appends below 1/256 of the free space are never refused.
- The WAL creates a second file even in its last 2 MiB, because it cannot release its only file.

**Failed attempt.** At first a leader without space refused plain upserts with 507 while it handed over, although its followers had
space. Two existing tests of F13 caught that.

**Rejected.** A reservation on each follower needs a call before every large write, and its release another. The leader instead
multiplies the rewritten bytes by the number of voters, which covers the parts of a request that other leaders admit.

**Tests.** `fault-tests/tests/recovery/space_admission.rs`, `fault-tests/tests/snapshots/disk_space.rs`, and
`single_file_on_a_nearly_full_disk_is_released` of the WAL.

**Cost.** A restore that fits only into the reserve is aborted. Near a full disk, a large payload update is refused although it might
fit. A shard whose quorum needs an exhausted follower refuses deletions if that follower's backlog exceeds a third of its free space.
The leader decodes a write other than an upsert once more. No format changed.

**Limits.** A follower with much less free space than its leader can still receive a payload update that does not fit. The first estimate
[ignored two kinds of update](../bugs/disk-space/unestimated-updates.md).

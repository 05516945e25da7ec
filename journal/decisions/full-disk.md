# Full disks

## Problem

A node wrote until the last byte was used. A deletion is itself a log entry, and compaction writes before
it frees, so nothing could free space from there. Followers refused all commands, so one uncommitted
upsert also blocked every deletion behind it.

## Options

They were compared by reasoning; only the chosen one was built.

- **A large reserve file alone.** It must hold a compaction, so every node of a development cluster
  writes hundreds of MB at its start. Once it is deleted, upserts consume it.
- **Followers refuse upserts below a threshold.** The log is ordered, so they refuse later deletions too.
- **The leader checks its own disk.** A leader with a large disk fills both followers.
- **The leader checks a quorum (chosen).** Followers report a `SpaceLevel` with each acknowledgement. An
  upsert is appended only if a live quorum is above the reserve, so every appended entry can commit. A
  follower that is nearly full and not needed receives no more data, and keeps room for the metadata log.

A 4 MiB reserve file covers the case that thresholds cannot: another program takes all free space.

## Compaction

The last checkpoint references the inputs of a compaction. Without further writes no checkpoint follows,
so compacting on a full disk would only consume space. Below the reserve, a replica therefore alternates
between one compaction and one checkpoint.

## What the first version got wrong

These were found by the simulation tests.

- The level was polled every 50 ms. On a 1 MiB disk, the writes of one interval took about 150 KB, more
  than the reserve, and no checkpoint fit again. The first guess was a burst of compactions; making each
  one measure the space did not fix it. Near the reserve, the monitor now measures after each WAL commit.
- A full follower that needs a checkpoint only rejects appends, so its level was unknown, and clients got
  a 429 after 10 s. Rejections now carry the level too.
- Single-point deletions take one 4 KiB block each, and the WAL grew into the released reserve file until
  no checkpoint fit. The WAL now purges eagerly when space is low, and adds no file to the last 2 MiB.
- After half of the points were deleted, the row files kept their size: a checkpoint collects only files
  that are more than half obsolete. At low space the threshold is a quarter, and checkpoints repeat.
- A follower that fell behind never received the deletions, and the smaller checkpoint did not fit beside
  its files. It now deletes them first, which is safe because a majority has committed without it.
- Staged files took the last free bytes, and the manifest did not fit. `ENOSPC` became `Error::Internal`,
  so the files stayed, and the replica's restart waited for a WAL that had no space. It now becomes
  `Error::DiskFull`, which deletes them.
- A full follower compared the leader's checkpoint with its own manifest, and refused to "grow", although
  its directory also held outputs whose checkpoint had not fit. It now measures the directory.
- A new codebook made the next checkpoint rewrite all postings beside the old ones. It never fit, and no
  later checkpoint could start. After `ENOSPC`, a checkpoint now leaves new indexes to the next one.
  Retrying them at once made the space level, and so the leadership, oscillate; they now wait for space.
- The WAL kept four free files at low space, and the log of a replica whose files were deleted: up to
  280 KB of the 1 MiB disk. It now keeps one free file, and the applied entries are purged.

A run of three processes on 160 MiB file systems found one more: above the reserve, an idle replica kept
the inputs of its last compactions, and the scrub did not see their outputs. Compaction now makes an idle
checkpoint due at any level.

## Quotas

`EDQUOT` stopped the node. Treating it as `ENOSPC` is not enough: `statvfs` does not show the quota of a user or a group, so the
level stays `Sufficient`, the reserve file is never released, and deletions cannot be logged.

| Option | Assessment |
| --- | --- |
| Read the limit with `quotactl` | Exact and known in advance, but it does not cover NFS or Btrfs. |
| Measure the free space with `fallocate` at each poll | Each measurement briefly takes the whole rest, and it gives no total from which to size the reserve. |
| Take the size of the data directory at the error as the size of the disk | Chosen. One wrapper of `Disk` does it, also in the simulator, and no caller changes. |

The limit is forgotten once an allocation beyond it succeeds. A process starts with one small allocation, so that it releases the
reserve file before its first write. Because the limit is unknown until it is reached, the first error is like another program
taking all free space.

## A node that stayed at `Low`

`deleting_points_makes_full_disks_writable` failed on 5 of the seeds 0 to 520, none with a quota. On 269 and 480, the only node
refused writes forever. There were two causes, and seed 269 still failed with only the first fix.

- **The space claim of deferred indexes did not end.** They were retried only after free space had grown by 1/8, and the claim
  refused the writes that would have started another checkpoint. Seed 269 had 153 KB free, a reserve of 131 KB and 15 KB to write.
  A forced schedule showed the general case: one `ENOSPC` at the manifest left a node at `Low` with 1 TB free. Now an empty
  deferral claims nothing, and above the reserve indexes are also retried after a delay that doubles from 1 s to 60 s. Another
  threshold on free space was rejected, because any measurement can miss a transient shortage. The cost is that a field index that
  does not fit is partly written once a minute. The retry also requests a checkpoint after new writes, because continuing
  deletions prevent the idle one.
- **WAL files never shrank.** Commits extend the active file while no spare exists, and reuse kept that length. Three files held
  209 KB of the 1 MiB disk, with a `max_file_bytes` of 16 KiB. A released file above twice that limit is now truncated. Deleting it
  was rejected, because a nearly full disk cannot create its replacement.

## Limits

`deleting_points_makes_full_disks_writable` passed 59 of the seeds 0 to 59. In the other, a follower below
a quarter of the reserve refused a checkpoint larger than its files, and stayed behind. It may now
grow by a third of its free space. Beyond that, it needs an operator.

On the other three of those five seeds, writes resumed, but one replica of three did not start again. Staging left no room for the
writes that follow the files, until [the admission of disk space](disk-space-admission.md) did:

- Seed 404: the files fit beside the old ones, but the next write gets `ENOSPC`. The staged files are discarded and copied again,
  forever, because only a running replica falls back to deleting its old files.
- Seed 445: the old files are deleted, but the WAL keeps 397 KB. The checkpoint leaves 1.3 KB free, so WAL commits are suspended,
  and only a commit can release the log.
- Seed 479 has the same symptom, and was not analyzed.

Seeds 0 to 520 now pass. `outdated_replica_deletes_its_files_if_the_manifest_does_not_fit_beside_them` scripts the loop of seed 404,
and fails without the headroom. Giving it 4 or 8 KiB more, to script the suspended commits of 445 and 479, only repeated that loop.

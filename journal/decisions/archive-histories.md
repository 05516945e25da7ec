# The histories of an archive

## Problem

A cluster that starts from copied or older disks has the ids and cursors of its source, and appends to the same chains. Independent, model-run tests got the
copy's writes from restores in the original, lost the original's backups to the copy's retention, and got the state of a disk image for the time of a later loss.

No node can tell whether it is the original. A copy that starts while the original is stopped is exactly a return to disk images.

## Options

Only the chosen option was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| A new archive id after each restart | Every restart of a single node would be a gap and a backup, which takes hours at size. |
| A new archive id for the history that finds a foreign successor of its cursor | The listing can precede the other's upload, so readers must handle forks anyway. The original may be the one that finds it, and then loses the cursors that identify its earlier times. Both keep one cluster id and name, so the store alone is as ambiguous as before. |
| A lease or conditional write in the store | It stops the history that starts second, which may be the original, and needs an expiry by a clock. |
| Keep the forks, and let one reader decide what each covers | Chosen. |

## Design

A successor is uploaded only after its predecessor was committed. So two siblings that both have successors belong to different histories, whereas the upload of a
crashed leader stays a leaf. `Chain` divides the tree into branches by that rule, and `Coverage` combines the shards.

Idle segments are deleted, so the tree alone does not show when a history began to run. A leader whose process started after its cursor's end time therefore first
uploads an empty `resume` segment with that start. At a fork, the later history covers no earlier time. An original that stays idle has only a leaf, which counts as a history once
it is 30 s later than its sibling's `resume`. For the same reason, a node expires nothing in its first minute.

| Question | Answer |
| --- | --- |
| A restore with a running collection | The path to its cursors. It lists only the chains after the last backup. |
| Any other restore | Refused from the fork of two histories that have overlapped by over 1 s, unless it names a backup. It lists the whole archive, because a later backup hides the fork before it. |
| Which backup identifies a history | Each cluster takes one when it finds such a fork after its current backup. |
| The expiry | Suspended until 7 days, or the retention, after the other history's last segment. Meanwhile a cluster expires only its own history. |

### The expiry beside a running copy

At first nothing expired, so the store grew for as long as the copy ran. A new archive id for the history that has started later was considered again, and rejected by reasoning. Once the original
has expired the fork, only the copy's archive covers some times, and a restore in the original would return the copy's data. Marking that archive as foreign fails the other way, if the copy is the survivor.

A cluster now deletes an expired backup if it leads to its cursors, no other history continues it, and the next one has the same chains. It then deletes the segments between the two.
A backup on an ended chain has no owner that the store can show, so it stays. The forks are known only from the store, so three things stay as evidence:

| Kept | Without it |
| --- | --- |
| The backups and logs through the first time at which both histories ran | The fork looks like a return to old disks, and a restore to an expired time gets the other history. |
| The backup that overlaps the end of the other history | The fork looks old, so a stopped cluster loses its backups under the other's retention. |
| The successor of each deleted backup's anchor | The anchor becomes a leaf, which counts as a part of a sibling's history. |

## Verification

With the archive's code reverted, all 21 new simulated tests failed. 300 random seeds with restores to a time passed, and so did four runs of an independent load on real processes.
The random runs have neither wrong clocks nor copies of a cluster.

## What remains

- Two histories share one archive, so the store alone needs `--source-backup`. Nothing shows which of them is meant.
- The archive grows for 7 days after one of them has ended.
- If the original is lost before it has found the fork, no backup identifies its history, and its times after the fork are refused.
- A copy that runs alone for a minute, before the original has archived anything later, expires backups under its own retention.
- A lost history of one segment per shard makes no gap. The writes that a restore then lacks are those of its last 8 s.
- Release 0.4.0 writes no `resume` segment. A fork is then found only once both histories have archived a write.

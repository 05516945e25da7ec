# Snapshots and restores

## Problem

A restore must give an empty shard the contents of a snapshot on all replicas, take minutes without
blocking anything, survive crashes and retries, and never replace an acknowledged write. A snapshot
must not double the disk usage, and any node must serve it.

## Options for a restore

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Replay the points as upserts | Writes every byte to the WAL too, rebuilds all indexes, and shows a partial collection. |
| An install entry in the shard's log | Applying it depends on files outside the log. A late replica needs a source that may be gone. |
| Restore into a hidden collection and rename it | Cannot restore one shard. |
| Replace the shard's Raft group | Chosen. |

`BeginRestore` allocates new replica ids. Their nodes stage the files and open them once. Meanwhile
a `Seal` entry makes each old group reject writes, and fails if it has accepted one.
`CompleteRestore` swaps all groups in one map version. A retry has other replica ids, and so other
directories (F06). The supervisor and the garbage collector needed one new rule: a restored founder
without files copies them from a peer, and never starts empty.

Nodes with a stale map keep running the old group, which can still have a quorum. Three rules cover
that. A sealed replica reads the linearizable map before it answers. A seal is removed only after
the map shows an abort. A new group rejects maps older than its swap, which preserves the fences of
earlier alias changes.

A live shard needs none of this. Its new replica takes a current manifest from a peer, and reads
from the snapshot every file that has the same hash.

## Snapshots

A snapshot is a directory of hard links on one replica per shard, and a record in the map. Links on
every replica would not add redundancy, because replicas have different index files. The archive is
generated during each download. An upload is split among future replicas, which link its files.
The first entries of an archive determine the name and size of all later ones, so the reader has no
path to sanitize (F24).

## Bugs

Found by the simulation's convergence check: the temporary snapshot of a backup was deleted only
by its coordinator, or after that node's removal. A dead coordinator retained files on other nodes
without limit. Now another node deletes it after 60 s of silence.

Four bugs were planted in one build. Each has a test that failed in it:

| Planted bug | Test |
|---|---|
| A written shard accepts a seal | `written_collections_and_shards_are_refused` |
| A sealed replica skips the map read | `replaced_group_with_a_stale_map_serves_no_read` |
| A restored founder may start empty | `founder_that_missed_the_restore_does_not_start_empty` |
| A backup ignores its parent's tombstone | `concurrent_deletions_damage_no_backup_and_leak_no_file` |

## Measurements

200,000 points of 256 dimensions, 278 MB, 3 nodes, 3 replicas. Two runs of a development build on a
shared machine with a load average above 100, so the times show only the order of magnitude.

| Create | Download | Upload and restore |
|---|---|---|
| 3.1 s, 2.2 s | 1.5 s, 5.4 s | 15.2 s, 11.4 s |

An upload is several times slower than the restore of a backup (3.0 s, 3.9 s). It syncs one range of
at most 8 MiB at a time; that was not profiled.

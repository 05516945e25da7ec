# The shared write-ahead log

## Problem

All Raft groups of a node must share one fsync. A commit must not wait for the file system journal,
which bulk writes keep busy. A power loss must not damage acknowledged records, and damage to them
must not be mistaken for an incomplete write.

## Decisions

The alternatives were rejected by reasoning; they were not built.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Each batch is padded to 4 KiB and written once, with `O_DIRECT` and `RWF_DSYNC` | Rewrite the last partial block | A torn rewrite can destroy acknowledged records. The device writes a whole block either way. |
| One batch in flight | Pipelined batches | Any later batch then proves that an earlier one was durable, which separates corruption from a torn tail. |
| An empty batch after 1 s of idle time, and at every start | None | Otherwise damage to the last records of an idle log looks like a torn tail. |
| A random salt for each use of a file | Batch numbers alone | Client data left in a recycled file could imitate a batch header. |
| Zero-filled, recycled files that double from 256 KiB to 64 MiB | `fallocate`, or a fixed size | The first write to an allocated extent needs a journal commit. Filling 64 MiB takes 3 s at 20 MiB/s. |
| Extend the active file if no spare is ready, or if batches average 128 KiB | Wait for the spare | Commits never wait for preparation, and a bulk load does not write each byte twice. |
| A checkpoint record with all hard states before files are released | Copy the live entries forward | Entries are written once. Groups that pin old files are reported, and purge. Only those that cannot are copied ([pinned-wal.md](../bugs/wal/pinned-wal.md)). |
| A full disk suspends commits | Stop the node | The node continues once space is freed. Other I/O errors stop it. |

## Measurements

Closed loop, on the disk of a shared 32-core machine. The disk's sequential rate was 0.7 to 1.1 GiB/s.

| Writers | Entry size | Load average 16 to 47, one run | Load average near 75, three runs |
| --- | --- | --- | --- |
| 1 | 2 kB | 2,822 commits/s | 277 to 728 |
| 256 | 2 kB | 122,000 entries/s | 29,000 to 40,000 |
| 16 | 500 kB | 1,096 MiB/s | 469 to 587 |

Starting the runtime and creating a log took 22 to 79 ms, including on a 20 MiB/s disk.

## Verification

`crates/wal/tests/wal/crashes.rs` compares the log with a reference after each of 12 crashes per seed.
It runs 500 seeds; one run of 10,000 passed. It caught each of four deliberate omissions: the wait for
the checkpoint record, the sync in recovery, the sync of a new header, and the directory sync. A
constant salt passed every test, so a test with an imitated batch header was added.

## Limits

- Damage to the last batch, after a power loss within 1 s of its commit, is treated as a torn tail.
  See [damaged-wal-end.md](../bugs/wal/damaged-wal-end.md).
- Releasing files needs a commit. If the disk is full and the preallocated space is used up, space
  must be freed outside the log.

## A bad sector in a running node

A failed read of an old entry stopped the node, and its restart then found a corrupt log, so one sector cost a rebuild of all
replicas. Two repairs were compared by reasoning. Fetching the entry from another replica needs a new message, and leaves the
sector for the next recovery to find. Instead, a file whose read has failed for 1 s exceeds every retention budget: all groups
checkpoint and purge through it, the writer leaves it, and it is deleted instead of recycled.

A follower that needed the entry is then behind the purged log, and installs a checkpoint. A replica that has not applied the
entry cannot purge it, so it asks for a checkpoint itself. A leader whose unreadable entry is uncommitted resigns.

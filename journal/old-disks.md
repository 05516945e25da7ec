# Telling an old disk from a restart

## Problem

A and B acknowledge writes while C is cut off. A dies, and B returns with a disk from before those writes.
B waited for A only until the rebuild delay, then elected a leader with C, and the writes were lost without
an error. With a delay of 5 s, 3 of about 630 simulated seeds did this.

The same wait also stopped a shard for the rebuild delay after every ordinary restart beside a down node.

## Why no protocol removes both

Compare that run with one in which B loses power at the instant of the image, and A dies at the same time.
B's disk and everything that C has seen are equal in both. Continuing loses writes in the first, and waiting
costs availability in the second. Only evidence outside B's disk and outside C separates them.

## Options

They were compared by reasoning; only the chosen ones were built.

| Evidence or rule | Verdict |
| --- | --- |
| Inode and change time of a marker file | A block-level or file system snapshot preserves both, and so does moving a directory back. |
| Boot id stored on the disk | A copy can be restored without a reboot. |
| A clean-shutdown mark | An image of a stopped node has the mark too. It is sound only if any two starts from that image meet a common witness, and it does not cover SIGKILL. |
| More witnesses | Three nodes have no more. Stamps also arrive after the acknowledgement, unless every write waits for a third node. |
| B durably refuses A until C has recorded the end of that refusal | Sound, but A and B cannot form a quorum after a partition if C has died meanwhile. |
| **The durable WAL sequence in shared memory (chosen)** | Exact for every restart without a reboot. One 8-byte write to `/dev/shm` per group commit. |
| **No timeout without that proof (chosen)** | Loses nothing. A reboot beside a permanently dead node needs one action by an operator. |
| Trust the disk, as plain Raft does | `--assume-current-disk`, off by default. It suits containers whose volumes are never restored. |

Waiting for a node is pointless once its data is known to be gone. So a removed node is not awaited, and
neither is one for which a forced removal or a replacing join is in progress. The request counts before it
commits, because the metadata voters may be among those that wait.

## Details that the first draft lacked

- One flag per node is not enough. The process that starts from an old disk writes a new record, and the
  next restart would match it. The record lists the replicas that have caught up, each only once its WAL
  writes are durable.
- A sequence alone is not enough. After a rollback, a newer image of the abandoned history has a higher
  sequence. The record also names the process.
- A peer used to report every node outside its own map as dead, including a new one that it had not heard
  of. It now reports only nodes that its map has removed.

## Result

The random simulation uses a rebuild delay of 5 s for old disks again, with faults of up to 8 s.
`crates/fault-tests/tests/recovery/old_disk.rs` scripts the loss and each way to end the wait.

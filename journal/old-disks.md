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
| A shutdown mark, or a final stamp that half of the peers acknowledge | An image of a stopped node has the mark too, and the first start from it may have reached only A. |
| **A shutdown mark that names the dead peer (chosen)** | Covers an orderly reboot; see below. |
| More witnesses | Three nodes have no more. Stamps also arrive after the acknowledgement, unless every write waits for a third node. |
| B durably refuses A until C has recorded the end of that refusal | Sound, but A and B cannot form a quorum after a partition if C has died meanwhile. |
| **The durable WAL sequence in shared memory (chosen)** | Exact for every restart without a reboot. One 8-byte write to `/dev/shm` per group commit. |
| **No timeout without that proof (chosen)** | Loses nothing. A power loss beside a permanently dead node needs one action by an operator. |
| Trust the disk, as plain Raft does | `--assume-current-disk`, off by default. It suits containers whose volumes are never restored. |

Waiting for a node is pointless once its data is known to be gone. So a removed node is not awaited, and
neither is one for which a forced removal or a replacing join is in progress. The request counts before it
commits, because the metadata voters may be among those that wait.

The original design let the stamps decide once a voter had been dead for the rebuild delay. That rule was
dropped, because it contradicts G1 and G8, and no guarantee promises availability with two faults.

## An orderly reboot

A node that stops in order beside one dead peer writes a mark that names it. A start from that mark may waive
only that peer, whatever its boot record says, so some other peer hears from it before it votes. If all other
peers have run since the mark and have heard no later process, there was none. They answer from memory, so a
restarted peer confirms nothing, and no peer has to write to its disk first.

The restriction costs availability if the dead peer returns and another dies before the start. The mark is
therefore written only once the peer has been down for the rebuild delay, and not during a shutdown of the
whole cluster.

The test of this mark found an unrelated stall. A leader with a hung disk could not commit, because its third
voter needed entries from that disk, and a handover waited for the commit. After 250 ms it now signals a
successor that has the whole log.

## Details that the first draft lacked

- One flag per node is not enough. The process that starts from an old disk writes a new record, and the
  next restart would match it. The record lists the replicas that have caught up, each only once its WAL
  writes are durable.
- A sequence alone is not enough. After a rollback, a newer image of the abandoned history has a higher
  sequence. The record also names the process.
- A peer used to report every node outside its own map as dead, including a new one that it had not heard
  of. It now reports only nodes that its map has removed.
- The wait for a voter that is up but not running counted from B's own start. If A returned after a longer
  absence, and had not saved B's stamp, B waived it in the moment before its replica opened, and the writes
  were lost. Simulated replicas open too quickly to show this; it was found by reading. The wait now counts
  from A's return, and cannot end while A reports that it is opening the replica: at 200 GB that takes about
  as long as the default delay.

## Forgotten voters

The independent check (`promise-check.md`) lost acknowledged writes in two more ways, both with a disk on which the
node was a group's only voter. The random simulation starts with its final nodes, and had met neither.

- **A shard.** The replica waited for the current map only until the rebuild delay, and then served beside a lagging
  peer. That timeout is gone. Only a matching boot record replaces the read, so that a restarted process still
  serves without a metadata quorum.
- **The metadata group.** A founder's image from before the cluster grew lists no peers, so it elected itself at once,
  and aborted when the real leader reached it. No current map can confirm this voter. It now uses all other evidence:
  the probes that former peers send within 1 s, its `--join` addresses, and the highest peer id in its boot record.

The first version waited for every `--join` address. A test of the metadata recovery failed: the survivor of three
nodes waited after its next reboot for the two that had been removed. The map now keeps the addresses of removed nodes.
Ignoring all silent addresses once any node had been removed would have needed no new state, but would have left a
cluster unprotected after one replacement.

The same check started a node once without its volume. Its join replaced its own former id, so the intact disk with a
shard's only replica could never return. Such a join is now refused until an operator gives the shard up.

A second round of the check broke each of these fixes once:

- The refusal covered only shards with one replica, so three nodes without their volumes were all replaced. It now
  covers every shard that would lose its majority. It also used the local map, which blocked one of 6,000 simulated
  seeds for good; only a current map may refuse.
- Any replica can have forgotten a voter. B's old disk listed A, which had since handed over to D. B waived the retired
  A, and elected a leader with a lagging C. Every waiver now needs the voters of the current map.
- A sole metadata voter received a newer map from its peer, and still led with its older log. It now compares both
  after each read barrier.

With the fixes disabled, 2 of the 9 new tests still passed. One did not direct its reads to the founder, and in the other
the retired voter still ran its replica and reported. Both now fail without their fix.

## Result

The random simulation uses a rebuild delay of 5 s for old disks again, with faults of up to 8 s.
`crates/fault-tests/tests/recovery/old_disk.rs` scripts the loss and each way to end the wait.

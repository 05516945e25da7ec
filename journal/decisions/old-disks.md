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

They were compared by reasoning; only the chosen ones and the shutdown mark were built.

| Evidence or rule | Verdict |
| --- | --- |
| Inode and change time of a marker file | A block-level or file system snapshot preserves both, and so does moving a directory back. |
| Boot id stored on the disk | A copy can be restored without a reboot. |
| A final stamp that half of the peers acknowledge | An image of a stopped node has it too, and the first start from it may have reached only A. |
| More witnesses of stamps | Stamps arrive after the acknowledgement, unless every write waits for a third node. |
| A shutdown mark that names the one dead peer | Release 0.1.0. Every other node had to confirm it from memory, which rarely holds with 120 nodes. It covered no power loss. |
| A timeout for a voter that is up but cannot open its replica | Release 0.1.0. It lost that voter's writes. |
| B durably refuses A until C has recorded the end of that refusal | Sound, but A and B cannot form a quorum if C has died meanwhile. |
| B and C both exclude A, catch up, and record one joint fence | Needs a protocol between the survivors, and again for each change of the voters. |
| **A fence per replica, recorded by the metadata group (chosen)** | One rule for an orderly stop and for a dead voter. |
| **The durable WAL sequence in shared memory (chosen)** | Exact for every restart without a reboot. One 8-byte write to `/dev/shm` per group commit. |
| **No timeout without evidence (chosen)** | Loses nothing. Two simultaneous power losses, one of them final, need an operator. |
| Trust the disk, as plain Raft does | `--assume-current-disk`, off by default. It suits volumes that are never restored. |

## Fences

A fence is a random id and a set of recipients. B sends votes, acknowledgements and, as a leader, entries to no other
voter. Once A has been down for 2 s, the recipients are {C}. At an orderly stop there are none.

1. B enforces the fence, writes it to its WAL with its hard state, and then records it in the shard map.
2. B adds a recipient, or releases the fence, in the shard map first.
3. Each command names the version of the record that it replaces, so a delayed one cannot undo a release.
4. A start that may have an old disk has no recipients until one of its commands has committed. That command removes
   every fence that the disk lacks.

Suppose that a start finds the same id on its disk and in the map. The disk has everything from before the fence. Every
later quorum with B had a recipient. So the recipients' reports suffice, even if the disk is an old image. This holds for
one lost disk, so groups of five or more voters use only the fence of a stop; they elect a leader without B anyway.

The cost is that shards depend on the metadata group after a reboot, after an orderly restart, and when a fenced voter
returns. A node creates no fence while it reaches no metadata quorum.

With three nodes, that group has no quorum without A and B. The third node then witnesses the stop: the next process has
no recipients until C has heard it, and C answers from memory whether it has heard another one since.
That rule [lost writes](../bugs/rollback-detection/removed-witness-of-three.md) and was withdrawn.

### Wrong guesses

- **A fence names the excluded voter.** B could then acknowledge to a leader that a later transfer retires, and nobody
  would ask that leader. A fence names the recipients instead, and their reports count even after such a decision.
- **What B acknowledges to C is on C.** A leader sends entries before it syncs them, and can commit on A and B alone. A
  fenced acknowledgement therefore counts only once the leader's copy is durable. While A is dead, the commit needs that
  copy anyway.
- **Only a start that finds a fence must commit first.** A start from an older image violates the fence without knowing
  it, and a later start from the newer image trusts it. Hence rule 4.
- **The fence can be in the stamp file.** The boot record does not detect a rollback of that file alone.
- **A start releases the fence at once.** A second reboot while the replica opens would then have no evidence.
- `recover metadata` can revive a released fence, so it clears all of them.

## Voters that do not run, and removals

The log and the vote of a replica are in the WAL, so its node reports them even if its files are corrupt. That report has
no configuration, and counts only if a known log is at least as up to date. A retired replica has no log to report.

Release 0.1.0 counted a node as lost for 10 s from any request to remove or replace it, even a refused one. A shard now
relies only on a committed removal. The metadata group cannot, because it must commit that removal:

- A forced removal is announced only for an unreachable node, which no map can refuse. A replica that has continued
  because of it commits the removal itself, in case the requester fails.
- A join is announced only if the local map accepts it. That alone blocked a test for good, because the voters' cached
  maps were stale. With five voters, a map that is not known to be current therefore does not block a single join. A
  join can still be refused at its commit, but its node has started without its disk, so a loss needs a majority of bad disks.
- Waivers are recomputed at every tick, so none outlasts its request.

## Details that the first draft lacked

- One flag per node is not enough. The process that starts from an old disk writes a new record, and the
  next restart would match it. The record lists the replicas that have caught up, each only once its WAL
  writes are durable.
- A sequence alone is not enough. After a rollback, a newer image of the abandoned history has a higher
  sequence. The record also names the process.

## Forgotten voters

The independent check ([promise-check.md](promise-check.md)) lost acknowledged writes in two more ways, both with a disk on which the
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

`crates/raft/tests/fence_model.rs` explores 506,615 states of the production `FenceState` and `list_waived_voters`, with
two fences, two disk images and delayed commands. It loses no write, and loses one if any of four rules is omitted. It
has three fixed voters and an abstract log; `safety_rules.rs` tests the enforcement in the Raft core.

The random simulation restores images with released fences. With five or more nodes, it ends with a reboot beside a dead
node, after which writes and reads must succeed within 5 s.

It found one deadlock: a lagging replica admitted only the voters of its outdated configuration, and so never its new
leader. It also reaches one wait that the unsafe rule used to end: one of three metadata voters is refused its join, and
the others reboot. The simulated operator then removes that node.

Before that step existed, 3,998 of 4,000 seeds passed. The other two ended with a metadata group that waited for a
rejoining node.

A sweep of 20,000 seeds then found two waits without an end. A metadata replica ignored the removal of a voter that had
reported the longest log and then lost its disk. And a voter whose old disk predated its replica reported nothing without
a metadata quorum. A metadata replica is now deleted only after the cached map has retired it, so a missing log is empty.

## A join that only the cached map refuses

In 3 of 20,000 seeds (597, 4059 and 19807), one disk was lost and all nodes lost power. The voters' cached maps
refused the successor's join, although the committed map accepted it, so they waited for an operator. A waiting voter now
judges the join by its checkpoint and its unapplied log. Relying on every join instead would bring back the loss
after a refused one.

## Several old disks

With five or more voters, [two replicas that had forgotten the same term vouched for each other](../bugs/rollback-detection/deposed-leader-admitted-old-disks.md).
The fix had to work at cluster versions 3 and 4, and beside a dead voter. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Always require all reports | No rebooted metadata voter would return beside a dead one. |
| Assume that any reporter may have an old disk | The same for every odd group: one missing voter and a minority are a majority. |
| The leader confirms its term after the request | An acknowledgement has no nonce, so that takes a new entry per restart. Leaders of earlier releases would not append it. |
| A new kind of report from cluster version 5 | Leaves versions 3 and 4 unsafe. |
| Only a positive mark counts, which active replicas set | A rolling upgrade beside a dead voter would leave each rebooted node passive, until no quorum remained. |
| **A passive replica marks its report with an impossible commit id (chosen)** | No new encoding. An earlier release takes it for the highest commit id, finds that it has another term, and requires all reports, which is safe too. |

A passive replica of an earlier release is not recognized. With five voters, no rule on the other nodes could help: it accepts the deposed leader itself, and completes its quorum.

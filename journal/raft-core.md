# An own Raft core instead of openraft

## Problem

Each shard is a Raft group, a node runs up to hundreds, and every search needs all shards. The
starting design chose openraft 0.10. Three requirements do not fit its interface:

- A transfer holds a joint configuration until the shard map decides it. If the target dies, the
  joint quorum can be gone, and the decided voters must finish without it (G5).
- A replica that may have an old disk must not vote below a reported log position (G8).
- Failover must start from the node's failure detector. openraft needs per-group heartbeats.

raft-rs cannot revert a joint configuration (prototype finding). So `crates/raft` is a state machine
without I/O, and `crates/replication` drives it.

## Cost

Three nodes in one process, 4 tokio workers, 6 KB commands, WAL files on tmpfs. CPU time is the sum
over all three replicas. Ranges are three alternating runs on a shared 32-core machine at a load
average above 100, so trust only large ratios. liveshard (`examples/replication_cost.rs`) uses loopback
TCP, serialization and its real WAL. The openraft prototype passes messages in memory, and its WAL has
no index and no recovery.

| | liveshard | openraft prototype |
| --- | --- | --- |
| 300 idle groups, cores | 0.024 to 0.034 | 0.33 to 0.49 |
| 1 group, 1 client, CPU µs per commit | 240 to 370 | 267 to 346 |
| 30 groups, 64 clients, CPU µs per commit | 89 to 114 | 199 to 237 |
| 30 groups, 64 clients, commits/s | 18,900 to 22,300 | 8,900 to 12,400 |

Wrong guess: that an own core would also make a lone commit cheaper. The two are equal. The likely
cost on both sides is thread wakeups and system calls; that case was not profiled.

A group has no task and no input queue. Its core sits behind a mutex, and the proposer, the
connection reader or the WAL sync loop steps it. A task per group was not built for comparison.

## Finishing with only the decided voters

A transfer changes voters O to N through the joint entry J. The map decides once, and starts the next
transfer only after the final entry has committed. A replica that knows the decision uses a majority of
the decided set for elections and commits, even before that set is in its log.

- **Abort.** No replica ever uses N alone. Every quorum, whether of O or joint, contains a majority of
  O. So it does not matter whether J is absent, uncommitted or committed.
- **Completion** requires that J has committed, so J is on a majority of O and of N. A replica without J
  can win neither set, whether or not it knows the decision, and a deposed leader without J cannot
  commit. Every remaining quorum, whether joint or of N, contains a majority of N.
- **An outdated decision** acts like an outdated configuration: the group left that set through a joint
  entry that a majority of it holds. A log with a later map version ignores the decision.
- **A delayed step** is refused, because the final entry is written even when J was not, and
  configurations are ordered by stage within a transfer and by map version across transfers.

None of this depends on the sizes of O and N. The metadata group obeys the same rule: two leaders
that chose the outcome themselves could finish to O and to N with disjoint majorities.

The learner entry is the log pin. The leader sends the lowest match index with every append, and no
replica purges beyond it, up to a size limit. A pin held by the source alone was planned first, but it
would survive neither a failover nor a restart.

## Elections

A voter that loses its leader sends a pre-vote at once. A better voter (by log, then by position in
the voter list) refuses and sends its own, so one candidate campaigns. In simulation with 0 to 2 ms
links and syncs, a read that starts at the leader's crash completes within 80 ms and one term, with 3
and with 5 voters. One probe per group and second, sent in shared batches, covers faults that no event
reports. A new leader serves reads after two syncs: the votes and its first entry.

Not waiting for the local disk needs two extra rules, both found by reasoning:

- A candidate requests votes before its own state is durable. After a crash it can campaign in the same
  term with a shorter log, so a vote names the log that it was granted for.
- A checkpoint can be ahead of the stored term. It therefore records the term of its writer; otherwise
  a deposed leader could count the checkpoint as a copy of its own entries.

## Old disks (G8)

Two independent checks:

1. A restarted replica is passive until all other voters have reported their term and last log id. A
   report from the leader replaces some of them, as long as the replica and the silent voters are no
   majority. The design accepted the leader's word alone; with three voters that is unsafe, because the
   replica and the silent voter may have elected its successor.
2. Messages carry the sender's durable WAL sequence. A node that starts below a sequence that a peer
   has seen is told so, stops its replicas, and rejoins under a new id.

At first, a replica waited for a silent voter only until the rebuild delay, and the stamps then decided.
That could lose acknowledged writes; `old-disks.md` describes what replaced it. A sole voter has only the
stamps: it waits for the peers that are up, and for half of the cluster.

## Tests and planted bugs

`crates/raft/tests/random_schedules` passed 30,000 seeds without and 30,000 with old disks. Of the
former, 19,846 elected a leader under a decision, 13,464 had a decision with an uncommitted joint entry,
and 935 a completion on a replica without it. The driver's random fault test passed 1,800 seeds; it has
no voter changes. The protocol has not been model-checked exhaustively.

| Planted bug | Caught by |
| --- | --- |
| Acknowledge before the sync | Random schedules, seed 0 |
| Joint quorum ignores the new voters | Random schedules, seed 3 |
| No map version fence | Random schedules, seed 9 |
| No vote floor | Random schedules, seed 124 |
| Vote before the sync | Random schedules, seed 264 |
| No deduplication | Random faults, seed 0 |
| Commit an entry of an earlier term by counting | Only `safety_rules.rs` |
| Vote again in the highest reported term | Only `safety_rules.rs` |
| Vote not tied to a log; checkpoint without a term | Only `safety_rules.rs` |

The last four bugs survived 1,000 seeds of each random test, which is why the scripted tests exist.

Both real bugs cost availability, and scripted tests found them:

- With all disks full, followers dropped the first entry of a new leader, so reads timed out. A full
  follower now drops only commands.
- A restarted voter that installed a checkpoint repeated the old-disk check, and so waited for a leader
  that had died meanwhile. The vote floor now survives the restart of a group within one process.

## Unmeasured constants

The windows (4 MiB, and from 256 KiB for a member served from the stored log), the 1 s stall threshold
and the retention limits are reasoned, not tuned.

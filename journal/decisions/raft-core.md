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

### The wrong argument

Release 0.1.0 argued: completion requires that J is on a majority of O and of N, so a replica without J
can neither win nor commit with N. That is true of the replicas' state at the time of the decision. But
a quorum consists of remembered responses, which can be older. With O = ABC and N = ABD:

| Before the decision | Then B, C and D commit J in term 2, and A learns the completion |
| --- | --- |
| The learner D acknowledges a write of A in term 1. | A commits the write with D's acknowledgement. It is lost. |
| A has an uncommitted J, and gets D's vote in term 2. C elects B. | A and B both lead term 2. |
| B and C commit a write. A read arrives at A, and D answers with term 1. | A confirms the read without the write. |

### The rule

**A response counts toward the decided voters alone only if it was sent after the decision.** No
message says when it was sent, so each kind of response proves it by its cause:

| Response | Counts if | Otherwise |
| --- | --- | --- |
| Acknowledgement | It covers the final entry F, which a leader appends when it learns the decision. | Earlier entries commit together with F. |
| Vote | The candidate's log has F, because a vote names that log. Or the candidate cannot have requested votes in this term before it knew the decision. | The candidate campaigns again in the next term, unless its votes are also a quorum of its logged configuration. |
| Read answer | Its request was sent under the decision, or the asker has itself committed J ([read-barrier.md](read-barrier.md)). | The read asks again. |

Pre-votes and handovers only start a campaign, whose votes obey the rule. The failure detector's quorum
only ends leaderships.

### The proof

Let V(k) be the voters that transfer k decided, and V(0) the founders. A quorum has level k if its
configuration is the final one of transfer k, or the learner or joint one of transfer k + 1. It then
contains a majority of V(k). By the rule, all its responses follow decision k; the entries of transfer
k + 1 do not even exist before that decision.

An abort has V(k) = V(k - 1), so the two levels are one, and all their quorums intersect. It does not
matter whether J is absent, uncommitted or committed. For a completion, let T(k) be the least term in
which J committed before the decision. At the decision, majorities of V(k - 1) and of V(k) have durably
accepted J and an entry of T(k). By induction over time:

1. A quorum of level k contains such a replica, which responded after it had accepted them. It
   acknowledges nothing below T(k), and votes only for a log that ends in T(k) or later, so only in a
   higher term. **Level k therefore commits only from T(k) on, and elects only above T(k).** The joint
   entry of the next transfer commits at level k, so T never decreases.
2. A quorum of level k - 1 in a term above T(k) also contains such a replica, which must have accepted J
   before it entered that term. Its leader or candidate therefore has J, and the quorum is joint.
   **Above T(k), no quorum of level k - 1 lacks a majority of V(k)**, and by the same argument for F,
   none of a lower level exists.
3. So two elections in one term share a voter set, and a term has one leader. For an entry that commits
   in term T, a later election either shares a voter set with that commit, as in plain Raft, or is above
   some T(k) >= T. Its winner then has the log of T(k)'s leader through J. That prefix has the entry:
   either the leader had it when it was elected, or it committed the entry without V(k), and so before J.

Nothing depends on the sizes of O and N or on their overlap, so the metadata group may add and remove
several voters at once. It too needs the single decision: two leaders that chose the outcome themselves
could finish to O and to N with disjoint majorities. The proof assumes that disks keep what they have
synced; old disks have their own rules, below. A replica that still runs 0.1.0 keeps the fault.

### Options

| Option | Result |
| --- | --- |
| Commit from F on, and end a candidacy when a decision arrives | Passes the first two schedules, but is unsafe. A candidate requests votes before its term is durable. After a crash it can learn the decision, campaign in the same term with the same log, and receive the old vote. The model check finds this in 46 events. |
| Request votes only after the sync | Closes that gap, but adds a sync to every failover. Not built. |
| Record T(k) in the map, and enter that term with the decision | The shortest proof. It changes the map and its commands, so it would protect nothing until all nodes are upgraded. Not built. |
| Poll a majority of the decided voters for their terms before using a decision | One gate for all three responses, but one more protocol with retries, and a leader may send no report request. Not built. |
| Treat the term after the stored one as already used | Chosen. A campaign starts only from a durable term, so a crash loses at most one. |

A cutover without faults takes no additional round trip. Writes that are in flight when the decision
arrives wait for F. An election that needs the decision, on a replica that has just restarted or is
already campaigning, takes a second round of votes.

### Stale maps

- **An outdated decision** acts like an outdated configuration: the group left that set through a joint
  entry that a majority of it holds. A log with a later map version ignores the decision.
- **A delayed step** is refused, because the final entry is written even when J was not, and
  configurations are ordered by stage within a transfer and by map version across transfers.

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
That could lose acknowledged writes; [old-disks.md](old-disks.md) describes what replaced it. A sole voter has only the
stamps: it waits for the peers that are up, and for half of the cluster.

## Tests and planted bugs

`crates/raft/tests/random_schedules` passed 30,000 seeds without and 30,000 with old disks. Of the
former, 19,846 elected a leader under a decision, 13,464 had a decision with an uncommitted joint entry,
and 935 a completion on a replica without it. The driver's random fault test passed 1,800 seeds; it has
no voter changes. [cutover-model.md](cutover-model.md) describes the model check.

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

Two further bugs cost availability, and scripted tests found them:

- With all disks full, followers dropped the first entry of a new leader, so reads timed out. A full
  follower now drops only commands.
- A restarted voter that installed a checkpoint repeated the old-disk check, and so waited for a leader
  that had died meanwhile. The vote floor now survives the restart of a group within one process.

### Why 50,000 seeds missed the stale quorum

The schedule needs a leader that hears nothing of a whole election and transfer, except the decision.
The faults healed too often, and every reconnection or failure report erases acknowledgements. Each row
adds to the one before; the numbers are failing seeds with one part of the rule removed.

| Random schedules | Seeds | Acknowledgements | Votes | Read answers |
| --- | --- | --- | --- | --- |
| Reads, changes of two voters, and independent stalls of one class on one link | 5,000 | 0 | 0 | 0 |
| Stalls concentrate on the leader's links; no audits | 5,000 | 3 | 0 | 0 |
| Faster transfers and fewer aborts; a seed had completed less than one | 3,000 | 12 | 0 | 0 |
| Followers start on the leader's side of the stall, and leave it one by one | 3,000 | 7 | 0 | 3 |
| More stalls per seed, and faster delivery of decisions | 3,000 | 20 | 0 | 1 |
| Half of the stalled leaders never resign; the others campaign after appending J | 3,000 | 129 | 6 | 25 |
| First failing seed | | 19 | 90 | 270 |

Wrong guess: that adding stalls would suffice. The distribution was tuned against known faults, so it
says little about unknown ones. The model check found all three without any guidance but its bounds.
With the rule, each of the three fault mixes passed 20,000 seeds.

The whole-cluster simulation now stalls one traffic class, or one group. The schedules need the latter,
because map updates share the class of Raft messages. Without the rule, seed 1074 was the only one of
the first 1,780 to fail, with a commit that no majority had. With a group stall as the only fault, 5 of
300 seeds failed without the rule for acknowledgements, and none of 800 with it. In 11 minutes on three
threads, no such seed failed without the rules for votes and read answers. The likely reason: the second
leader needs a link that passes a pre-vote but neither the append before it nor the vote after it, and
the stale read needs a client to read one key through one node within a fraction of a second.

## Unmeasured constants

The windows (4 MiB, and from 256 KiB for a member served from the stored log), the 1 s stall threshold
and the retention limits are reasoned, not tuned.

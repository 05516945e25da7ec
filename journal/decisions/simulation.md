# The random whole-cluster fault test

## Problem

Each crate had its own fault tests, but G1 to G9 are properties of the whole node. `docs/simulation.md`
describes the test. This entry records its design decisions and what it found. All figures come from a
shared, heavily loaded machine and the dev profile. Seed numbers apply only to the commit of that run.

## Real defects

| Defect | Found by | Fix |
| --- | --- | --- |
| A write whose response was lost was retried after its collection had been recreated, and was applied in both. | Two versions of one write | The coordinator returns an unknown outcome. |
| A disk from before a collection's creation has no WAL group for it. The replica counted as new, skipped the old-disk check, and was elected in term 1 again. | G8, by chance during a run with the planted G7 bug | A replica is new only if its id was allocated after the process's first linearizable map read. |
| A disk from when the replica was the sole voter elected itself, after a crash had erased the peers' recent WAL stamps. | G8 | A restarted sole voter first reads the current map, for up to the rebuild delay. A map that has more voters proves the rollback. |
| An old disk with a clock that was set back reused a process id, so peers accepted its WAL stamp. | Convergence | Process ids have 21 random bits. |
| A process that could not store its id, and a clock that was set back, gave the next process a lower id. Every group then rejected all its writes. | Convergence | The rejection names the used id, and the node exceeds it. One request fails. |
| The disk of an earlier incarnation made its node exit as removed, and wait for an operator. | G8 | It rejoins if a member's address leads to it. |
| A cancelled move to the trash, or a disk error of over 3 s, leaked files until the next restart. | Convergence | The reclaimer retries, and rescans the trash. |
| An undetected old disk lacked a replica that the map had published, which then never started. | Convergence | That proves the rollback, so the node rejoins. |
| A failed removal of a staging directory was repeated only when the group's status changed. | Convergence | It is retried every second. |
| After a transient error at open, a replica installed a checkpoint older than its own purged log, and never started again. | Convergence | Installs require the purged index. This was fixed independently at the same time. |

`testing/fault-tests/tests/regressions.rs` has a scripted test for each of the first seven.

Sweeps with the `simulation` profile, at about 0.4 CPU-seconds per seed, found these rarer ones. Each has a
regression test.

| Defect | Found by | Fix |
| --- | --- | --- |
| One disk error at startup kept a predecessor's files until the next restart. | Convergence | The error counts as a possible directory, and the reclaimer retries. |
| A connection reset hit the probe with which an earlier incarnation recognizes its own address, so it exited as removed. | G8 | The probe is repeated. |
| A join committed, and all voters restarted before the response. They waited for the new member's stamp verdict, and it waited for their quorum. | Convergence | A member answers a committed join from its own map. |
| After one read error, a metadata voter only tried to fetch its checkpoint from a leader, which could not be elected without it. | Convergence | It also keeps reading the file. |
| After a kill, a metadata checkpoint was visible but not durable. The next process purged its log through it, and could not start after a power loss. | Unexpected exit | The directory is synced before the checkpoint is used. |
| A founder that could never cache its map was removed. It restarted with version 1, which names no peer, and never learned of its removal. | Convergence | A node without peers probes its `--join` addresses. |

One failure was the checker's. The operator removed a member just after its disk had been rolled back to an
earlier incarnation. The process correctly exited as removed, but under the earlier id. The checker now
also looks up the host's latest id among the operator's removals.

With all these fixes, seeds 0 to 19,999 passed, in about 5 minutes on 24 threads. Each of the three full
sweeps before that had one failure, with a different cause each time. Most changes alter the schedules of
all seeds, so further sweeps are likely to find more defects of that rarity.

## An old disk that is detected late

An old disk went undetected for 7 s, until a peer with a higher stamp heard from it. By then, its node held
a new, valid replica of a shard with two replicas. The rejoin quarantined that replica, and the shard lost
its majority. The options were compared by reasoning:

| Option | Verdict |
| --- | --- |
| Give a restarted node no replica until every peer has accepted its stamp | One dead node would block rebuilds and collection creation. |
| Ignore older stamps once all replicas have caught up | One replica can still wait for the witness while another is already needed. |
| Continue if a group needs the node for its quorum | Chosen. |

Unless a voter was waived, every active replica has passed the Raft check, which needs no stamps. The node
therefore continues only if it has waived none, and waives none until all its replicas have caught up.
Until then, peers keep the higher stamp, so that a restart cannot erase the knowledge of the rollback.
Afterwards they reset it; otherwise the next ordinary restart would be found behind.

## Failures that are limits of the design

The test's fault model was changed to exclude these. The first was fixed later, and runs with old disks
use 5 s again; see [old-disks.md](old-disks.md).

- **An old disk, and no witness for a whole rebuild delay.** A and B commit while C is cut off. B is
  rolled back, and A stays unreachable. After the delay, B and C elect a leader and lose the writes. They
  cannot tell this from a plain restart of B with A dead, where waiting forever would lose the shard.
  With the test's 5 s delay, 3 of about 630 seeds did this; in one the shard map appears to have
  diverged. Runs with old disks then waited the default 60 s.
- **Half of the nodes lose their disks, and another restarts.** The restarted voter never gets the stamps
  of half of its peers, and the empty nodes cannot join without it. Nothing wrong is served, but an
  operator is needed.

## Planted bugs

Each bug was planted temporarily, and seeds ran in order from 0.

| Planted bug | Checker that failed | First seed |
| --- | --- | --- |
| The WAL skips its fsync | Unexpected exit: the WAL is corrupt after a power loss | 0 |
| No deduplication | G1: a write at two log indexes | 0 |
| A joint configuration needs only the old majority | G1: not durable on a majority | 0 |
| No read barrier | G2: not linearizable | 0 |
| No fence before a rebind | G2: the alias is not linearizable | 24 |
| Reads wait while their node is a transfer's target | G3: 199 ms against 62 ms | 131 |
| Map publication takes 3 s during a transfer | G4 | 1 |
| The target completes its transfer before it catches up | Convergence; G1; G5 | 0; 3; 10 |
| Staging directories are never discarded | G6: a leaked file | 3 |
| No node majority check | G7 | 105 |
| No old-disk check | G8: elected without a committed entry | 1 |
| A read omits a failed node's shards | G9: existing keys are read as absent | 0 |
| A hedged read keeps both results | G9: a key appears twice | 0 |

The first G5 checker required only the entries from before the transfer started. Any checkpoint has
those, so it now requires all entries before the joint configuration. The G3 bug is found late,
probably because hedged reads avoid a blocked node.

## The linearizability search

A write with an unknown outcome is concurrent with everything after it, and a run has hundreds. The
checker bounds such a write by the first read that returned it. Otherwise the write is a pending credit
that a later step may consume.

That was not enough. A stall releases up to 32 concurrent requests, many on one key: 4 of 380 seeds ran
for over 20 s of CPU and used over 1.5 GB. Two exact reductions removed those cases. A read is dropped if it
encloses an equal read, and a value cannot be overwritten while reads of it remain.

With 26 clients, 18 of the seeds 0 to 400 of the F05 tests still did not finish in 10 s, against 0.5 s for a
typical one. The search now first tries the writes in the order of the log indexes that their responses
returned, and all 401 finish. That order is only a hint: if it fails, the full search decides.

The first version also reported false violations: a filtered deletion can match an upsert that no read
returned. A property test now compares the checker with a search of all orders on 30,000 histories.

## The G3 checker

The first version compared the maximum read latency of the moving shards themselves, with 1 ms links. It
failed at 22 ms against 8 ms, and at 6 ms against 2 ms. G3 is about unaffected shards, and at that scale
one extra hop doubles a latency. The checker now measures a second collection, with links of 4 to 6 ms,
and requires of the moving shards that no request fails.

## One process per seed

A node's components reference each other and are freed only when the process ends. The sweep therefore
starts one process per seed. The release profile cannot run it, because the simulator stops a node by
unwinding; the `simulation` profile can.

## Two open seeds

At `1775145`, 19,998 of 20,000 seeds passed. See [learner-hid-awaited-voter.md](../bugs/membership/learner-hid-awaited-voter.md) and [checker-did-not-finish.md](../bugs/tests/checker-did-not-finish.md) for the others.

- 13288: after an old disk beside reboots, a node waits for the replaced peer, and the join waits for the metadata group. Neither ends in 180 s.
- 18728: the linearizability check had not ended after 7 minutes, and was stopped. `not-shipped/simulation.md` has a similar case.

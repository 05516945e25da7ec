# Point-in-time restore

## Problem

After a bad feed, the restore of a backup repaired 45,272 prices but lost 659 good later updates. A restore to a time must have every
write that was acknowledged before it and none that was sent after it, also from the store alone.

## Design

A restore to a time is the restore of a backup, in which each founder replays archived log entries before it commits its install.
Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The time of an entry | The coordinator appends its clock to the command. A replay ends before the first later entry, so the running maximum is the time of the log, and rises across leaders. | The leader's clock: the same bound, but it changes the entries of all collections or needs a second fence. A time entry per second: a tolerance of 1 s. Apply times in memory: a lagging follower that becomes the leader dates writes after their acknowledgement. |
| Where the time is stored | After the encoded command, which every decoder but the state machine ignores | A new variant of each write: five places match on writes or on their first bytes. |
| Who knows what is archived | A cursor in the replicated state, which the leader advances by a log entry | Listing the store after an election: followers could not retain their logs. |
| Idle shards | An empty segment every 4 s, which replaces the previous one | An overwritten head object: a delayed write regresses it, and a restore needs a second kind of read. |
| Forks and missing objects | Each segment's name has the id of its predecessor | Index ranges: recoveries and old disks reuse indexes and terms. |
| What is archived | Entries with their request ids. The replay deduplicates from the table in the backup. | Applied writes only: their outcomes are not in the WAL. |
| Parameters and indexes at a time | The fence of each change has a copy of the parameters | A history of map versions per node: its times are those of receipt, and a crash loses them. |
| Who replays | Every founder, as after any other sequence of entries | One node, into a temporary snapshot: a second copy, and a coordinator that must not crash. Proposals to the target: it would show partial data, and versions would differ, which writes by filter compare. |
| A store outage | Replicas retain their logs within the budget of transfers. Beyond it the chain ends, and a new backup starts the next window. | Blocking writes. A spool directory: a second copy of the WAL. |

**Why the cut is right.** An entry's time lies between the sending of its request and its commit. All entries before an acknowledged write
were committed before the acknowledgement, so none of them ends the replay. A write sent after the time ends it at the latest.

**Why a segment covers a time.** The leader reads its clock, passes a read barrier, and uploads all applied entries. So the chain has every write
that was acknowledged before that reading.

**Why no write lacks a time.** The entry that starts a chain also fences the maps without the schedule, and an applied write without a time ends the chain.

**Why a backup and a chain belong together.** A scheduled backup records each shard's segment from before its capture, and the one that has the
hash of its manifest. A replay must pass through both.

## Splits

The first version (adaf0291) ended a parent's chain at its cutover, and waited for a backup of the children. The gap was a few seconds, but
until that backup was complete, nothing after the split could be restored. For 40 TB that is hours, so the store alone missed its 10 s.

| Option | Result |
| --- | --- |
| Replay the children's writes onto the parent's layout | Rejected by reasoning: two children reuse versions, which writes by filter compare. |
| Delete the siblings' points first, as a live child does | Rejected by reasoning: a live child gets the outcome of each write from its parent. The archive has no outcomes, and one missing id rejects a whole batch. |
| Replay the whole parent, delete the siblings' points, and continue with the child's log | Chosen (f23c02bd). Each child's founder holds a whole parent for a while, so a split still causes a backup. |

The cutover freezes the parent's cursor. Its last segment names the seed and the number of the children's chains, and every replica of a child
derives the same first cursor from the parent's state, so no entry lies between the chains.

## Wrong guesses

| Guess | What showed it | Change |
| --- | --- | --- |
| A new replica can wait for the archive through the source of its checkpoint | 4 of 200 random seeds had a gap. In the one that was traced, the source crashed, which ended the wait, and drops then left only the new replica. | It asks all replicas. 2 of 400 seeds remained. |
| A low disk should retain nothing for the archive | Both remaining seeds had full disks. Disks fill evenly, so a low cluster would have had gap after gap, each with a backup. | It retains entries while the cursor has advanced within 15 s. None of 61 seeds with splits then had a gap; the others were not counted again. |
| A restore needs only the last backup before its time | After all clocks had been 48 hours ahead, `latest` chose the backup from that period and lost later writes. | `latest` ignores backups from the future, and a restore falls back to any backup that covers its time. |
| A deleted collection ranks above an alias with its name | An independent test ended the runbook for a bad feed with such an alias, and `latest` then restored the bad feed. | The deleted collection serves only the times until the end of its last window. |
| `latest` is the end of the last window | While uploads failed, it succeeded with an older time, although the collection had later writes. | For a collection that still has its schedule, `latest` is the present or an error. |
| Each change has a fence in the archive | The same test added a vector name at a cutover. Its fence followed the parent's last archived entry, and the restore lacked the name. | The cutover also carries the parameters. |
| The children's cursors show that the archive is complete | It deleted a collection just after a switch, before the parents had uploaded their last segments. | A deletion and the removal of a schedule wait for those segments. |
| One attempt suffices to log a parameter update | It updated a collection without a quorum, got status 200, and later restores lacked the update. | With a schedule, an update is fenced like an index change: leaders repeat the fence, and the request gets 504 without it. |

## Measurements

Three nodes, the client and SeaweedFS shared 4 CPUs of a busy machine, so only CPU time and correctness mean much. The release build had no LTO.
The collection had 100,000 points of 256 dimensions in 4 shards with 3 replicas. Each write was an upsert of 10 points.

The CPU time of all nodes per write, at 100 writes/s, in alternating periods of 16 s. The store's CPU time is excluded.

| Without a schedule, ms | 6.81 | 6.88 | 7.01 | 7.39 | 8.36 | 7.66 |
| --- | --- | --- | --- | --- | --- | --- |
| With one, ms | 7.29 | 9.31 | 7.45 | 8.04 | 7.74 | 7.74 |

The median difference is +7%, and the range is -7% to +35%. Each period with a schedule began 2 s after a backup, and the cause of the outlier is unknown.
A time adds about 10 bytes to a command.

| Step | First run | Second run |
| --- | --- | --- |
| Writes and searches during a restore to a time and a split | 4,538 and 1,463 | 2,077 and 831 |
| Failed requests | 0 | 0 |
| The restore under load, with about 30 s of log | 35.6 s | 12.8 s |
| Points with a revision that the client's record excludes | 0 | 0 |
| Write p99 before and during that restore | Not recorded | 30 ms, 56 ms |
| The window's end before the kill of all nodes | 0.8 s | 3.6 s |
| Restores to a time in a new cluster | 24.9 s, not checked | 9.2 s twice, 0 wrong points |
| The restore of a backup without a replay, in that cluster | Not run | 5.1 s |

The first run's client aimed at 100 writes/s and reached 61; the second sent 50.

## Verification

450 random seeds passed, a third of them with splits. Each of five planted bugs failed a scripted test: no deduplication in the replay, no
retention, none on a low disk, no wait of a new replica, and no version offset after a split.

The two new tasks of each node watch the map, and `tokio::sync::watch` draws from the simulator's random numbers. So earlier seeds keep their
scenarios and workloads, but not their traces.

## What remains

This list is that of release 0.4.0. [The cluster's time](cluster-clock.md) and [the histories of an archive](archive-histories.md) have since replaced the use of
local clocks and the choice among forks, a split waits for the store, and `backup verify` reads segments.

- No shard of several GB and no day of log has been replayed. A replay is one task per replica, and validates its points before and after.
- A restore shows all its bytes as staged during the replay, and restarts the replay after a crash.
- A wrong clock is not detected. A node that is an hour ahead ends replays early for that hour, without an error.
- A shard without a quorum ends the window of its whole collection until it returns.
- A split during an outage of the store leaves a gap, because the parents are retired without their last segments.
- The buffers of uploads, 32 MiB per node or two copies of one larger entry, are not in the memory account.
- Segments are not compressed or merged, and `backup verify` does not read them. A directory store keeps the temporary file of an interrupted segment.
- Collections that are deleted or unscheduled never expire.

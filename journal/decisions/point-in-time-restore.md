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

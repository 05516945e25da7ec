# Pacing a write flood for a lagging voter

## Problem

Under 100 writers of indexed text on four nodes of 1 GiB, two of seven restarts were not ready after 30 s. One became ready 4 s after the load had ended.
Similar loads on 0.3.0 took at most 17 s.

0.3.0 was ready once it had applied the commit index of its start, however far behind it was by then. Readiness now also needs a
[lag](replica-lag.md) under 2 s, because stopping the next node would otherwise stall all writes. In a flood, the other two replicas accept
writes as fast as they can apply them, so an equal third one never gains on them, and a slightly slower one falls behind without limit. The wait is correct, but nothing ends it.

## Design

From cluster version 5, a voter with a lag reports its applied index to the other voters. The leader compares its rate with its own.

| Step | Rule | Why |
| --- | --- | --- |
| Start | The lag is 2 s, the voter makes progress, and the leader has had a backlog for 3/4 of the last 10 s. It either refuses writes already, or the voter has been less than 25% faster for 10 s. | Below the capacity, one slow disk must fail no write. |
| Limit | An eighth of the leader's recent rate, in estimated cost. No write is delayed by more than 10 s. | The writers lose the voter's backlog at any fraction, and a low one shortens the time without redundancy. |
| Handover | The leader reports its limit, and a successor keeps it. | An overload moves the leadership every 10 to 20 s. |
| End | The lag is below 250 ms. | |
| Abandonment | For 20 s, the voter has had less than half of the leader's earlier rate, or a fifth after a start. The next attempt follows after 5 minutes. | The controller replaces such a replica. |

## What failed

The figures are from the simulation of `restarted_node_becomes_ready_during_a_flood`: equal disks of 2 MiB/s, 30 writes per second, and an outage of 4 s at twice that load.

| Attempt | Result |
| --- | --- |
| Half the rate while a voter has a steady lag. It was built and removed before 0.4.0. | A lag starts at zero and grows by one second per second until the initial backlog is applied, so its trend cannot tell a restarted replica from a slow one. The pacing ran for 4 s of 200 s. |
| Half the rate, after 10 s of measurement by one leader | Each handover started the measurement again. The voter applied only 12 to 16 writes per second. |
| Reading a whole flow control window of old entries at once, instead of 128 KiB | The guess was that the catch-up waits for the leader's disk. It gained 3%, and was removed. The voter's disk is the limit, probably because it also reads each entry back and extends its log. |
| A quarter of the rate | It gained 10 entries per second on a backlog of 1,230, and was 475 behind after 100 s. |
| One threshold for abandonment, and a limit per leader | Two of four seeds were ready within 100 s. A new leader admitted 15 s of unpaced writes, and an equal voter counted as too slow. |

## Result

With the pacing alone, the node was ready after 36 to 112 s over eight seeds, and the test's limit is 100 s. A trace showed a start of 20 s, a backlog of 1,200 entries, and a replay of
15 to 20 entries per second. Compactions wrote about 40% of the voter's record bytes meanwhile, although the replay was about to replace those records.

These are the seconds until readiness for the seeds 1 to 8. All rows include the [admission during a handover](../bugs/writes/small-writes-with-a-high-cost.md#a-handover-bypassed-the-admission).

| Variant | Seconds | Decision |
| --- | --- | --- |
| Pacing | 51 to 86 | |
| No compaction during the replay | 34 to 56 | Chosen |
| The replay reads 1 MiB ahead, instead of 128 KiB | 39 to 58 | Needs a buffer and its memory |
| Both | 36 to 55 | The read-ahead adds nothing |
| The start does not read large unapplied entries again to find configurations | 27 to 57 | Not kept: it guesses an entry's kind from its size, and a missed configuration is unsafe. The WAL's index would have to store the kind |
| That, and no compaction | 24 to 49 | |

So a replica starts no compaction while it applies entries from the WAL and has not caught up since its start, unless disk space is low. Its garbage can grow by the size of that backlog.
After the catch-up, the shard had 97% to 116% of its earlier rate. The 17 s of 0.3.0 are not comparable, because that node was ready while it still lagged.

## Costs and limits

- A flood runs at the rate of the slowest voter that has at least half of the others' rate. During a catch-up, it has an eighth, and further writes get 429.
- A far slower voter costs a flood 20 s of that in every 5 minutes.
- Below the leader's capacity nothing is paced, so a replica with half to all of the load's rate still lags forever. Replacing one whose lag has grown in three consecutive windows was not tried.
- With two lagging voters, only the one that is further behind counts.

**Tests.** `restarted_node_becomes_ready_during_a_flood`, which was an expected failure, and `compactions_wait_for_the_replay_after_a_restart`. `saturated_shard_runs_at_the_rate_of_a_slightly_slower_voter` and
`writes_wait_neither_below_the_capacity_nor_long_for_a_far_slower_voter` run the rules against a model.

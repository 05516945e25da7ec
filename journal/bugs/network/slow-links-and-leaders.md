# A saturated link kept its leadership, and slow followers took one

**Found by** reading the limits of [the rule for slow links](../../decisions/replica-lag.md#leadership), and then shown in the simulator.

**How it showed.** Under 20 upserts per second:

| Links | Before | Now |
| --- | --- | --- |
| The leader's has 210 Mbit/s, for writes of 130 Mbit/s | It kept leading. 16 upserts committed per second, the others failed, and reads took up to 326 ms | It yields after 4 s, and all 20 commit |
| Both followers' carry 90% of the writes | One of them led for 5 minutes. The commits fell from 18 to 9 per second, and reads took 1 s | The leadership returns after 5 to 10 s |

**Cause.** The write window keeps a queue near 200 ms, so on a fast link it never reached the threshold of 400 ms. And a leader cannot tell its own slow link from slow links of all followers.

**Fix.** A leader also yields after 50 more ticks with a delay of 100 ms than without. Having yielded, it compares its successor's rate of entries over 5 s with its own. If that is no better, it accepts the
leadership again, and the congested successor hands it back. So a bulk load that saturates all links ends with its original leaders.

| Tried or rejected | Result |
| --- | --- |
| 100 ticks in a row with that delay | Never reached: the window oscillates, and empties the queue every 0.7 s. |
| Not yielding to followers with slow heartbeats | Not built. With three nodes, the leader's own round trips are measured only by those followers. |
| Sending to one follower for a few seconds, to see whether the rate doubles | Not built. The other one would become `lagging`. |

**Tests.** `leader_yields_if_its_saturated_link_is_too_fast_for_late_receipts` and `leadership_returns_unless_its_successor_replicates_faster`.

**Cost.** A bulk load that saturates the network, or steady writes over round trips of 100 ms, cause two handovers per shard and backoff. That was not measured on real machines.

**Limits.** At 1.2 Mbit/s, the smallest write window alone takes over 3 s. The handover back then ran into elections, and ended on the other slow follower in both runs. A leader whose link
carries over 90% of its load keeps leading, because its successor is not 10% faster.

# A paused machine dated writes too early

**Found by** an independent, model-run test of the cluster clock.

**How it showed.** One machine of three is paused for 15 s, and both of its clocks stop, as in a paused VM. A restore to a time in the pause returned 200 with
4 writes that were sent through that node 10 s after that time, in 3 of 3 runs.

**Cause.** The node extrapolates its peers' samples with its monotonic clock, so they are all behind by the pause until its next round. Nothing local shows
such a pause: the wall clock and the monotonic clock still agree.

**Fix.** From cluster version 5, the shard's leader appends its own reading of the cluster's time as `CommandStamp::LeaderTime`, and the command has the later of
both times. Both lie between the start of the request and its commit unless they are too early, so the later one is right if either is. The leader neither waits nor sends for it.

| Other option, rejected by reasoning | Result |
| --- | --- |
| End the replay at the first segment that starts after the time | Wrong by up to a round of 4 s, and idle segments are deleted. |
| Replace the coordinator's stamp | The leader would have to decode each write to find it. |
| Wait for a round that starts after the request | Exact in every case. But it adds a round trip to each write, and all nodes sample the same four peers. |

**Cost.** With a backup schedule, about 11 bytes per command and one copy of it on the leader. Neither was measured.

**Still open.** Both times are too early if the paused node also leads the shard afterwards: with one replica, or after a pause that is too short for a failover.
A leader without a sample from the last 60 s, or in a tie, adds no time. The remaining option is to carry clock readings in the majority round that each write
already awaits (G7). It was not tried.

**Tests.** `leader_corrects_the_time_of_a_coordinator_whose_clocks_have_stopped`. `backups/paused_leader_dates_write_too_early.py` shows the open case.

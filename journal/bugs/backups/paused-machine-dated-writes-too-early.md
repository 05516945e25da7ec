# A paused machine dated writes too early

**Found by** an independent, model-run test of the cluster clock.

**How it showed.** One machine of three is paused for 15 s, and both of its clocks stop, as in a paused VM. A restore to a time in the pause returned 200 with
4 writes that were sent through that node 10 s after that time, in 3 of 3 runs.

**Cause.** The node extrapolates its peers' samples with its monotonic clock, so they are all behind by the pause until its next round. Nothing local shows
such a pause: the wall clock and the monotonic clock still agree.

**First fix, since removed.** The shard's leader appended its own time as `CommandStamp::LeaderTime`, and the later time counted. Both are too early if the paused node
still leads the shard: a restore had 45 points instead of 30 with one replica, and also with three replicas beside a dead node, where no failover is possible. The stamp is still decoded.

**Fix.** Each write already awaits heartbeats of the node majority that are sent after its arrival (G7). From cluster version 5 their responses have the responders' wall clocks, also through
a delegate. If one is over 100 ms ahead of the cluster's time, the next read waits for new samples. So a stamp precedes no correct responder's clock by more than that.

- A clock that stays ahead is remembered, so it costs one round and not one per write.
- A round without a peer's clock, as on the founder of two nodes, proves nothing. Each write then waits for samples.
- Fences, cutovers, `latest`, the last flush and the time of a backup had the same fault, and now await a majority round. With the old time, `latest` found the cursors current and omitted acknowledged writes.
- The sample of a dead peer is kept to outvote a jump. After a pause it is as early as the local clock, and the two outvoted the only correct one. A peer's `stable_instant` moves back only if the
  local monotonic clock has stopped. That proves the pause, drops the kept samples, and corrects the node's vote.

| Other option, rejected by reasoning | Result |
| --- | --- |
| End the replay at the first segment that starts after the time | Wrong by up to a round of 4 s, and idle segments are deleted. |
| Wait for samples that are taken after each request | Exact. But all nodes sample the same four peers, each of which would get 15,000 calls/s on 120 nodes. |
| Responders report the cluster's time | All nodes would need samples at all times, and medians of scattered clocks differ, which would cause a round per write. |
| A delegate returns only the latest clock | A clock that is ahead on the paused node would hide the others. |

**Cost.** 11 bytes per response of a majority round, and as many per responder in a delegate's response. The leader no longer copies each command. With a schedule, the founder of two nodes
waits one round trip per write, and fences, cutovers and backups need the node majority. Nothing was measured.

**Limits.** Pauses below 100 ms are not detected. The kept sample still wins if the only other running node has restarted during the pause.

**Tests.** `leader_whose_clocks_have_stopped_dates_no_write_too_early`, `coordinator_whose_clocks_have_stopped_dates_no_write_too_early` and
`latest_has_every_write_through_a_node_whose_clocks_have_stopped`. The simulator cannot stop one monotonic clock, so `backups/paused_leader_dates_write_too_early.py` and
`backups/paused_node_trusts_dead_clock.py` do that on real processes.

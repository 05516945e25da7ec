# A restarted node misjudged a peer that had died before its start

**Found by** an independent, model-run test.

**How it showed.** The restarted node's countdown for the dead peer stayed at the full rebuild delay. It reported shards as `degraded` for good, while other nodes reported `healthy`.

**Cause.** A peer that the process had never heard had no downtime, and the overview took that for zero. The controller used the start of its own leadership instead, so it did rebuild, but each
election started its countdown again.

**Fix.** `PeerStatus::get_downtime` counts from the first heartbeat that the process sent to such a peer. All callers get that value.

**Cost.** None. For one rebuild delay after its start, a restarted node still shows a longer countdown than the others.

**Test.** `restarted_node_counts_the_downtime_of_a_peer_that_died_before_its_start`.

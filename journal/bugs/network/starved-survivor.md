# Requests failed beside one dead and one starved replica

**Found by** runs on 72 and 120 virtual machines, and reproduced on one machine by an independent, model-run test.

**How it showed.** The loss of one node failed 25,235 searches, and that of a rack 5,145 requests, with a collection change of 2.7 s. On one machine, a CPU quota of
60% of a survivor's earlier use failed 22% to 82% of all searches.

**Causes.**

1. The healthy replica's barrier waited for the starved one, so both looked equally slow, and the starved one got half of the scans or more.
2. Each partner sent the starved node up to 1,000 barrier requests per second.
3. Its late heartbeats closed all its connections, which took the quorum from the shard.
4. It kept its leaderships, and remained a delegate for the searches of others.

**Fix.** [Routing omits the barrier's time](../../decisions/read-routing.md#one-cost-without-the-barrier), [a peer has few barrier requests in flight](../../decisions/read-barrier.md#requests-in-flight),
[a late heartbeat closes nothing](../../decisions/suspect-peers.md), and [a slow node gives its roles up](../../decisions/slow-machines.md#a-starved-machine). That last entry has each change's gain.
The script with the CPU quota went from 2,196 failed searches of 9,995 to none, and the starved replica from 48% of the scans to 2%.

**Cost.** See those entries. Searches beside such a shard still take one round trip to the starved node. Nothing was repeated on many machines.

**Tests.** `starved_nodes.rs` in the fault tests, `a_slow_peer_gets_four_requests_per_round_trip`, `late_heartbeats_cause_no_handshake_and_no_relay` and
`peer_whose_round_trips_grow_gradually_fails_no_call`. Each fix was switched off alone, and its test failed. From seed 2,000,000, the random simulation starves a node.

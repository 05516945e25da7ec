# The packets that are no part of a search

## Problem

On 120 machines at 4,000 searches/s and 750 writes/s, about 140 of a search's 242 packets were barriers, heartbeats, majority rounds and acknowledgements. The target was 90 in all.
A packet cost about 100 µs in the network's tunnel, and nearly as much in the server. The three nodes that ran majority rounds sent 14,000 to 18,000 packets/s.

## Counts by kind

The simulator ran 120 nodes and 64 shards at those rates for 1.2 s, with round trips of 2 to 6 ms. One binary had temporary switches, and counted calls and messages by name. No request failed.
The simulator has no TCP, so the packets are calculated: two for a call on a busy connection, three for one on an idle connection, and two for a lone message.

| Kind | Calls or messages before | After | Packets per search before | After |
| --- | --- | --- | --- | --- |
| Barrier requests | 62,118 | 22,900 | 26 | 9.5 |
| Monitoring heartbeats | 35,676 | 17,890 | 22 | 11 |
| Heartbeats of majority rounds, and their cancellations | 22,729 and 11,269 | 12,797 and 0 | 15 | 6 |
| Watermarks and their responses | 28,560 | 0 | 12 | 0 |
| Raft batches and proposals | 6,495 | 6,434 | 2.5 | 2.5 |
| Keepalive probes, estimated for 190 idle connections per node | | | 8 | 4 |
| Request history, calculated | | | 2 | 2 |
| Sum | | | **87** | **35** |

24 real processes confirmed the factors: an idle node sent 133 segments with data and 68 pure acknowledgements per second. Its keepalive segments fell from 27 to 14.

Wrong guess: that the 1,000 packets per second and node that do not depend on the load were all heartbeats. Almost half were the [watermarks](old-disks.md), which each node with a new WAL record announced to every other once per second.

On 120 machines, together with the delegation of wide searches, a search then cost 73 packets at 4,000/s. The median node sent 1,900 packets/s, and the busiest 9,500.
At 3,000/s, the write p50 was 28 to 30 ms instead of 36, and the p99 63 to 89. **No change was measured alone there.**

## Barriers

With one request in flight, a read needs up to two round trips. At 3 ms each, most reads exceeded the 5 ms after which they ask every voter.

| Variant | Requests | Search p50, p99 in virtual ms |
| --- | --- | --- |
| Before | 62,118 | 25, 33 |
| The delay is three mean latencies, between 5 and 20 ms | 39,218 | 25, 34 |
| Also one request per three round trips, at most 8 ms apart (chosen) | 22,900 | 28, 38 |

Pacing thus saves 7 packets per search, for **3 to 4 ms**. A token bucket lets the first eight requests pass, and only queries that were queued behind a request wait.
It uses the heartbeat's round trip, which excludes the queues of the foreground threads, and is off below 1 ms. A silent peer now delays the reads that discover it by up to 20 ms instead of 5, plus the pacing.

The retries had a side effect: they opened the connections to all voters. Without them, a hedged search in `slow_machines.rs` took 7.2 normal latencies against a limit of 7, presumably for a handshake. It passes since those connections open when a group starts.

Not built: a request that rides on the answer to the peer's request. Only pairs that ask each other gain, and followers mostly ask their leaders. That is a quarter of the barrier's packets by calculation.

## Heartbeats

| Option | Result |
| --- | --- |
| Idle peers get one per 1.2 s instead of 0.6 (chosen) | Saves 9 packets per search. Clusters of up to 41 nodes are unchanged. |
| 1.5 s | Saves 1.8 more, but leaves a bare majority only 0.4 s of the 1.9 s in which it must be heard (G7). |
| One exchange for both directions | Not built. Its last message still needs a pure acknowledgement, so four packets replace six. One node's own connection would go untested. |
| Any received frame counts as life | Not built. It proves no round trip, and idle pairs exchange no frames. |

Four things depended on the shorter interval:

- A follower must notice its dead leader. A peer with messages in the last 2 s keeps 0.6 s, which Raft's audits ensure.
- A coordinator's first write to a dead leader waits for the heartbeat timeout. So such an active peer reports a heartbeat that is 150 ms late to all nodes, which then send their own.
- A mean of eight round trips would have found a slow node half as fast. It now covers 5 s, and at least four samples.
- A retry gave a peer up 1 s after it was last heard, which could now precede its first late heartbeat. The second now counts from that heartbeat.

After a leader's power loss among 120 simulated nodes, with 1,500 writes in the next 2 s, and four seeds:

| Idle interval | The last node's detection in ms | Slowest write in ms | Writes over 300 ms |
| --- | --- | --- | --- |
| 0.6 s | 570 to 730 | 481 to 551 | 21 |
| 1.2 s, with reports | 500 to 580 | 411 to 614 | 18 |

A fifth run, without pacing, had a write of 630 ms. A node with no replica and no calls is noticed up to 0.6 s later than before.

Wrong guess: the first test of the reports passed without them. Simulated nodes start at one instant, so all sent their idle heartbeats to the victim in the same early tick. It now has two victims, half an interval apart.

The accepting side of a connection sends keepalive probes after 20 s instead of 3. It releases a dead peer's incomplete requests that much later, and one lost probe resets an idle connection.

## Watermarks

A peer that has accepted one watermark of a process gets the later ones in the packet of a heartbeat, and does not answer. Each witness is up to one heartbeat interval further behind: 0.1 s in a small cluster, and 1.2 s in a large one.
Informing a few peers per second was not built, because a restart waits only for half of them.

## Majority rounds

A round asked the other half of the nodes after 5 ms, which the answers of the first half always exceeded. It then cancelled those calls, and each cancellation caused a monitoring heartbeat.
It now asks a majority and an eighth, and the rest only after 5 ms plus a round trip without any answer. A failed call is replaced at once, and spare calls get until the next round.
On 33 simulated nodes, an upsert causes 51 socket writes instead of 108.

The simulated write p50 stays at 33 ms, of which about 10 are the wait for the next round. Not built:

- Rounds every 12 ms instead of 20 would save 4 ms, for 3.5 packets per search and 11,000 packets/s on three nodes.
- A tree of relays would spread a round's packets, but add a round trip. Every round needs a message from each node of a majority, so none saves packets.

## The CPU time of a write

Six processes on a shared machine served 533 searches/s of 1536 dimensions, with and without 100 single-point writes/s. A write added 3.1 ms, before and after these changes: 1.95 on the foreground threads, which includes
its effect on later searches, 0.57 for the WAL's commits, and 0.54 for its majority round. In the difference of two noisy profiles, context switches and disk submissions came first, and no function of the write path had 0.05 ms. Nothing was changed.

Raft's commit notifications are under one packet per search, and followers need them to apply what a barrier has named. They stay.

## Beside a starved node

`measure_starved_node.py --role leader` ran one debug binary with and without the changes at the same time, twice, on a machine with a load average of 116 to 150. No request failed, and the recall was 1.0.

| Phase | Search p99 in ms before | After | Packets of the starved node before | After |
| --- | --- | --- | --- | --- |
| No fault | 196, 87 | 188, 78 | | |
| A starved leader | 332, 109 | 220, 88 | 19,800, 19,100 | 14,200, 14,600 |
| Beside a dead replica | 436, 146 | 440, 140 | 23,400, 22,100 | 22,600, 17,800 |

The p50 without a fault was 47 and 23 ms before, and 60 and 21 after. A machine that is short of CPU time has round trips over 1 ms, so pacing may have caused the first difference.

## What remains

Heartbeats, keepalive probes and the request history still run between all pairs, and are half of the 35 packets. The heartbeats can go only if a node learns from the majority rounds that it is in the majority.

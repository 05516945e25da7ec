# Searches over 40 nodes

## Roofline

80,000 searches/s on 120 nodes with 3 replicas are 26,700 parts per second and node, whatever the node count. On 8
cores a part may cost 300 µs, including the network. It carries 7 kB, which is 1.5 Gbit/s each way, and needs four
messages: a request, a response, and two for the barrier. A pair of nodes exchanges only 220 parts per second, so
the transport finds nothing to batch.

`docs/capacity.md` describes the machines. All figures are single runs of 7 s.

## What each change gained

The first run, on 36 nodes, cost about 1,500 µs per part. The wrong guess was that messages would dominate. In fact
each node converged on its own top 10, which gave a merged recall of 0.990. Multiplying the stop tolerance by 4 or 12
gave 0.913 or 0.809. `SearchScope` now derives the tolerance from the node's share: 790 µs at 0.953, measured
together with other changes to the index.

36 nodes, 10,000 searches/s, recall 0.952 in every row:

| Variant | Server cores | Tunnel cores | p50, p99 in ms |
| --- | --- | --- | --- |
| Reduced limits, no coalescing | 2.59 | 0.58 | 57, 182 |
| Coalescing, up to 8 tasks per batch | 2.49 | 0.45 | 43, 93 |
| Coalescing, one task per batch (two runs; the base of the following rows) | 2.40, 2.43 | 0.45 | 40, 80 and 41, 72 |
| Full limits on every node | 2.75 | 0.45 | 45, 83 |
| Four batches in flight before a search waits | 2.47 | 0.49 | 45, 108 |
| Avoiding nodes that answered 1.5 times slower than the mean | 2.34 | 0.46 | 37, 61 |
| The same, and hedging at 2 instead of 4 times the mean | 2.42 | 0.47 | 42, 101 |

Kept: coalescing, reduced limits and avoiding slow nodes. Coalescing adds up to 10 ms, so it starts at 8 nodes per
search. [search-delegation.md](search-delegation.md) describes how batches fill, and [wakeups.md](wakeups.md) what one message costs.

## Cost of a further node

With one point per shard and 24,000 searches/s, the servers together used 805 µs per search on 12 nodes (4 per
search), 1,635 µs on 36 (12) and 5,350 µs on 120 (40). A further node thus costs 104 to 133 µs, against a goal of
25, and the tunnel another 54 to 73. This includes heartbeats and reading one point. With data, the code scan takes
14% to 21% of the profile, context switches about 9%, and no other function over 5%.

## A second run on 120 nodes

The first capacity runs, which `docs/capacity.md` has replaced:

| Nodes | Searches/s | Recall@10 | p50, p99 in ms | Cores per node: server, tunnel | Busiest server / mean |
| --- | --- | --- | --- | --- | --- |
| 12 | 16,000 | 0.970 | 59, 112 | 4.7, 0.6 | 1.17 |
| 36 | 10,000 | 0.952 | 37, 61 | 2.3, 0.5 | 1.37 |
| 120 | 8,000 | 0.961 | 52, 111 | 2.3, 0.5 | 1.44 |
| 120 | 16,000 | 0.961 | 70, 138 | 3.6, 0.5 | 1.40 |

Cheaper searches later raised the capacity of 12 nodes to 30,000. The wrong guess was that 120 would gain as much. Their
servers used 2.51, 3.54, 3.85 and 4.15 cores at 10,000, 16,000, 18,000 and 20,000 searches/s: still 0.5 ms per part, but at a
recall of 0.977 instead of 0.961. The gain to 20,000 came with a more even load. Without data the servers used only 0.9
cores at 24,000, so the index dominates, and the next step would be a stop tolerance that aims at a merged recall of 0.95.

Also observed, and not changed:

- 19 shards on 36 nodes in six racks got 19 distinct replica sets, where 12 would do. 64 shards on 120 nodes got the best 40.
- Two nodes trained the codebook for 10 million points at the same time, for 95 s. The second result was refused.

## A score bound from a sample of the nodes

A part cost 630 µs on 16 processes with 50,000 points each: about 30% for scanning, 12% for refining estimates, 25%
for reading vectors and payloads, and 22% for messages. Each node reads its own best four or five points, of which
few survive the merge. So a prototype searched an eighth of the shards first, and gave the fifth best score to the
other nodes as a bound on their candidates. The merge verified the bound, and otherwise repeated the search.

On 32 processes with 600,000 points at 250 searches/s, a search took 22.4 and 23.1 ms of CPU time with the bound, and
22.5 and 26.5 ms without, at equal recall. File reads fell from 3.0% to 1.4% of the profile, but refinement stayed the
same, and wakeups rose from 7.4% to 9.0%. That does not justify a second round trip, so the prototype was dropped.

## Idle cost

Heartbeats every 100 ms would be 40,000 messages per second on each of 1,000 nodes. Now a peer gets that rate only
while traffic to it is unconfirmed, and otherwise one every 5 ms times the node count, up to 600 ms. G7 rules out a
much longer interval. An idle simulated node sends 4.1, 8.4 and 37 kB/s among 60, 200 and 1,000 nodes.

200 simulated nodes took 10 GB, with 256 KiB of buffers per control connection. With buffers of 256 bytes, 1,000
nodes took 16 GB.

## Not built

- **Two-phase rescoring with quantized queries.** By calculation it halves the bytes and cuts vector reads from over
  160 to about 25 per search, for a second round trip and views that outlive a request. It becomes necessary when
  vectors exceed the page cache, which these runs did not reach.
- **Even load.** The busiest of 120 servers uses 1.4 times the mean, and the cluster saturates with 40% of its cores
  idle. Placement gives all copies of a shard to nodes with equal replica counts, so routing cannot move load from
  nodes with two replicas to nodes with one. The machines' speeds differ too; the two causes were not separated.
- **Two-level aggregation and zone-local searches.** Neither reduces the parts per node.

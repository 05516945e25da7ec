# Choosing replicas, retrying and hedging

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

A search needs one replica of every shard, pays for each node that it contacts, and ends with its
slowest node. Retries and hedges must never omit or repeat a shard (G9). There were three designs:
a choice per shard (0.1.0), covers drawn from a load model, and kept covers, which remain.

## First design: a choice per shard

Each shard went to a node that was already chosen, and otherwise to its least loaded replica. That finds the smallest
cover only while replica sets are identical.

The busiest of 120 servers used 1.4 times the mean CPU time. A coordinator has about one read pending per node there,
so it cannot see load. It also avoided a node for 20 times any latency above 1.5 times the mean, which on a noisy
network selects by chance. Nodes now report their CPU utilization in heartbeats, and a read of 8 or more nodes draws
each replica with the weight `cpu^-k latency^-l (1 + pending)^-p`.

30 machines of 2 vCPUs (`rack-replacement.md`), 2,500 searches/s, single runs of 6 or 7 s:

| Choice | Busiest server / mean | p50, p99 in ms |
| --- | --- | --- |
| Fewest pending reads, avoiding outliers | 1.20 | 46, 131 |
| k = 4, p = 1 | 1.17 | 50, 111 |
| l = 3, p = 1 | 1.23 | 50, 101 |
| k = 4, l = 2, p = 1 | 1.17 | 42, 88 |
| k = 8, l = 2, p = 1 | 1.15 | 45, 93 |
| k = 4, l = 3, p = 2, with fewer batches in flight (`overload.md`) | 1.19 | 39, 73 |
| k = 4, p = 1, hedging at 2.5 instead of 4 times the mean | 1.15 | 48, 93 |

The differences between the last four rows are within the noise. Chosen: k = 8, l = 3, p = 2. The earlier hedges were
six times as many, so they were not kept.

This balances only the replicas of one shard. It cannot pass a dead node's load beyond its neighbors, and on a ring of
12 nodes it visits 4.9 nodes where 4 suffice.

## Costs and the lower bound

Three processes held 2, 2 and 1 shards of 100,000 1536-d points, and the first coordinated all searches. The other two
give the costs of a shard and of a visit, in µs per search on a shared machine:

| Searches/s | Shard, three runs | Visit |
| --- | --- | --- |
| 1,000 | 147, 131, 157 | 248, 196, 238 |
| 3,000 | 89, 49, 85 | 94, 73, 93 |

So the 1.6 shards of an average node cost about 1.2 visits. The router uses that constant at every size. Larger shards
were not measured; an error changes how many visits the router spends on balance, but not which nodes it finds busy.

A linear program bounds the busiest node. Node `n` is visited with probability `x[n]`, and serves shard `s` with
`y[s, n] <= x[n]`. Each shard's `y` sums to 1. It minimizes the largest `x[n] + shard_cost * sum(y[s, n])`, less 0.75 for
each search that the node coordinates itself. For 64 shards, with no failure, without node 1, and without one of six racks:

| Nodes | Identical sets | Ring |
| --- | --- | --- |
| 12 | 0.67, 1.03, 1.03 | 0.67, 0.84, 0.89 |
| 120 | 0.83, 1.24, 1.24 | 0.78, 1.02, 1.02 |

Counting only scans had promised 1.5 to 1.8 times the capacity during a failure. With visits it is 1.2 times, because the
neighbors of a dead node can pass load on only by serving one of their shards, for the price of a whole visit.

## Second design: covers drawn from a load model

Built in `0cddac0` and `22968b6`, and removed in `188307d`. Each coordinator simulated the reads of all nodes, raised the
prices of overloaded ones, and drew a greedy cover under these prices every 2 to 20 ms. Each node reported a weight, which
integrated the difference between its utilization and that of its neighbors.

It came within 1.00 to 1.10 times the bound without any report. That took four corrections:

- Without random prices, a coordinator's covers fell on one step of a cycle: 2.6 times the mean on identical sets.
- Dropping every redundant visit left the ring no better than identical sets. A visit must stay if it relieves a busy node.
- A random order of shards needed 4.6 visits on 12 nodes, and the most constrained shard first 4.0. The best of three
  covers gained nothing.
- Pricing the caller's side of a visit lowered 42.8 visits to 42.0 on 120 nodes.

The wrong guess was that keeping a cover for one batch suffices. On 120 machines every node then exchanged frames with all
119 others, each with its own acknowledgements and frequent heartbeats: 250 packets per search at 5,000 searches/s. Keeping
random covers longer fails too: a node is in 40 ± 5 of 120, so the busiest has 1.3 times the mean. Machines with a slow
network also looked idle, and some got twice the mean number of parts.

## Third design: kept covers

- **Start.** All coordinators color the nodes alike, so that each color is a cover, and take their own color. Every node
  is then in equally many covers, and its peers are mutual. Greedy covers from the coordinator's own node left over half
  of the peers one-sided. A small cluster's coordinators alternate between up to 16 covers, for finer steps.
- **Prices** come from two gauges: a node's utilization, and its median round trip. Utilization is the busy time of the
  request threads. Process CPU time would make a starved node look idle, and a training one saturated.
- **Moves.** For each node in a cover, the best local change is made at a rate of 0.08 per second times its relative gain
  above 15%. The covers themselves integrate the error, so there is no weight that could wind up.
- **Transfers** report 30% of a node's idle time as used. A fixed discount was rejected by calculation: if 8 of 11 nodes
  transfer, it overloads the other three.
- **A new or returned replica** is a target for a growing share of the moves during 15 s. In the model it has 5% of its
  share after 5 s, 38% after 11 s and 86% after 19 s. A restarted node uses its own replicas at once.
- **Long reads** wait for disks and low-priority threads, which no gauge shows. They still follow the coordinator's count
  of pending parts. The first version omitted this, and put a burst of scrolls on one cover.

`router/tests.rs` has a closed loop with 10% noise and reports that are 0.5 s late. These are the busiest node's load
over the bound at 70% utilization, 10 s after no failure, a node's and a rack's:

| Ring | Second design | Kept covers | Their first second | Their visits per search |
| --- | --- | --- | --- | --- |
| 12 nodes | 1.00, 1.10, 1.03 | 1.02, 1.22, 1.13 | 1.00, 1.30, 1.21 | 4.0, 4.6, 4.4 |
| 120 nodes | 1.08, 1.02, 1.08 | 1.11, 1.21, 1.16 | 1.12, 1.42, 1.21 | 41, 41, 44 |

So kept covers balance worse and later, and give up most of the ring's gain at that time. They were chosen for their
packets: a coordinator uses 42 of 120 nodes in 10 s. If every ninth node is 1.4 times slower, the busiest falls from 1.47
to 1.2 times the mean utilization. Variants, as that node's utilization over the nominal 80% after 12 s or more:

| Variant | Ratio |
| --- | --- |
| Any profitable move, at a rate of 0.3. Bad moves were paid for by a neighbor's gain. | 1.5 to 2.0 |
| The best move, at a rate of 0.3, 0.2, 0.1 and 0.05 | 1.7, 1.45, 1.27, 1.23 |
| A rate of 0.05 times the logarithm of the price ratio, which is unbounded | 1.3 to 1.5 |
| Linear instead of exponential prices, at 0.1. Worse after a node's failure: 1.33 of the bound. | 1.28 |

Higher rates oscillate, presumably because two busy neighbors exchange covers faster than their reports arrive.

## Hedges and penalties

The hedge delay is twice the p95 of an operation's parts. A higher quantile would be biased, since a part that loses to its
hedge is cancelled. For the same reason, lost hedges cannot tell a pausing node from noise: between pauses it answers
dozens of parts. A late part therefore starts a probe, and the node is avoided for eight times the probe's delay. Repeatedly
slow parts and lost hedges double a penalty, up to 5 s. Penalties do not change the kept cover. These constants were chosen
by reasoning, and not measured separately.

## Measurements

The binaries are `ed7eb37` and that commit with each later router, without the round trip gauge. They predate the tuning
of the index, so 42% of the searches had a second round. No answer was wrong, and recall was 0.97 or more for each filter.

**Twelve machines** with 2 vCPUs in six racks held 400,000 1536-d points in 64 shards, under the four filters and writes.
One node was stopped with SIGSTOP, and 41 s later the other node of its rack. Nothing was rebuilt. Each list has one value
per run; the variants alternated. The hypervisor took 1% to 10% of the time, and the machines differed in speed.

| Placement, routing | Steady p99 at 700/s, ms | Just before the fault | Node stopped | Rack stopped | Visits | Busiest / mean CPU time | Packets per search |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Identical, per shard | 62, 63, 69 | 63, 78, 72 | 69, 73, 77 | 91, 80, 88 | 4.0 | 1.42, 1.39, 1.32 | 38 |
| Identical, drawn | 66 | 54 | 66 | 61 | 4.0 | 1.29 | 40 |
| Identical, kept | 70, 63 | 71, 58 | 65, 65 | 136, 67 | 4.0 | 1.17, 1.18 | 42 |
| Ring, per shard | 118, 101, 109 | 102, 107, 103 | 100, 88, 109 | 119, 99, 111 | 4.9 | 1.24, 1.31, 1.23 | 53 |
| Ring, drawn | 80, 89 | 68, 63 | 73, 67 | 87, 92 | 4.5 | 1.12, 1.08 | 54 |
| Ring, kept | 97, 73, 75 | 77, 125, 75 | 93, 93, 80 | 92, 95, 74 | 4.4 | 1.14, 1.33, 1.13 | 50 |

The highest rate without an error during 4 s, in steps of 300 searches/s, or of 200 up to 1,500 after a fault. The p99 at
these rates was 200 to 1,100 ms.

| Placement, routing | Steady | Node stopped | Rack stopped |
| --- | --- | --- | --- |
| Identical, per shard | 1,600, 1,600, 1,600 | 1,500, 1,500, 1,500 | 1,300, 1,300, 1,300 |
| Identical, drawn | 1,600 | 1,500 | 1,300 |
| Identical, kept | 1,300, 1,600 | 1,500, 1,500 | 1,500, 1,500 |
| Ring, per shard | 1,600, 1,300, 1,600 | 1,300, 1,500, 1,300 | 1,300, 1,300, 1,300 |
| Ring, drawn | 1,600, 1,600 | 1,500, 1,300 | 1,300, 1,100 |
| Ring, kept | 1,600, 1,300, 1,300 | 1,500, 1,500, 1,500 | 1,300, 1,500, 1,500 |

Covers remove most of what the ring costs with the old routing, but **the ring is still slower than identical sets here**,
and survives no higher rate. It sends 20% more packets with the same router; its additional Raft peers are a likely cause,
which was not isolated. Messages dominate with shards this small: 86% more searches took only 45% more CPU time. The
ring's gain needs scans that dominate, and was not confirmed on real machines.

**Six processes** with one CPU each, on three otherwise idle machines, held 60,000 384-d points in a ring of 6 shards, at
1,500 searches/s. One was then paused for 250 of every 500 ms. Figures are in ms, through the other nodes. No request failed.

| Routing | Steady p50 | Steady p99 | p99 with the pauses | Worst second |
| --- | --- | --- | --- | --- |
| Per shard | 4.0, 2.4, 3.0 | 41, 12, 21 | 23, 16, 19 | 37, 31, 35 |
| Drawn, always run last | 4.7, 3.5, 4.9 | 24, 33, 22 | 25, 16, 35 | 58, 34, 69 |
| Kept | 2.8, 2.0, 2.4 | 19, 8.9, 9.8 | 22, 11, 17 | 52, 18, 51 |

The ratios of kept covers are 1.13, 1.28 and 1.72. All three binaries already replace a silent leader quickly, and the old
router also meets the bound of 2. So the former p99 of 280 ms was not caused by the choice of replicas.

On 120 machines, kept covers were measured only together with larger batches. Searches had 38 to 41 parts instead of 53,
of which about 8 had been second rounds. The busiest server still used 1.3 times the mean CPU time, at under 30% utilization.

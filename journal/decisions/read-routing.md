# Choosing replicas, retrying and hedging

## Problem

A search needs one replica of every shard, pays for each node that it contacts, and ends with its
slowest node. Retries and hedges must never omit or repeat a shard (G9). The first version was chosen
by reasoning; later sections give measurements.

## Coverage

A node serves all the shards of a request or none. Partial responses would save repeated work, but the
coordinator would have to reconcile overlapping shard sets from a primary and a hedge whose results are
already merged per node. With whole responses every step is a function from a set of shards to outputs
that cover it, and a retry or a hedge is another call of that function.

Excluding a whole node after a refusal is wrong: if each of three nodes lacks a different shard, all
three are excluded although every shard has two replicas. A refusal therefore lists its shards, and the
coordinator excludes pairs of node and shard.

## Selection

A greedy set cover costs nodes times shards per search. The router instead gives each shard to a node
that it has already chosen, and otherwise to the least loaded replica. Placement keeps replica sets
aligned ([replica-placement.md](replica-placement.md)), so this finds the same cover in one pass.

## Retry delay

Doubling delays can add as much to a stall as the failover itself took. The delay is a quarter of the
time since the first failure, from 1 to 100 ms. Retries end after 10 s, or as soon as a majority of the
shard's replicas has been silent for 1 s, so a client on the minority side gets its error quickly.

## Weights for wide reads

The busiest of 120 servers used 1.4 times the mean CPU time. A coordinator has about one read pending per node there,
so it cannot see load. It also avoided a node for 20 times any latency above 1.5 times the mean, which on a noisy
network selects by chance. Nodes now report their CPU utilization in heartbeats, and a read of 8 or more nodes draws
each replica with the weight `cpu^-k latency^-l (1 + pending)^-p`.

30 machines of 2 vCPUs ([rack-replacement.md](rack-replacement.md)), 2,500 searches/s, single runs of 6 or 7 s:

| Choice | Busiest server / mean | p50, p99 in ms |
| --- | --- | --- |
| Fewest pending reads, avoiding outliers | 1.20 | 46, 131 |
| k = 4, p = 1 | 1.17 | 50, 111 |
| l = 3, p = 1 | 1.23 | 50, 101 |
| k = 4, l = 2, p = 1 | 1.17 | 42, 88 |
| k = 8, l = 2, p = 1 | 1.15 | 45, 93 |
| k = 4, l = 3, p = 2, with fewer batches in flight ([overload.md](overload.md)) | 1.19 | 39, 73 |
| k = 4, p = 1, hedging at 2.5 instead of 4 times the mean | 1.15 | 48, 93 |

The differences between the last four rows are within the noise. Chosen: k = 8, l = 3, p = 2. The earlier hedges were
six times as many, so they were not kept.

Routing balances only the replicas of one shard, and those are on nodes with equal replica counts. Mixing the counts
was not built. Among 120 nodes only 48 hold a single replica, so 16 of 64 shards would still be on three nodes with
two, whose load stays the same unless they serve their shards separately, at the cost of more parts.

## One cost without the barrier

Beside a dead replica, the healthy one's barrier waits for the starved one. Both then looked equally slow, by their latencies and by their pending reads. From cluster version 5, a part reports its barrier's time.

A node's cost is 1 ms, plus the recent peak of its heartbeat round trips, plus the mean of its calls without barrier and round trip. A coordinator ignores replicas that cost 1.4 to 2 times the cheapest one.
Each has its own factor, so they leave a node one by one. Among the rest, the earlier policies apply. A hedge waits at least twice the cost of the replica that would serve it.

This replaces the weights above, those by [round trips](slow-machines.md), the CPU monitor and the early hedges. Reporting the barrier alone cut the starved replica's scans from 176 to 18 per window, and the
search p99 from 120 to 87 ms. In the simulator, they fell from 26% to under 5%.

| Option | Result |
| --- | --- |
| Multiplying by the node's runnable parts, as C3 and Prequal do | Not built. The call's time already contains its queue. A coordinator with few reads learns of a full queue later than a reported length would tell it. |
| A penalized node as the last choice, as before | Not kept: one hedge that won by chance would send all reads to the starved replica. A penalty triples the cost and adds 5 ms. |
| The mean round trip instead of its peak | Not built: a starved node answers promptly once it has no scans, and would get them back at once. |

Wrong guess, in a test: that delays of 15 ms on all other nodes would bring reads back to one whose round trips are 12 ms longer. An unused node is assumed to be as busy as the mean, so that needs longer queues.

**The balance of a saturated cluster without the CPU weights was not measured on real machines.** With 24 processes at 1,200 searches/s and no fault, single runs had a p99 of 171 ms with the old routing and 101 with the new.

## No hedges on saturated replicas

On [120 machines](full-width-capacity.md), hedges added 6% to 33% to the parts of the weakest replica set, and so lowered the capacity. Their budget is 5% of all parts, which is 2.7 per search, and that set got nearly all of them.
The cost of its other replicas did not prevent them: a coordinator has samples of one replica only, and assumes that the others are as fast as the mean.

A replica that reports a utilization of 85% or more now gets a hedge only after 1 s. A silent node still fails its calls after 300 ms. Without the rule, the simulator's test of it hedges after five normal latencies.

| Option | Assessment |
| --- | --- |
| A budget for each replica set | Not built. At 3,000 searches/s, a set with a starved machine needs hedges for more than 5% of its parts, and they are cheap there. |
| Samples from cancelled hedges | Not built. Each of 120 coordinators would have to learn of the overload by adding to it. |

## No early hedges on slow replicas

After the loss of a rack at 13,000 searches/s, one replica set served no scan for 4 s. Its survivors were a healthy machine and one whose host took 2.5 cores, and which had been getting 300 scans/s.
Within a second, that one had no idle time, and the healthy one's barriers took over 1 s. By the code, each part that waited for the failover was hedged on the slow machine, without frames. That was not traced on the machines.

A replica that is clearly slower than the first choice now gets a hedge only after 2 s. Repeating a part on the same node after a barrier timeout was not built: by then the slow node is suspect, and gets no calls.

## Saturated replicas share their reads

In the simulator, 45 nodes served 7,000 searches/s without errors, but only 5,500 to 7,400 of 12,000, while the median node was down to 42% utilization. A coordinator has samples only of the replica that it uses.
Presumably a queue there makes all coordinators leave within the same few parts, and their outdated costs then keep them off a replica that has long been idle.

Cells are the successful searches per second in the second to fourth second at 12,000/s, for seeds 1 and 2 of `search_capacity.rs` with 45 nodes and 24 shards. Each is one run. Dividing means a draw for each
read, with the weight 1 / (cost × (1 + pending reads)²).

| Variant | Successes per second | Remarks |
| --- | --- | --- |
| Before | 6,199; 6,356 | |
| Costs that return to the mean in 0.2 s instead of 2 s | 4,846 | Wrong guess: that the outdated costs should expire sooner. |
| Always dividing | 7,461 | Twice the packets at 6,000/s, and a p50 of 139 instead of 87 ms. |
| Dividing while the usual replica is too costly | 6,682 | |
| Dividing while a replica costs 60 ms, or 120 ms | 7,139; and 6,731 | |
| Dividing while any replica reports 90% (seed 1) or 85% (seed 2) | 7,201; 7,577 | A starved node would get reads under a light load too. |
| **Dividing while the chosen replica reports 85%, without clearly slower ones** | 7,232; 7,353 | The packets and the p50 up to 7,000/s are as before. |

With every sixth node killed at 7,300 searches/s, 4,221 instead of 6,664 of the next 29,200 searches failed, and the last second served 6,400 with both. So **the survivors cannot carry that rate under either routing.** At 6,300/s, only the 71 searches of the first second
failed before the change. The rule was not run on real machines, whose heartbeats are further apart.

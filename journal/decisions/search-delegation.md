# Delegating wide searches

## Problem

A search's visit to a node costs four messages and three wakeups, 100 to 400 µs on virtual machines
([wakeups.md](wakeups.md)). Only batches can bring that near the goal of 25 µs. But clients spread their searches over all
nodes, so each coordinator's batches shrink as the cluster grows, and they fill only once queues have formed.

## Options

| Option | Result |
| --- | --- |
| A longer wait for each batch | Not built: at 200 searches/s per node, a batch of 16 takes 80 ms to fill. |
| Relays: each search goes to 6 nodes, which each pass it to 6 more | Not built. By calculation it halves the messages at low rates and loads all links evenly, but retries and hedges need two levels. |
| Nodes forward their searches to a delegate, which runs the usual batches | Chosen. It adds one call per search, and any failure falls back to the forwarding node. |

A delegate sends the query to every node, so its link bounds a group: 100 MB/s are 350 searches/s of 1536
dimensions over 40 nodes. Groups also dissolve when they would have over 24 searches in flight. Delegation thus
saves CPU time and queueing below saturation, and does not raise the peak throughput. The turn rotates every 250 ms
by the wall clock, which evens out the load without any message.

## Measurements

36 processes share one virtual machine with 8 vCPUs, with 19 shards of one 1536-d point each. A cell has the CPU µs
per search and the p50 in ms. A range covers two runs of two windows of 4 s. From 2,400 searches/s the machine
is saturated, so a lower cost shows as a lower latency. The additional hop costs almost no time on loopback.

| Variant | 1,200 searches/s | 2,400 | 5,000 |
| --- | --- | --- | --- |
| With delegation | 4,027 to 4,801; 3 to 6 | 2,620 to 2,800; 5 to 13 | 1,379 to 1,434; 41 to 145 |
| Without | 5,764 to 5,882; 10 to 11 | 2,994 to 3,097; 38 to 78 | 1,120 to 1,441; 114 to 187 |
| With delegation, four searches per task and a yield after each | 4,458 to 4,843; 4 to 7 | 2,653 to 2,813; 14 to 20 | 1,317 to 1,459; 112 to 291 |

The last row is the earlier way of running a batch on a replica, where each yield and each task could wake a thread.
A task now runs as many searches as fit in 1.5 ms, judged by the time of the first.

## A step in the load

On 120 nodes with a capacity of 20,000 searches/s, a load of 10,000 or more that began after a few idle seconds caused
refusals for up to 6 s. Per-second network counters showed a few nodes that sent about 100 MB/s, while the median sent 22 to
54, and mostly those nodes then reported an overload. A node estimates its rate from its last 32 searches, which included
the idle time. All nodes thus formed large groups, and sent up to 3,800 searches of 280 kB to a few delegates.

A delegate now declines searches beyond 64, and the caller then measures its rate anew. Discarding old arrivals was not
built, because it would not cover a step from a low rate.

48 machines of 1 vCPU, 16 shards of one point, 2 s of 6,000 searches/s after 2 idle seconds. The builds alternated three
times, with three steps each:

| Variant | Steps with errors | Failed searches | p99 of successes, ms |
| --- | --- | --- | --- |
| No bound | 8 of 9 | 6,451 | 377 to 1,773 |
| At most 64 | 0 of 9 | 0 | 249 to 359 |

An earlier comparison on 36 machines of 8 vCPUs did not alternate, and one host took back over 2 cores during its second half.
Three steps to 16,000 searches/s had a p99 of 228 to 254 ms and no error without the bound, and 124 to 200 ms and 399
refusals with it ([overload.md](overload.md) has their cause). Of 44,000 offered searches/s, 29,500 succeeded without it and 23,600 with it.
The bound's effect under overload was not separated from that host's.

## What did not work

- The first version hedged a slow delegate. The losing search was cancelled, and if it was executing a batch, all
  other searches of that batch started again. A node now abandons the delegate after a timeout, and the delegate
  finishes its batch.
- That timeout first counted toward the mean latency from which it is derived. With stalled delegates it grew
  fourfold each time, to over a second in `testing/fault-tests/tests/delegation.rs`.
- Batches from four nodes per search instead of eight, on 12 processes at 3,000 searches/s (one run): 1,561 to
  1,645 µs against 1,492 to 1,531, and 1,190 to 1,236 with delegation. At 1,000 searches/s neither gained anything.
  The threshold stays at eight: if only one node has clients, the additional call is a fifth of the cost and saves nothing.

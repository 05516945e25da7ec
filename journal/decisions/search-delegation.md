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

## The second design

The sections above describe 0.3.0. [Frames](read-frames.md) then replaced its batches, and delegation was removed because its p99 was 57 to 78 ms.

### Where the time went

36 processes on 10 vCPUs of a machine with a load average of 70 to 150, with 19 shards, 300,000 1536-d points and the four filters. Only CPU times and counts
are meaningful there. Each row is one or two windows of 4 s on `27618b2`. Rows after the first exclude its CPU time and context switches.

| Load | CPU time | Context switches | Packets |
| --- | --- | --- | --- |
| Idle, per second and node | 27 ms, of which heartbeats take 19 | 420 | 350 heartbeat messages by calculation |
| A search, with 36 coordinators at 500/s in all | 12.6 ms | 73 | 155, with the idle ones |
| A search, with one coordinator at 1,000/s | 5.0 to 5.5 ms | 12 to 13 | 37, with the idle ones |
| A write, beside those | 3.7 to 6.5 ms, of which [majority heartbeats](majority-delegation.md) take 1.8 | 55 | 70 |

A search has 14 scans, 10 rescoring parts and 14 or more barriers, so about 80 messages. **Over half of its cost is those messages**: about 90 µs each, in a flat
profile of sends, wakeups and cold caches. With full frames, the index, filters and records are about 60% of the remaining 5 ms. Even free messages would
therefore leave 3 ms, or 330 searches per CPU-second without writes and idle cost. The goal is 290 with both.

Wrong guesses: that scans are handed to the query pool, whose threads used no measurable time; and that workers spin.

### Changes

| Question | Chosen | Before |
| --- | --- | --- |
| How many delegates? | One per 500 searches/s of the estimated total. From a latency of 50 ms, at least one per replica, so that no replica is idle. | By the searches in flight. Groups then dissolved when the latency rose, which raised the cost when it mattered most. |
| Which nodes? | The first ones from a rotating index, so that nodes with different estimates share all but the last. | Groups of a power of two, of which the last was small. |
| A late delegate | A hedge to the next delegate, from the router's budget. After 500 ms, the node searches itself. | The node searched itself after 50 ms, at over twice the cost. |
| The flush interval | 0.6 times the mean latency of a part, and at least 1 ms per read in flight, up to 8 ms. | 1.5 times that latency. It includes the wait and the frame's scans, about 0.9 intervals, so the interval grew to its maximum. |
| When is a frame split? | After it has run for half an interval. | After any scan of over 500 µs, which cold caches make common. |

### Results

32 idle vCPUs, the same 36 processes with 500,000 points, 940 to 1,190 filtered searches/s with writes, and three alternating runs per row. No request failed,
and recall was 0.998 or more. The candidates also have [short vectors](short-query-vectors.md), shared majority rounds and filter columns, so the gains are not those of delegation alone.

| Variant | Searches per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `27618b2`, beside the next row | 67.7, 66.9, 67.5 | 6.8 | 16 to 18 |
| Three delegates, with about 330 searches/s each | 84.1, 81.5, 87.5 | 13 to 15 | 23 to 25 |
| `27618b2`, beside the next row | 64.5, 57.0, 66.2 | 7 to 8 | 14 to 37 |
| One delegate for all (`7c0b440`) | 100.3, 88.3, 103.6 | 31 | 46 to 47 |

Wrong guess: that one delegate would reach 140 at a p50 of 20 ms, as the figures of 10 busy vCPUs suggested. Its p99 leaves no margin to the bound of 50 ms.
The chosen 500 searches/s per delegate give two delegates at this load. **That lies between the measured variants, and was not measured itself.** The goal of 290 is missed by a factor of three.

On the 10 busy vCPUs, one binary with a temporary switch took 11.5 ms per search without delegation at 600 searches/s, and 7.2 ms with three delegates at 1,000.
The changes of the flush interval and of the split were not separated.

With the thresholds lowered so that clusters of three to six nodes delegate searches and majority rounds, the default seeds of the random simulation pass.

### Not built

- **One round instead of two.** Each node would read about five vectors and records for its likely hits. By calculation that costs more than ten rescoring parts in frames.
- **Fewer idle heartbeats.** They are 4% of the 36 processes under load, and 0.3% of 120 machines with 8 vCPUs. A longer interval would detect idle peers later.
- **One wakeup per phase** instead of one per response. Polling the parts is about 3% of a search, and failures would be noticed later.

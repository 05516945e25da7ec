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

## The third design: searches of 40 nodes

On 120 machines of 4 vCPUs, the 53 parts of a search cost 105 packets. A coordinator got 25 to 170 searches/s, and searches of over 20 nodes were [not delegated](slow-machines.md).
The weakest replica set decided the capacity while the median machine had 1.4 idle cores, and coordination is the only work that can leave that set.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How many delegates? | One per 12,000 first-round parts per second, so 300 searches/s and about 35 MB/s each. | The bounds of 20 nodes per search and of three nodes per delegate. |
| Which nodes? | A fixed order, from the fewest shards. Senders fill the delegates in that order, so each uses one or two. | The rotation. It gave each starved machine a turn, and equalized a load that no queue sees. |
| A busy node | Heartbeats carry the utilization of the foreground threads. Each sender integrates it into a weight, above the larger of 60% and the mean plus 5 points. | A weight in proportion to the idle time: every node keeps a small share, whose frames stay empty. Not built. |
| A slow node | No share from twice the median round trip plus 4 ms. It forwards by the same shares, which replaces its comparison with four others. | Three times plus 10 ms, as for leaders. Machines that lost 1 to 2 cores stayed delegates. |
| The flush interval | 4 ms plus 0.2 ms per peer, or a quarter of the first round, up to 25 ms. | 1 ms per read in flight, and 0.6 times the mean part, which one saturated set of 40 hardly changes. |
| A step in the load | The rate's window restarts when 16 searches arrive at 2.5 times its rate. At most four hedges of delegates run per node. | |
| Planning | On the delegate, so that it leaves a busy node too. | On the receiving node. Not built. |
| The second round | Waits for the flush, and shares the frames of first rounds. | Sending it at once, which costs 26 packets by calculation. Not built. |

### On 120 machines

One binary switched between settings. About 15% of the machines were starved, and their speeds drifted. Each cell is **one window of 6 s**. Recall@10 was 0.986, and no answer was wrong.
No search failed at 3,000/s, and every row has refusals at 22,000/s. Packets are those of all traffic.

| Setting | 3,000/s: p50, p99 in ms | Packets per search | Successes of 22,000/s |
| --- | --- | --- | --- |
| No delegates and no weights | 45, 153 | 174 | 17,405 |
| **300 searches/s per delegate, flushes from 12 ms** | 56, 119 | 87, and 73 at 4,000/s | 21,150 |
| Flushes from 8 ms | 64, 150 | 95 | 18,852 |
| Flushes from 20 to 40 ms | 74, 482 | 74 | 20,357 |
| 200 searches/s per delegate | 61, 150 | 100 | 21,388 |
| 500 searches/s per delegate, weights from 75% | 65, 132 | 69 | 17,096 |

The chosen setting had 69 and 163 ms in an earlier window, and 17,449 successes of 20,000/s, so the drift is as large as most differences. It served 16,000/s without errors. The run showed three faults, whose fixes are tested only in the simulator:

- **Delegation ended when the latency rose.** Saturated nodes then coordinated 50 to 60 searches/s again. Presumably delegates declined beyond 128 pending searches, which 300 searches/s reach at 430 ms.
  That limit now grows with the latency, and a declined search goes to the next delegate.
- Starved machines coordinated 100 to 250 searches/s, hence the stricter bound on round trips.
- [Admission](read-queue-wait.md#refusals-below-the-capacity) refused 3% to 4% while no replica set had a queue.

### In the simulator

The ignored test in `testing/fault-tests/tests/search_capacity.rs` gives each machine a queue, with costs for parts, coordination and packets. One machine in twenty has 40% of the speed. It has no limit on bytes, and no pauses.
With 120 nodes and 4,000 searches/s, in the third or fourth second of one run each, on successive commits:

| Variant | Packets of parts and barriers per search | p50, p99 in ms |
| --- | --- | --- |
| No delegates | 131 | 21, 47 |
| Delegates, with the earlier floor of the flush interval | 113 | 30, 71 |
| Delegates, and flushes from 12 ms | 57 | 48, 75 |
| The same, without the early responses of half-finished frames, and with weights from 80% | 55 | 49, 78 |
| The final design, with [paced barriers](control-packets.md) | 43 | 49, 77 |

Wrong guess: that delegates alone would fill the frames. With four reads in flight they flushed every 4 to 5 ms. Those packets raised their utilization, so the weights spread the searches over 23 nodes instead of 13.

45 nodes with the flush interval and the rate per delegate of 120, after a step from 1,000 to 7,500 searches/s, which is about their capacity. Each row is one run of 6 s, before the three fixes above.

| Variant | Refusals | p50 in the last second, ms |
| --- | --- | --- |
| No delegates and no weights | 974, rising | 402 |
| Delegates without weights | 279 | 287 |
| Weights without delegates | 0 | 57 |
| Both | 5,121 | 118 |
| Both, with twice the gain of the weights | 0 | 62 |
| Both, with a flush interval that ignores the first round | 6,957 | 84 |
| Both, without the restart of the rate's window | 4,795 | 97 |
| Both, and no node declines by its own weight | 3,238 | 160 |

These runs are chaotic: on an earlier commit, both together refused nothing, and weights alone 11,272. They suggest that the backlog persists without weights, and that a step to the capacity is not absorbed reliably.
Declining by the own weight gained nothing. "Delegate searches of any width, to nodes with idle CPU time" has it, and "Keep searches on their delegates while all searches are slow" removes it.

36 processes with 19 shards and 60,000 points served 121 and 126 searches per CPU-second at 1,000/s, against 123 and 125 before. The machine's load average was over 100, so their latencies are
meaningless, and a third run of each build collapsed.

### What remains

- **Batching costs 10 to 25 ms of the median latency.** Each round waits for a flush, and a rescoring part's response waits for the barrier of its frame's scans.
- **Overload lowers the throughput in the simulator.** With the final design, 45 nodes served 7,000/s without errors, but only 4,800 to 6,000 of 12,000, and refusals lasted for three more seconds at 7,000/s.
  A run before the three fixes served 6,500 to 8,100; the cause of the difference was not isolated. The busiest nodes coordinated almost nothing. One of them had about all scans of its replica set while the median
  utilization was 42%, so the delegates had presumably moved their covers together. [Saturated replicas now share their reads](read-routing.md#saturated-replicas-share-their-reads).
- The weights need one to three seconds, in which a step to the capacity builds a backlog. Twice the gain was not tried on machines, where heartbeats are up to 1.2 s apart.
- Every node assumes that the others have its own search rate. With few nodes that have clients, there are more delegates than necessary.

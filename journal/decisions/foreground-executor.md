# The foreground executor

## Problem

"Wide" is 36 processes on 32 idle vCPUs, with 500,000 1536-d points in 19 shards, the four filters and writes. "Six" is 6 nodes of 4 CPUs with
500,000 384-d points in 64 shards. At 1,500 searches/s, a wide search cost 11 ms at `fe075d8a`. These are the shares of the servers' samples:

| Load | Index, bitsets and filters | Scheduler and timers, with their system calls | Other system calls | Control thread | The rest, with no module above 4% |
| --- | --- | --- | --- | --- | --- |
| Wide | 44% | 11% | 12% | 7% | 26% |
| Six, filtered with writes | 55% | 5% | 13% | 2% | 25% |

tokio wakes a thread whenever two tasks are ready, and a thread that finds a task wakes the next one. Most of a node's tasks move one frame, which is
shorter than that wakeup. The woken thread then owns the driver, so timers wake it again, and each thread has its own stack and allocator cache.

| Workers per process | Wide searches per CPU-second, two windows | p50, p99 in ms |
| --- | --- | --- |
| 32 | 89, 87 | 18, 29 to 30 |
| 2 | 97, 98 | 14 to 15, 24 to 25 |
| 1 | 111, 117 | 17 to 24, 35 to 69 |

Wrong guess: that the 5% to 10% of [wakeups.md](wakeups.md) bounded this. Those nodes had two workers. Two compilations ran beside the first and the last row, and one beside the second.

## Roofline

A wide search has 14 scans and 10 rescoring parts. At the 10 to 13 µs per part of a prototype with full frames, its messages would cost 0.3 ms. With the scans' 4.9 ms,
0.2 ms for gRPC and 0.2 ms for its share of the writes, that is 5.6 ms, or 180 searches per CPU-second. So no change outside the index reaches the goal of 300.
For six, the index alone allows 1.8 times the rate, and the goal is 2.5.

The messages are far from their roofline because each runs on cold caches: a heartbeat message, which does nothing, costs 50 to 70 µs, of which a third is in the kernel.

## Options

| Option | Outcome |
| --- | --- |
| Fewer workers | A node could not use its cores. |
| Hold a woken worker in tokio's unpark hook, which suppresses further wakeups | Not built. It also suppresses the wakeups by disk threads, and no hook reports those. |
| A run queue that tokio tasks drain | Not built. A wakeup from another thread would still wake two workers. |
| Own threads that take turns at the driver of a current-thread runtime (chosen) | Sockets, timers, `yield_now` and the cooperative budget remain tokio's. `async-task` provides the tasks. |

A long poll would stall a node whose other threads sleep, so a timer descriptor wakes one of them 2 to 3 ms after the last start of a poll. Arming and disarming it
is 0.7% of six. tokio has no such bound when one event has woken the driver's thread.

## One queue raised the latency

The first version (`5fb96a5b`) had one FIFO queue, and woke a thread if its length times the mean poll exceeded a threshold. One binary with temporary switches restarted on the same data,
twice per variant. A fifth of the searches had no filter. The host delayed the vCPUs by 291 s in 118 s during the wide rows, so those show little.

| Load | Variant | Searches per CPU-second | Context switches per search | Search p50; p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| One node, 2,800/s | tokio | 1,399, 1,263 | 2.5 | 1.1, 1.2; 2.9, 3.5 | 3.0, 3.5 |
| | Threshold 0.5 ms | 1,538, 1,302 | 1.2 | 1.6, 1.8; 4.3, 4.5 | 6.4, 7.1 |
| | 2 ms, and a watchdog of 5 ms | 1,647, 1,461 | 0.8 | 2.8, 2.9; 7.6, 7.9 | 14, 14 |
| Six, 4,500/s | tokio | 305, 275 | 8 to 9 | 3.4, 4.1; 12, 14 | 9.8, 10 |
| | Threshold 0.5 ms | 362, 302 | 5 to 6 | 4.6, 7.3; 11, 29 | 11, 33 |
| | 2 ms | 344, 332 | 4.1 | 11, 10; 21, 21 | 22, 22 |
| Wide, 1,500/s | tokio | 64, 69 | 47, 66 | 48, 19; 103, 53 | 50, 27 |
| | Threshold 0.5 ms | 72, 64 | 58 | 21, 30; 35, 79 | 21, 54 |
| | 2 ms | 84, 79 | 40 | 25, 25; 42, 43 | 24, 24 |

The probable cause is that responses, barrier answers and commits waited behind scans, which tokio's LIFO slot avoids. One mean for all tasks was also wrong in both directions:
it overestimated a wide node's queue of short tasks, and underestimated two queued scans.

So each task now has its own mean (`5b61e711`). Short tasks run first, for at most 0.5 ms at a time, and a second long task wakes a thread.

## Results

[Search benchmarks](../../docs/search-benchmarks.md#synthetic-vectors-by-cluster-size) has the runs of `dea9a0ef` against `fe075d8a`. They include all other changes between
those commits, so **the gain of the two-class queue alone was not measured**, and there were fewer than three runs.

- Wide gained 27% in one run, at a higher rate, which fills its frames better. Its p99 of 67 ms is above the bound of 50. The goal of 300 is missed by a factor of three.
- One node and six nodes gained nothing, so waking a thread for the second long task probably gave back the first version's 10%. Three nodes gained up to 30%.
- The search p99 of small clusters is about level again, with one window of 6.9 ms against 3.8. Their write p99 remains 1.2 to 1.6 ms higher, probably because a write's
  task is new, and therefore queues with the scans. Starting the tasks of proposals as short ones is the next thing to try.

The loss of 10% on six between `27618b2` and `7c0b440` was not bisected.

## Not built

- **Aligned timers.** An idle node's foreground thread wakes about 85 times per second for a dozen periodic checks. That is 2% to 3% of wide.
- **Fewer allocations.** The allocator is 6% of wide, and no caller has more than 0.2%. The largest are the buffers of the index and of TLS.
- **A cheaper gRPC path.** HTTP/2, routing and conversion are 3% of wide and 5% of six.

## Later changes

[search-overhead.md](search-overhead.md#barriers-behind-scans) changed how tasks are classified, and how the two classes share a saturated node.

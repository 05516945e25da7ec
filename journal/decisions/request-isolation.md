# Isolating expensive requests

## Problem

Each request had limits, but their sum had none, and some were measured at the wrong point. A grouped query of 80 bytes
shared 500 vectors among 1,000 groups, passed the limit of 512 MiB, and took 17 GiB as JSON. A batch of recommendations
kept all its resolved examples: 10 to 13 GiB. Responses were encoded and compressed on the executor, so 32 scrolls of
10,000 vectors failed up to 606 searches of another collection. `timeout` was ignored. `docs/benchmarks.md` has the figures.
The options below were compared by reasoning, unless they have numbers. The changes were measured only together.

## Which requests are expensive

| Option | Result |
| --- | --- |
| Classify by kind and parameters | Not built. The cost of a filter or a payload depends on the data, and each new request kind needs a rule. |
| Run all reads on a pool with priorities | Not built. Every search would pay for two thread handoffs ([wakeups.md](wakeups.md)). |
| Measure, and move the future | Chosen. `RequestScope` polls a request in place, and after 20 ms or 4 MiB spawns its remainder on low-priority threads. |

Estimates remain only where one step is long (`announce_cost`). They must be expected costs: the worst-case estimate of
`order_by` would have made every such query on 200,000 rows expensive.

Wrong guess: measuring alone would do. 3,000 concurrent exact searches each stayed below 20 ms, and 1,058 to 1,545 of
3,100 ordinary searches failed, as many as before. An exact search of more than 8 MiB of vectors is now expensive from its start.
That ended the failures, but the p99 was still 302 to 719 ms. A read could be demoted while it waited in `ReadQueue`, and
then hold a permit behind 3,000 low-priority tasks. With the wait in a foreground task, the p99 is 74 to 104 ms. The cause
of the rest is not known; each call still does its routing, barriers and input lookup on the foreground threads.

One of three runs beside gRPC scrolls had a p99 of 75 ms while the benchmark decoded those responses on the threads
that sent its searches. With separate threads, three runs had 11 to 13 ms.

Filtered searches per CPU-second were 725 to 798 before requests used scopes, and 709 to 757 afterwards, in three
alternating runs. Other changes lie between those commits.

Expensive reads also get their own admission controller, disk threads and peer connection, and skip the coalescer and
`ReadQueue`, where a low-priority task would hold what ordinary searches wait for.

## Memory

Reservations are explicit estimates. The allocator's per-thread counters would need no estimates, but they act only after
an allocation, misattribute buffers that another task frees, and do not exist in the simulator. A fixed share of the
machine would be wrong once the indexes fill it, so the budget follows the available memory.

Refusing whatever does not fit would fail most of 32 concurrent scrolls. Waiting can deadlock, because requests grow in steps:

- On one node, growing requests share a quarter of the large pool, and one at a time may use the rest. The first version
  let that one ask for the whole pool. It then waited for the requests behind it, and 11 fusions took 61 s to be refused.
  With the remainder as the limit, 12 larger ones were refused in 2.5 s.
- Across nodes, a part obtains its coordinator's memory first, and then bypasses its own node's queue. This is also the
  flow control of peer responses, which the transport would otherwise read in full from every node.

Under a limit of 2 GiB, the limit per request varied from 85 to 590 MB, probably because jemalloc returns pages with a
delay. A request that exceeds only the present limit therefore gets 429, not 422.

A response stays reserved until the HTTP library drops it. The library receives copies of 128 KiB, because one slice
would keep the whole buffer while the connection is blocked. Streaming the JSON would save more, but needs a resumable
serializer for each response shape.

## Timeouts and hedges

The transport already cancelled the handler of a dropped call, so deadlines are not sent to peers. Long jobs check for
cancellation, except for one scan of the vector index or of a payload index. A paused coordinator cancels nothing, so a
part also ends when its progress report fails.

Every read was hedged after 1 s, since a hung disk looks like a long scan. Never hedging expensive reads would leave them
on a hung disk. They now report progress every 100 ms, and are hedged after 3 s without any.

`h2` has three limits that close a connection: resets before a stream is accepted (1,024), late frames over the connection's
lifetime (1,024), and small unread messages (half the connection window, so about 2,000). The first and third now cover
four times the stream limit, and the second is off.

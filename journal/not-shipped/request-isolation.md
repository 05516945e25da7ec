# Isolating expensive requests

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Which requests are expensive

| Option | Result |
| --- | --- |
| Classify by kind and parameters | Not built. The cost of a filter or a payload depends on the data, and each new request kind needs a rule. |
| Run all reads on a pool with priorities | Not built. Every search would pay for two thread handoffs (`wakeups.md`). |
| Measure, and move the future | Chosen. `RequestScope` polls a request in place, and after 20 ms or 4 MiB spawns its remainder on low-priority threads. |

Estimates remain only where one step is long (`announce_cost`). They must be expected costs: the worst-case estimate of
`order_by` would have made every such query on 200,000 rows expensive.

Wrong guess: measuring alone would do. 3,000 concurrent exact searches each stayed below 20 ms, and 1,058 to 1,545 of
3,100 ordinary searches failed, as many as before. An exact search of more than 8 MiB of vectors is now expensive from its start.
That ended the failures, but the p99 was still 302 to 719 ms. A read could be demoted while it waited in `ReadQueue`, and
then hold a permit behind 3,000 low-priority tasks. With the wait in a foreground task, the p99 is 74 to 104 ms.

Each call still did its input lookup, routing and barriers on the foreground threads, and all 3,000 then held scan buffers.
Three nodes of two CPUs on an idle virtual machine, with 500 other searches/s, in alternating runs:

| Exact searches beyond 64 per coordinator | p99 of the other searches, ms | Peak memory, MiB |
| --- | --- | --- |
| Start like any other | 670, 461, 265, 348, 412, 513 | 1,590 to 2,220 |
| Start at low priority | 12, 144, 149 | 1,730 to 2,230 |
| Also wait for one of the 64 to end (chosen) | 32, 33, 8 | 260 to 280 |

One of three runs beside gRPC scrolls had a p99 of 75 ms while the benchmark decoded those responses on the threads
that sent its searches. With separate threads, three runs had 11 to 13 ms.

Filtered searches per CPU-second were 725 to 798 before requests used scopes, and 709 to 757 afterwards, in three
alternating runs. Other changes lie between those commits.

Expensive reads also get their own admission controller, disk threads and peer connection, and skip batches and
`ReadQueue`, where a low-priority task would hold what ordinary searches wait for.

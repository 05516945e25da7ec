# Refusing requests under overload

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Limits that outlast an idle period

On 36 nodes, two loads below the capacity, 5 and 11 s after an overload, had 372 and 27 refusals, although no node detected
a new overload. An interval ends only when the next request arrives, so the idle time belongs to an interval with a
refusal, and does not count as recovery. Overload now ends one second after the last refusal.

## A limit from throughput and base latency

The controller above began to limit after a second of unbounded backlog, and then held 1.5 times the latency that this
backlog had caused. The limit is now the throughput times the base latency, plus the peak throughput times a queueing
delay. It applies from the first slow interval, with a margin. Requests beyond it wait on the coordinator, and are refused
only if that queue keeps growing. Writes get a delay of 400 ms, so that searches are refused first.

| Version | Result |
| --- | --- |
| `0eac621`: throughput times a fixed 50 ms | p99 of 165 ms at twice the load, against 109 ms (12 machines, one run). Replaced, because a search of 120 nodes takes 50 to 90 ms without any backlog. |
| `5a01591`: a tracked base latency, plus as much again or 40 ms | The first table below |
| Plus 70 ms; a raised base latency decays | The second table. It detected overload too late for the unit tests, and was not committed. |
| `72d1ee2`: plus 50 ms | Chosen, with the fix for steps below. Neither was measured on machines. |

12 machines of 2 vCPUs, 64 shards, 300,000 points of 1536 dimensions, with writes, at a recall of 0.99. Three alternating runs
of 11 s per load. *Settled* is the median one-second p99. No write failed, and 1,400 searches/s afterwards had no error.

| Figure | Former controller | `5a01591` |
| --- | --- | --- |
| 2,100 searches/s, about the capacity: p99 of successes, ms | 120, 257, 329 | 120, 514, 612 |
| Refused at that rate | None | 0%, 13%, 41% |
| 4,200 searches/s: successes per second | 2,445, 2,673, 2,326 | 2,297, 2,243, 2,467 |
| Their p99, with the onset | 781, 592, 707 | 556, 797, 945 |
| Their settled p99 | 450, 342, 392 | 190, 330, 792 |

One further run of `5a01591` held 4,200 searches/s for 60 s from idle: 2,025 succeeded per second with a p99 of 352 ms,
onset included, and refusals had a p99 of 38 ms. At 1,050 searches/s, a rack was paused for 3 s and then killed, without an error.

6 processes of one CPU on one idle machine, 30,000 points of 768 dimensions, alternating runs of 8 s:

| Figure | Former controller | Plus 70 ms |
| --- | --- | --- |
| 3,300 searches/s, without errors: p99, ms | 147, 59, 67 | 214, 61, 15 |
| 6,600 searches/s: successes per second | 3,737, 3,170, 3,458 | 3,615, 3,969, 4,534 |
| Their worst one-second p99 after the first second | 338, 808, 629 | 309, 246, 574 |

A wrong guess was that queueing before the decision is harmless. On 120 machines, coordinators that were offered 267
searches/s declared overload at 50 to 90. A unit test reproduced such refusals: the last slow successes before a pause
started a limit at no backlog and no throughput, and that limit caused the queue. It may also explain the two bad runs
of the first table. The limit now starts anew if more running requests double the throughput or leave the latency unchanged.

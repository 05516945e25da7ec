# Refusing requests under overload

## Problem

The only limit was 16,384 requests per node, which is many seconds of work. A lower fixed limit, or one on latency,
would refuse requests that a failover holds.

## Signal

Executor delay was considered, and not built: it misses a saturated disk, network or remote node. The signal is
instead a backlog that grows while most requests succeed slowly. A local search runs to completion on an executor
thread, so its backlog would form before admission. Reads therefore first yield to all other tasks (`ReadQueue`).

## Attempts

Single runs of 7 s on the machines of `docs/capacity.md`. The first two rows used different machines, with capacities
of about 11,000 and 16,000 searches/s. 120 nodes sustained 16,000.

| Version | Nodes | Offered | Successful | Observation |
| --- | --- | --- | --- | --- |
| Raise the limit while throughput is below 90% of that before limiting | 12 | 16,000 | 11,300 | p99 of 1 s: coordinators raised their limits against each other. At 36,000 from two clients, 3,800 succeeded; the cause was not isolated. |
| Hold latency at 1.5 times its lowest value | 12 | 36,000 | 16,200 | Memory rose from 533 to 569 MiB. The next load, at 9,000, had no error. |
| The same, one point per shard | 120 | 80,000 | 0 | Heartbeats timed out, about 2,500 times per second. Too few requests completed to reveal the overload. |
| At most 2,048 parts in flight per coordinator | 120 | 32,000 | 1,600 | Detection needed 8 intervals with completions, and batches complete rarely. Clients timed out first, and each cancelled batch released its searches to run alone. |
| 3 intervals and 700 ms; the searches of a cancelled batch queue again | 120 | 32,000 | 17,800 | Refusals began after 1 s, with a p99 of 29 ms. |

After the last run, the limit's decrease was halved to 1/16 per interval, because a unit test with inherently slow
requests fell below 85% of the capacity. Searches that are not coalesced are outside the bound on parts.

## Fewer, larger batches

Under overload a coordinator still started a batch every 10 ms, so the backlog waited on the replicas, in small
batches that had already paid for their messages. 30 machines of 2 vCPUs, 7,000 searches/s offered, single runs of 6 s:

| Variant | Median batch | Successful searches/s | Their p99 |
| --- | --- | --- | --- |
| A batch every 10 ms (three routing variants) | 3 | 3,350 to 3,610 | 610 to 680 ms |
| Every 20 ms | 5 | 3,780 | 580 ms |
| 256 parts in flight, which was about two batches | 7 | 4,540 | 360 ms |

A batch now waits while two are in flight, for at most 100 ms, so that two stalled batches do not hold all searches.
Together with cheaper searches and messages, the same cluster then sustained 5,500 searches/s, and completed 6,270 of
7,000 and 5,570 of 14,000. At 14,000 even refusals took 430 ms, probably in the two client machines.

## Limits that outlast an idle period

On 36 nodes, two loads below the capacity, 5 and 11 s after an overload, had 372 and 27 refusals, although no node detected
a new overload. An interval ends only when the next request arrives, so the idle time belongs to an interval with a
refusal, and does not count as recovery. [overload-after-idleness.md](../bugs/writes/overload-after-idleness.md) has the fix.

## Peer handshakes on starved nodes

120 processes with a cluster secret were started on 8 CPUs that other jobs also used. They did not form a cluster in 10
minutes, and 21 of them exhausted 20,000 file descriptors. A node reconnects to every silent peer about once per second,
and an isolated one also probes each every 250 ms, with a TLS handshake each time. The handshake timeout began only when its
task first ran, so nothing bounded the queue of accepted connections. It now also applies from the acceptance.

This cause was inferred from the code, and the fix is unconfirmed: 60 processes on one CPU stayed below 500 descriptors
with and without it, and at most half of them became ready. The attempts still have no backoff. 120 machines of 8 vCPUs and 48 of 1 vCPU formed
their clusters within 5 s; the simulation of 1,000 nodes has no TLS and says nothing about it.

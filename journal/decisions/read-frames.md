# Frames for the parts of wide reads

## Problem

A part of a search cost four messages and three wakeups. Coalescing ([fan-out.md](fan-out.md)) merged whole searches into one
read, and [delegation](search-delegation.md) filled those batches. Such a batch held one kind of operation, ended with its slowest
search, was hedged as a whole, and restarted when its first search was cancelled. It could not carry a second phase, whose
parts differ between nodes. A prototype needed 10 to 13 µs per part with one frame per peer and flush, against 55 to 62 without.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are frames built? | In the transport. A part keeps its call id, so errors, cancellations and hedges need no new code, and any operation can share a frame. | One call that carries many parts: it needs its own table of parts, late responses and cancellations. |
| When does a part wait? | A token bucket allows one frame per peer and flush interval, with a burst of eight. Within it, a part is a plain call. Hedges, retries and covers of fewer than eight nodes never wait. | A timer per peer: a search would wait for the last of 40 unsynchronized timers. |
| How long? | 1.5 times the mean latency of a part, within 4 and 25 ms, so frames grow with whichever resource saturates. | Five heartbeat round trips: heartbeats have a thread of their own, and do not show a busy CPU. |
| How is a barrier shared? | A part joins a load of views that has not been polled yet. The transport calls all handlers of a frame before it polls any. | A context per frame in the handlers' signature. It would give the same guarantee with more plumbing. |
| What delays a response? | At most one flush interval, and 500 µs once half of the frame has finished. After a poll of over 500 µs, the frame is split over several tasks. | Waiting for all parts: one stalled shard would delay other collections (G3). |
| How is a cover kept? | Each coordinator passes a constant, evenly spread sample to the existing weights, which are frozen for 250 ms. | Stored covers with local moves, as in the [withdrawn design](../not-shipped/read-routing.md): a controller of its own, which balanced worse. |

A node that is twice as slow as the mean is left by each coordinator that observes it. Since an unused node yields no latencies,
its ratio decays with a half-life of 2 s. Long reads still draw their replicas by pending reads.

The coalescer also bounded the parts in flight, without which overload makes heartbeats fail. That bound is now 16 MiB of requests.
A read returns its share after 250 ms, so that a collection in a failover does not block the others.

Release 0.3.0 needs no handler for its form of delegated searches: after any error it coordinates the search itself. Its coalesced searches
are still served.

## Measurements

32 EPYC vCPUs, release builds, encrypted peers, three alternating runs in run order. Figures are searches per server CPU-second,
then the ranges of p50 and p99 in ms. Recall@10 was 0.98 or more and no answer was wrong. No request failed unless stated.

- `wide`: 36 processes, 19 shards, 500,000 1536-d points, the four filters and writes, 730 to 1,170 searches/s.
- `tiny`: 24 processes, 8 shards, 800 384-d points, unfiltered. It has no codebook, so it shows the cost of messages.

### Frames alone lost

`5c8f7df` against `c2e1bd4`, which adds frames and kept covers, and deletes coalescing and delegation:

| Load | Coalescing and delegation | Frames |
| --- | --- | --- |
| `wide` | 64, 66, 72; 14 to 18; 29 to 35 | 45, 46, 46; 9 to 12; 28 to 84 |
| `tiny`, 1,000/s | 242, 260, 298; 2.0 to 2.5; 3.3 to 4.2 | 247, 327, 267; 1.7 to 2.4; 3.1 to 4.2 |
| `tiny`, 8,000/s | 625, 665, 656; 7.4 to 8.5; 13 to 24 | 388, 356, 387; 5.4 to 8.9; 10 to 17 |
| `tiny`, 16,000/s | 778, 738, 744; 12 to 26; 23 to 56 | 725, 684, 740; 13 to 28; 24 to 91 |
| `tiny`, 24,000/s | 1,011, 964, 981; 1,430 refusals in one run | 885, 912, 883; 192 and 1,075 refusals in two runs |

Wrong guess: that deleting delegation would cost `wide` 10%. It cost 30%. A coordinator gets 22 searches/s there, so no flush interval
fills a frame. The plan to delete delegation lost at this rate. The effect of kept covers was not measured separately.

### With delegation again

A node forwards a whole page to the delegate, which runs it like a client's, so no batch depends on one search. The candidates
also have search phases, the code budget and [direct gRPC encoding](grpc-responses.md). They were one binary with temporary switches.

| Variant | `wide` | `tiny`, 8,000/s |
| --- | --- | --- |
| `5c8f7df` | 75, 67, 71; 15 to 17; 29 to 34 | See above |
| Frames (chosen) | 57, 61, 65; 7.6 to 8.5; 16 to 24 | |
| Frames, flushed every 12 ms or more | | 704, 661, 704; 8.1 to 8.8; 14 to 15 |
| Frames and delegation | 73, 73, 86; 27 to 34; 57 to 78 | 963, 921, 998; 6.6 to 8.4; 12 to 16 |

Delegation saves CPU time, but **doubles the latency of `wide` against `5c8f7df`**, to a p99 above 50 ms. The probable cause is that both
phases wait for a flush, whose interval settles at six times the service time. A `FLUSH_INTERVAL_FACTOR` of 1 makes that two times,
and was not measured. The goal of four times the searches per CPU-second is missed by far: a part still costs about 1 ms with its share
of the writes and of the idle cost, against 10 to 13 µs for the prototype's messages. No load had 40 nodes per search.

**Decision: no delegation.** Capacity is defined by a p99 under 50 ms, which it breaks on `wide`. Without it, `wide` serves about 13% fewer searches per
CPU-second than `5c8f7df`, at about 60% of its p99. At the retailer's 667 searches/s per coordinator, frames should fill without it; that was not measured.
The code is in the commit "Delegate wide searches so that they fill frames", which "Remove delegation again" reverts.
[A later version](search-delegation.md#the-second-design) corrected the flush interval, and restored delegation. [The third design](search-delegation.md#the-third-design-searches-of-40-nodes) has the present interval.

Covers of fewer than eight nodes use neither mechanism. `5c8f7df` against the same candidate, with p99 ranges:

| Load | `5c8f7df` | Candidate |
| --- | --- | --- |
| One node, unfiltered | 1,710, 1,604, 1,428; 3.8 to 6.4 | 1,597, 1,627, 1,699; 5.0 to 5.7 |
| One node, filtered with writes | 1,202, 1,122, 1,253; 4.2 to 9.2 | 1,172, 1,152, 1,213; 4.1 to 4.8 |
| Three nodes, unfiltered | 1,182, 1,222, 1,129; 10 to 12 | 1,398, 1,244, 1,240; 6.2 to 6.5 |
| Three nodes, filtered with writes | 794, 767, 800; 6.5 to 7.4 | 792, 660, 881; 7.4 to 12 |
| Six nodes, unfiltered | 475, 507, 484; 11 to 13 | 499, 458, 550; 10 to 18 |
| Six nodes, filtered with writes | 291, 307, 291; 11 to 12 | 296, 268, 309; 8.2 to 11 |

The host took back 249 CPU-seconds during the candidate's second run, and at most 45 during any other. During the restore of a backup,
the candidate's search p99 was 1.42 and 1.81 times its baseline in two runs (G3), at 1,629 and 2,280 searches/s.

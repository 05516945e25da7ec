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

Release 0.3.0 needs no handler for its delegated searches: after any error it coordinates the search itself. Its coalesced searches
are still served.

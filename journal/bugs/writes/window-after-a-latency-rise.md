# After a rise of its latency, a shard refused a load that it could carry

**Found by** a review of the [write queue](../../decisions/write-queue.md), and reproduced by an independent, model-run test.

**How it showed.** After one fast write, a proxy added 220 ms to the round trip between peers. Of 48 writes of 200 kB per second, 10 succeeded and the rest got 429, until a restart.

**Cause.** The window compared each latency with the lowest one since the start, and so stayed at its minimum.

**Fix.** If all writes at the minimum window are slow for 5 s, the lowest of their latencies becomes the base, up to 1 s. The first faster write lowers it again. In the same test, all writes then succeeded.

| Rejected | Reason |
| --- | --- |
| The minimum of a recent period, at any window | It rises with a standing backlog, by 200 ms per period. |
| No upper bound | On a shared disk, the backlogs of other shards look like such a rise, and the shards would raise each other's base without limit. |
| The heartbeats' round trip as the base | It misses a slower disk. |

**Cost.** A rise can still cause refusals for about 7 s. If the minimum windows of many shards already delay a disk by over 200 ms, an overload can raise their commit latency to 1.2 s.

**Tests.** `window_recovers_from_a_lasting_rise_of_the_latency`, and `standing_backlog_does_not_raise_the_base_latency` as a guard.

# Throttled transfers copied nothing

**Found by** an independent, model-run test of transfers, on real processes.

**How it showed.** Twenty transfers from one node at 1 MiB/s copied 80 of 305 MiB, and then nothing.

**Cause.** A chunk read failed after 60 s without a response. The source kept the rate that it had reserved for the
cancelled read, so each retry queued behind all earlier attempts, and the backlog only grew.

**Fix.** `RateLimiter` returns the reservation of a cancelled request. It replaces the schedules of the throttle, the
adaptive limit and the socket pacing, which all had this defect.

That alone would leave three timeouts that a low throttle can reach: the read's, the 15 minutes of a stalled install,
and the failure of a copy that staged nothing before the log was purged. Each now first asks whether a rate limit has a
backlog, on the source or on the target.

**Rejected.** The report suggested a token bucket behind a fair mutex. A future that holds the mutex and is not polled,
as in a buffered stream, would block all transfers of the node.

**Tests.** `throttled_transfers_need_no_retry_however_long_a_chunk_waits`, which fails without the fix, and
`cancelled_requests_do_not_delay_later_ones`.

**Cost.** A new request in cluster version 3. Below that version, a read that waits for 60 s is still retried. While a
node's rate limit has a backlog of 10 s, a real stall of one of its transfers is detected only after that backlog ends.

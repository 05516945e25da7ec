# One disk cost model

## Problem

A rate controller compared the p99 of foreground disk requests with a baseline that it learned, also at its own floor. It had 17
constants with its budget estimator, knew no limit on requests per second, and ignored the bytes of foreground I/O. An operator who knew
the limits of a volume could not state them ([bulk-io-pacing.md](bulk-io-pacing.md)).

## Choice

`host/pacer/disk_budget.rs` charges all I/O to a bucket of bytes and one of requests, at 90% of the limits. Only bulk requests wait, and
they keep 10% of a limit. Short requests and the precedence of foreground requests remain, for devices that have a queue and no budget.

The limits are the settings `disk_bandwidth` and `disk_iops`. Without the first, `limit_estimator.rs` takes the throughput between
stalls of bulk requests, if two consecutive intervals agree within 15%. The rate then rises from 90% until a short stall confirms the
estimate. A stall well below the estimate, or none far above it, discards it. Foreground latency is no input.

## Results

All figures are from the disk models in `pacer/tests.rs`: 60 s of a bulk write beside 200 reads per second.

| Disk | Bulk MB/s | Read p99, ms |
| --- | --- | --- |
| A queue of 20, 150 and 3,000 MB/s | 17.3, 131, 2,631 | 1.9, 1.1, 1.1 |
| An estimated budget of 20, 150 and 1,000 MB/s | 17.9, 135, 957 | 9.6, 0.4, 1.1 |
| The same, if 0.2 s of unused budget accumulates | 18.4, 139, 979 | 7.0, 0.4, 1.1 |
| A configured budget of 20 MB/s, of which 2,000 reads per second use 8.2 | 9.8 | 0.2 |
| 150 MB/s, paused at random for a fifth of the time | 98 | 53 |
| 150 MB/s, paused for 20 ms of every 100 | 90 | 20 |

In the last two rows a pacer without an estimator would get about 105 MB/s, so false estimates cost 6% and 14%.

## What was tried, in order

The figure is the read p99 on the estimated budget of 20 MB/s, where the bound of the test is 10 ms.

| Step | p99, ms | Finding |
| --- | --- | --- |
| Three intervals within 30%, and a linear ramp | 96 | Requests of 1 MB overdrew a budget of 2 MB, so the intervals differed. |
| A request has at most 6% of its interval's bytes | 52 | The last overdraft caused a stall that discarded the estimate. |
| Ignore the first stall | 74 | An estimate that was 2% too high stalled before the ramp's end, and was discarded. |
| Accept a stall in the second half of the ramp | 10.5 | A third of the ramp was above the limit. |
| A ramp of the fourth power | 11.9 | Five stalls of 100 ms precede the first estimate, which is 0.8% of the run. |
| Two intervals within 15% | 9.6 | |

## Limits

- No cloud volume, cgroup limit or physical device was measured. `io.max` is not read.
- A limit on requests per second is never estimated.
- Foreground latency that bulk writes cause without stalling themselves, such as the garbage collection of an SSD, no longer lowers the rate.
- Metadata operations, syncs and foreground writes other than commits are not charged.

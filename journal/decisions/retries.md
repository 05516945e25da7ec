# Retries

## Problem

More than 20 loops each had their own delay, growth rule and attempt count. A count says little about time: the default of
`object_store`, 10 retries, can end after about 2 s, so a short burst of 503 failed a backup. The same outage then failed the
deletion of that backup, which stayed `incomplete`.

## One policy

The options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| `backon` everywhere | It wraps one closure, but most loops also select on other events or keep their state in a struct. |
| A delay that doubles with each attempt | It can double an outage, and a failover is the outage that clients see. |
| A delay of a quarter of the time since the first failure | Chosen. The coordinator already used it, so its failover time is unchanged. |

`Backoff` has three presets, which differ only in their bounds. A retry loop ends by a timeout.

Metadata requests keep their maximum of 20 ms, because the foreground preset would add up to 80 ms to a metadata failover. The
read barrier keeps its own timer, which is also the timeout after which it asks further voters. Raft counts ticks, because it has no
clock. The load generator and the test harnesses keep fixed intervals, which are part of their method.

The controller was converted, and the change was reverted. Its pause before it reuses a failed target doubles up to 64 s. With
`Backoff`, the second pause was still 1 s, and each attempt changes the map and a shard's configuration.

## S3

Raising the limits of `RetryConfig` would also retry a wrong endpoint for minutes. Retrying in `BackupStore` cannot distinguish
503 from 403, and would repeat a whole multipart upload. The HTTP client therefore retries each request for 100 s, and retries a
failed connection only if the store has responded to this process before. The deletion of a failed backup is retried for a day.

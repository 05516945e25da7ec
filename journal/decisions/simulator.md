# Deterministic simulation

## Problem

Failures in replication and cutover depend on the order of crashes, messages and disk writes. A test
must explore many orders quickly and replay a failure from its seed, using the production code.

## Choice

All nodes run on one single-threaded tokio runtime with a paused clock and a seeded generator. Server
code uses `tokio::time` and `tokio::sync` directly, and everything else through
`liveshard_runtime::Runtime`. `clippy.toml` disallows direct clocks, tasks, threads, sockets and random
generators.

Two alternatives were rejected without being built. A custom executor would need its own timers and
synchronization types in every crate. Replacing tokio at compile time would need a second build of
the workspace, and the disk model would still have to be written.

The disk model is deliberately stricter than ext4. A power loss keeps or loses each unsynced write and
each 512-byte sector independently, and can fill a sector of a direct write with garbage. Syncing a
file does not sync its name. Directory changes are ordered only if they touch the same entry.

One seed of the WAL crash test (12 crashes, about 300 mutations) takes 5 ms of CPU on a shared machine.

## Limits

- Tasks interleave only at `.await`, so races between threads are not explored.
- CPU work takes no virtual time, and timers have 1 ms granularity.
- Bulk I/O pacing belongs to the host disk and is not simulated. A simulated disk has separate
  foreground and bulk queues.

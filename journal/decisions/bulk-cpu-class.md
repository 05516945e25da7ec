# One class of bulk CPU work

## Problem

Three mechanisms limited the CPU time of a transfer: two limits that read `/proc/stat`, and one that compared the latency of reads with a
learned baseline ([transfer-cpu-and-network.md](transfer-cpu-and-network.md), [rack-replacement.md](rack-replacement.md)). Other processes
slowed a transfer through the first two and through nice 19. The third started every transfer at 16 MB/s.

## Choice

`host/bulk_cpu.rs` replaces all three. It covers the transfer executor, its copies from and to the page cache, and the disk requests of
transfers, snapshots and scrubs.

- A step starts only while a foreground thread is parked. The executor's park hook wakes the waiters through a futex, so no lock is shared.
- A thread runs at nice 10, and yields after 300 µs of CPU time.
- After waiting for 32 times its last slice, a thread gets another one. That is 3% of a CPU, so nothing starves.
- Under a CPU quota, the gate also closes while the process has used over 85% of its CPUs, [fractions included](../bugs/transfers/cpu-quotas-and-requests.md).

Flushes, merges and the opening of replicas stay at nice 10 without the gate, because their jobs have no short steps.

## Options

A replica of 253 MiB was moved between four nodes on six CPUs and a tmpfs, beside 100 searches per second. The variants alternated, three times
each, on a machine that other work also used. Figures are MiB/s, including the cutover.

| Variant | Beside a busy process on each CPU | Without those processes |
| --- | --- | --- |
| The three limits, at nice 19 | 15.5, 10.5, 15.4 | 50, 52, 51 |
| **The gate, at nice 10** | 47, 96, 66 | 344, 406, 304 |
| The gate, under `SCHED_IDLE` | Unfinished after 60 s, in each run | Not run |

`SCHED_IDLE` was the plan, because a waking thread preempts it at once. But it also yields to every other process of its cgroup, and an unprivileged
thread cannot leave that policy, so no deadline could rescue a starved transfer. The gate costs a foreground thread at most one slice instead.

With a quota of one CPU per node and 800 searches per second, a replica of 380 MiB moved at 117, 218 and 204 MiB/s instead of 9, 10 and 8. The
kernel throttled the four nodes in 0, 1 and 1 periods of a transfer, and in none before.

On an idle machine, in `replace-rack-capped`, the copy's seconds had a search p99 of 10 to 16 ms, and the transfers took 8 s at 77% and 80% of the
spare bandwidth. With the three limits these were 12 to 17 ms, and 8 to 9 s at 74% and 76%. Each is two runs, without their first and last second.

## Limits

- A large step, such as the checksum of a chunk, can exceed the slice.
- Only the foreground executor closes the gate. The query and apply pools rely on the nice value.
- A saturated network is bounded only by the short send buffer. The removed limit also reacted to it, and no run had a real network.

# The CPU time and the network queue of a transfer

[bulk-cpu-class.md](bulk-cpu-class.md) has since replaced the thread priority and the limit on CPU time.

## Problem

The pacer ([bulk-io-pacing.md](bulk-io-pacing.md)) saw only disk latency. At `b4c9311`, on six nodes with one CPU each, single runs
of `kill` gave these search p99s:

| Load, of the capacity before the kill | Disk | Steady, ms | Node dead, no transfer | During transfers |
| --- | --- | --- | --- | --- |
| 50% | 20 MiB/s | 16.8 | 23.6 | 26.6 |
| 50% | 200 MiB/s | 24.7 | 25.0 | 49.1 |
| 50% | 60 MiB/s, memory limit | 20.5 | 20.6 | 38.5 |
| 75% | 20 MiB/s | 27.1 | 117 | Over 1% refused |
| 75% | 20 MiB/s, a second run | 36.0 | 49.1 | 49.6 |
| 75% | 60 MiB/s, memory limit | 39.8 | 56.9 | Over 1% refused |

`0a9d659` was the suspect, because it had stopped lowering the rate on a saturated disk. It was not reverted: the
200 MiB/s disks were only a third busy, and a profile showed another cause. At only 16 MiB/s, the bulk I/O threads
and the kernel's workers used about a fifth as much CPU time as all searches and writes, because a small request
costs about 100 µs on these virtual machines.

## Method

The speed of an 8-CPU virtual machine drifted so much that the steady p99 changed twofold within a run. Comparing
runs was useless. An experimental build therefore repeated one transfer for 100 to 120 s and switched between
variants by the clock, every 0.7 s or 2 s; one variant paused the transfer. Each column below is one such run, in
ms of search p99. `--alternate-transfers` keeps the comparison with a pause.

## Thread priority

| 200 MiB/s disks | Run 1 | Run 2 | Run 3 | Run 4 | Rate |
| --- | --- | --- | --- | --- | --- |
| Paused | 27.8 | 22.4 | 25.8 | 64.2 | |
| Nice 10, slices of 4 ms (before) | 65.7 | 41.9 | 35.5 | 58.1 | 100% |
| Yield after 300 µs | 43.4 | 34.5 | 34.8 | 97.6 | 97% to 107% |
| Nice 19 | | 33.4 | 36.7 | | 90% to 102% |
| **Both** | 29.9 | 30.8 | 36.0 | 91.5 | 89% to 103% |
| `SCHED_IDLE` | 29.7 | | | 60.8 | 80% to 100% |
| `SCHED_IDLE` for the bulk I/O thread too | 26.8 | | | 63.5 | 52% to 69% |

In runs 3 and 4 the load generator itself was late, and run 4 shows nothing but noise.

Wrong guess: that nice 10 limits the harm to 10%. It limits the mean, but once the thread has the CPU it keeps it
until a tick. `SCHED_IDLE` was rejected because a saturated node would give a repair 0.3% of a CPU. The new priority
has its own executor and connection, because flushes and codebook samples must not become slower.

## Disk requests

| Search p99 / write p99 | 20 MiB/s, run 1 | 20 MiB/s, run 2 | 3 MiB/s |
| --- | --- | --- | --- |
| Paused | 18.8 / 17.1 | 12.6 / 10.5 | 14.1 / 25.7 |
| Requests of 1 ms (before) | 26.4 / 24.5 | 18.6 / 15.1 | 18.0 / 52.6 |
| Requests of 3 ms | 22.8 / 23.3 | 15.8 / 17.8 | |
| Wait for delayed foreground requests | 26.7 / 21.5 | | 17.8 / 39.2 |
| Both, with the new priority | | 15.7 / 13.2 | |

A commit is a write and a flush, and each waited for one bulk request. Now the next bulk request waits for the
foreground requests that overlapped the last one. On the 3 MiB/s disk the median write fell from 18.7 to 10.8 ms,
and no disk lost bandwidth. Requests last 2.5 ms if most foreground requests are commits, and still 1 ms if most are
reads. A third run at 20 MiB/s was near saturation: 26 ms paused, 75 before, 94 with 3 ms, and 38 with all changes.

These gained nothing measurable: requests of 0.4 ms, a minimum of 8 KiB instead of 16, and direct writes (12% more
rate, but a cold replica). Omitting the periodic sync gained 6 ms of write p99, on the 3 MiB/s disk only.

## A limit on CPU time

The kernel's disk and network workers have a normal priority, so transfers are also limited to a share of the idle
CPU time (`host/cpu_limit.rs`).

| | 20 MiB/s | 20 MiB/s | 200 MiB/s | 200 MiB/s | 40 MiB/s, memory limit |
| --- | --- | --- | --- | --- | --- |
| Paused | 10.1 | 17.4 | 6.6 | 19.6 | 28.0 |
| No limit | 15.0 | 21.5 | 10.7 | 23.5 | 34.8 |
| Limit | 12.6 | 24.2 | | | 31.4 |
| **Limit, and requests twice as long while it binds** | 11.4 | 17.9 | 7.9 | 22.9 | 30.5 |

A sixth run was overloaded even while paused. The limit costs rate on small busy nodes: with one CPU at 60% to 75%,
a target gets 5 to 16 MiB/s of its 20. Latency has priority there, and a node with more CPUs has proportionally more
idle time. Earlier versions:

1. **Only the bulk I/O thread, by the executor's busy time.** Sources with cached files were not limited, and the
   first two seconds of a transfer had 3.5 times the p99.
2. **Sockets too, by `/proc/stat`.** It counted the transfer's own low-priority time like competing work, and gave
   10 to 20 MiB/s on 200 MiB/s disks.
3. **Unsmoothed samples of 200 ms.** One run had 1.85 times the control's p99 at 55% of the bandwidth. The likely
   cause is a limit that alternated between its floor and no limit.

## Fast disks

The bulk I/O thread copied to the page cache and then waited for the device. Above 150 MB/s, another thread now
copies ahead. On a disk that writes 1.3 GB/s, staging 2,089 MiB took 2.0 s instead of 5.0 s. These are single runs of
builds that also differ in the CPU limit, and on tmpfs the same builds took 1.2 and 1.8 s.

## The network

A transfer between two virtual machines reached only 54 MB/s. Wrong guess: that the pacer held it back. A plain TCP
stream reached 59 MB/s. But the saturated link raised search p99 from 11 to 35 ms, which loopback never shows.

| Send buffer of a plain stream, KiB | 32 | 64 | 128 | 192 | 256 | 512 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MiB/s | 2 | 24 | 32 | 43 | 44 | 56 | 55 |
| Median round trip of another connection, ms | 3.3 | 2.7 | 2.6 | 2.5 | 3.1 | 2.4 | 11.7 |

The sender now sizes its buffer from its throughput and the least round trip (`host/short_queue_writer.rs`). In one
run each, 2,089 MiB took the same 41 s, and search p99 during the copy was 17 ms instead of 35. BBR, which these
machines use, kept the queue short for the plain stream but not for the transfer.

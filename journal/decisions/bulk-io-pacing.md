# Bulk I/O pacing

[disk-cost-model.md](disk-cost-model.md) has since replaced the rate and the ceiling.

## Problem

A rebuild writes gigabytes to the disk that also commits the WAL and serves query reads. With
buffered writes and an fsync every 64 MiB, commit p99 was 434 ms on a 150 MiB/s disk and 3.3 s on a
20 MiB/s disk. The node does not know its disk's speed, and operators should not have to set it.

## Choice

One thread issues all bulk requests, one at a time (`crates/runtime/src/host/bulk_scheduler`).
It has normal priority and does its own timing: tokio timers have 1 ms granularity, and a
low-priority task would measure CPU contention as disk latency. `host/pacer/` decides:

- **Request size.** 1 to 5 ms of device time, or 4 times the fixed cost of a request if that is
  longer. Without foreground I/O for 1 s, 20 ms and no rate limit.
- **Rate.** Every 100 ms, down 15% if foreground p99 was congested, otherwise up by a growing step.
  The floor is 25% of the measured capacity, and at least 2 MB/s.
- **Ceiling.** After a stall, 90% of the mean throughput since the previous stall, rising 1% per
  second, for 20 s.

Deletion of a large file is a sequence of truncations on the same thread.

## Results

One bulk writer beside about 200 WAL commits/s and 200 direct 4 KiB reads/s. Single runs of 10 s
(30 s for the cgroup) on a shared 32-core machine with a load average near 70, which is why p99
without bulk I/O is already 4 to 8 ms. FIFO is ext4 on a loop device on a rate-limited FUSE file.

| Disk | Bulk write | MiB/s | Commit p50 / p99, ms | Read p50 / p99, ms |
| --- | --- | --- | --- | --- |
| FIFO, 150 MiB/s | None | | 0.8 / 7.5 | 0.4 / 4.0 |
| | Buffered | 88 | 58 / 434 | 35 / 408 |
| | Paced | 134 | 2.0 / 7.3 | 0.8 / 4.4 |
| | Paced, no foreground I/O | 141 | | |
| FIFO, 20 MiB/s | None | | 0.7 / 7.9 | 0.4 / 4.9 |
| | Buffered | 17.4 | 1,192 / 3,268 | 1,054 / 3,129 |
| | Paced | 14.8 | 2.1 / 6.4 | 0.9 / 4.5 |
| | Paced, no foreground I/O | 19.7 | | |
| cgroup write limit, 50 MiB/s | None | | 0.5 / 5.6 | 0.3 / 3.9 |
| | Paced | 45.0 | 0.4 / 8.8 | 0.3 / 4.2 |

The machine's own shared disk gave 318 to 634 MiB/s paced, and 738 to 1,071 MiB/s without foreground
I/O (three runs). Speeds above that were tested only on the model in `pacer/tests.rs`: a 3 GB/s disk
gives 2.6 GB/s with a foreground p99 of 1.1 ms.

## What was tried, in order

The machine's load changed between these runs, so only large differences are meaningful.

1. **Small requests, no rate control.** Under the cgroup limit: 48.7 MiB/s, commit p50 45 ms and p99
   99 ms. A disk with a byte budget is fast until the budget is spent, and then stalls everything.
2. **Rate control, with the first measured latency as the baseline.** Wrong. On the model, the first
   sample fell into a stall, the baseline became 120 ms, and p99 stayed at 110 ms. The baseline now
   starts at 0.5 ms and rises only without bulk I/O or near the floor.
3. **Continuous probing.** cgroup: 37 MiB/s, p50 0.7 ms, but p99 36 ms. The model had predicted 12 ms
   because it discarded unused budget. The real limit accumulates it, so the rate reached 1.3 to 1.6
   times the limit before each stall, about once per second. Half the increase step gave 29 ms.
4. **The ceiling.** At a load average of 57 it gained nothing measurable (p99 10.1 against 11.5 ms),
   because both versions took CPU scheduling delay for congestion and ran at 26 MiB/s. On the
   unthrottled disk, rate control cut 950 MiB/s to 530 with no better p99.
5. **Ignoring an excess below 15 ms unless the rate is near the estimated capacity.** cgroup: 46.7
   MiB/s, p99 14 ms. But bursts inflate the capacity estimate, and the model then stayed at the limit
   with a 10 ms stall in every window. The test is now the measured utilization, or a stalled bulk
   request.
6. **A fixed ceiling** reached only 12 to 14 of 20 MB/s on the model, because the mean includes the
   ramp from a low rate. A rising ceiling, skipped when the mean is far below the peak, reaches 82%
   to 97% of the limit at 20 MB/s to 1 GB/s with a p99 of at most 3.4 ms.

The utilization test of step 5 was later removed, and the thread was given a short time slice
([rebuild-latency.md](rebuild-latency.md)). The results above are for requests of 1 ms. [transfer-cpu-and-network.md](transfer-cpu-and-network.md) gives
the reasons for longer ones, for the wait behind foreground requests and for a limit on CPU time.

## Limits

- The constants were chosen on the model that the tests use and on the disks above. No physical NVMe
  device or cloud volume was measured.
- Finding a byte budget requires hitting it. The slowest commit under the cgroup limit took 97 ms.
- On a FIFO disk the median commit rises by 1.2 to 1.4 ms.

# Rebuild figures of earlier releases

These were the figures of `docs/rebuild-benchmarks.md`, which defines the scenarios and the columns. They precede
[bulk-cpu-class.md](bulk-cpu-class.md), [disk-cost-model.md](disk-cost-model.md) and [replica-warm-up.md](replica-warm-up.md).
The rows of `backup` divide by the steady p99 alone, and may be too low.

## All scenarios on small virtual machines

Each run had its own virtual machine with 8 AMD EPYC vCPUs on a shared host. **These machines are noisy:** the CPU
time of the same load changed twofold within a run, and the hypervisor took up to 37% of the time. The worst of three
ratios therefore includes the worst drift, as the Recovered column shows. No answer was wrong in any run.

| Scenario | Runs | Searches/s | Steady p99, ms | Search p99 | Control | Transfers | Recovered | Worst second | Write p99 | Failed | Stall, ms | Slowest, ms | Change, ms | Seconds | Bandwidth | Written | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| kill | 4 | 1,048 | 14.8 | 3.22 | 1.27 | 3.72 | 2.14 | 6.7 | 3.57 | 0 | 25 | 56 | 59 | 55 | 49% | 1.03 | 40 |
| kill-2gb | 3 | 998 | 17.2 | 1.96 | 2.49 | 1.88 | 1.28 | 5.5 | 1.87 | 0 | 26 | 99 | 63 | 179 | 66% | 1.07 | 44 |
| kill-capped | 3 | 1,048 | 16.3 | 2.83 | 2.21 | 3.02 | 47.99 | 6.0 | 3.87 | 0 | 26 | 85 | 64 | 60 | 15% | 1.04 | 40 |
| kill-fast-disk | 4 | 815 | 14.2 | 1.94 | 1.80 | 2.44 | 1.96 | 4.9 | 1.83 | 0 | 18 | 43 | 52 | 35 | 11% | 1.21 | 36 |
| kill-full-load | 3 | 1,476 | 25.2 | inf | inf | inf | 12.00 | inf | 1.50 | 28018 | 22 | inf | 413 | 164 | 12% | 1.69 | 54 |
| pause | 3 | 1,240 | 29.3 | 2.15 | 1.89 | 2.23 | 1.46 | 4.4 | 2.24 | 0 | 109 | 401 | 65 | 111 | 18% | 1.03 | 39 |
| pause-capped | 3 | 633 | 76.1 | 1.56 | 1.29 | 1.63 | 1.20 | 2.2 | 2.04 | 0 | 29 | 346 | 35 | 46 | 22% | 1.03 | 41 |
| drop-packets | 3 | 815 | 10.8 | 1.99 | 1.36 | 2.15 | 2.12 | 3.6 | 2.21 | 0 | 27 | 426 | 41 | 46 | 64% | 1.04 | 37 |
| drop-packets-capped | 4 | 222 | 46.6 | 2.25 | 1.77 | 2.40 | 1.81 | 3.4 | 2.39 | 0 | 40 | 377 | 43 | 54 | 16% | 1.05 | 35 |
| kill-rack | 3 | 844 | 15.2 | 2.37 | 1.85 | 2.51 | 2.04 | 4.8 | 2.51 | 0 | 23 | 77 | 60 | 92 | 40% | 1.07 | 70 |
| kill-rack-capped | 3 | 603 | 24.4 | 2.11 | 1.31 | 2.32 | 5.15 | 5.0 | 2.44 | 0 | 29 | 170 | 56 | 101 | 14% | 1.05 | 77 |
| snapshot | 3 | 1,026 | 46.3 | 1.31 | | 1.31 | 1.20 | 2.5 | 1.32 | 0 | 32 | 101 | 43 | 44 | 38% | 1.23 | 39 |
| backup | 3 | 1,562 | 16.2 | 2.53 | | 2.53 | 1.78 | 23.2 | 1.95 | 0 | 34 | 388 | 204 | 161 | |  |  |
| kill-source | 3 | 957 | 22.2 | 2.10 | | 2.10 | 1.24 | 3.3 | 2.25 | 0 | 19 | 92 | 82 | 33 | 50% | 1.04 | 37 |
| kill-target | 3 | 918 | 20.3 | 2.07 | | 2.07 | 2.18 | 4.0 | 2.31 | 0 | 32 | 60 | 63 | 75 | 47% | 1.07 | 65 |
| kill-leader | 3 | 918 | 162.4 | 1.70 | | 1.70 | 1.58 | 3.2 | 1.92 | 0 | 38 | 313 | 106 | 95 | 34% | 1.27 | 62 |
| slow-source | 3 | 1,189 | 17.6 | 1.14 | 1.09 | 1.41 | 1.52 | 2.4 | 1.35 | 0 | 15 | 53 | 43 | 30 | 52% | 1.21 | 37 |
| slow-target | 3 | 1,596 | 18.0 | 1.51 | 1.63 | 1.50 | 1.41 | 3.1 | 1.54 | 0 | 36 | 81 | 59 | 124 | 15% | 1.26 | 45 |
| restart | 3 | 924 | 15.8 | 1.48 | | 1.48 | 1.16 | 4.6 | 1.48 | 0 | 45 | 89 | 79 | 77 | |  |  |
| retrain | 3 | 3,329 | 23.2 | 9.89 | | 9.89 | 0.96 | inf | 1.67 | 6821 | 48 | inf | 163 | 181 | |  |  |
| cutover | 3 | 20 | 20.0 | 2.66 | | 2.66 | 1.89 | 2.9 | 2.42 | 0 | 30 | 30 | 97 | 20 | 18% | 1.89 | 31 |

The median Transfers ratio of these 66 runs is 1.52, and 20 are above 2.

## Rack replacement and cutover

These, and one more `kill`, ran on pinned CPUs of a virtual machine with 32 AMD EPYC vCPUs, beside other benchmarks.
Each has fewer than three runs. No answer was wrong.

| Scenario | Runs | Searches/s | Steady p99, ms | Search p99 | Control | Transfers | Recovered | Worst second | Write p99 | Failed | Stall, ms | Slowest, ms | Change, ms | Seconds | Bandwidth | Written | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| kill | 1 | 2,234 | 9.9 | 2.34 | 2.76 | 1.98 | 1.07 | 4.9 | 1.97 | 0 | 29 | 87 | 27 | 44 | 70% | 1.02 | 44 |
| replace-rack | 2 | 3,472 | 40.5 | 1.25 | | 1.24 | 1.97 | 1.7 | 1.25 | 0 | 16 | 62 | 77 | 24 | 81% | 1.09 | 115 |
| replace-rack-capped | 1 | 2,813 | 8.5 | 5.34 | | 5.34 | 3.91 | 7.4 | 4.73 | 0 | 19 | 99 | 44 | 9 | 74% | 1.05 | 93 |
| cutover | 2 | 20 | 5.7 | 1.41 | | 1.41 | 0.74 | 1.4 | 1.10 | 0 | 8 | 8 | 28 | 4 | 104% | 0.79 | 29 |

One run of `replace-rack` had a disturbed steady window, and a ratio of 0.44. The slowest write during a cutover, which
bounds its pause, took 9.2 and 9.1 ms against a target of 10 ms. On the small machines it took 11, 15 and 28 ms.

## What the transfers add

`--alternate-transfers` pauses all transfers for 3 s of every 6 s. Both states share the fault and the machine's
drift, so their ratio is the cost of the transfers alone. Each row is one run; the figures are search p99s in ms.
A *shared* machine is 8 of 32 vCPUs, beside other benchmarks. An *idle* one has 32 vCPUs and runs nothing else.

| Scenario | Machine | Steady | Control | Paused | Running | Running / steady | Running / paused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kill | Small | 13.0 | 13.4 | 9.7 | 12.6 | 1.0 | 1.30 |
| kill | Small | 4.0 | 3.0 | 6.1 | 8.4 | 2.1 | 1.37 |
| kill | Small | 18.5 | 22.6 | 71.7 | 59.1 | 3.2 | 0.82 |
| kill | Shared | 7.5 | 10.7 | 10.4 | 15.8 | 2.1 | 1.53 |
| kill-capped | Shared | 12.1 | 21.2 | 34.4 | 27.9 | 2.3 | 0.81 |
| kill-fast-disk | Shared | 8.2 | 22.6 | 33.7 | 30.8 | 3.7 | 0.91 |
| kill-rack | Shared | 8.8 | 10.5 | 12.0 | 14.5 | 1.6 | 1.21 |
| kill-rack-capped | Small | 10.3 | 16.6 | 28.8 | 34.6 | 3.4 | 1.20 |
| kill-rack-capped | Shared | 8.0 | 15.3 | 24.0 | 27.3 | 3.4 | 1.14 |
| kill-source | Shared | 5.9 | | 8.9 | 9.6 | 1.6 | 1.07 |
| kill-target | Shared | 4.5 | | 7.8 | 10.1 | 2.2 | 1.30 |
| pause | Shared | 5.6 | 6.1 | 11.0 | 11.5 | 2.1 | 1.05 |
| backup | Small | 23.2 | | 21.2 | 20.7 | 0.9 | 0.97 |
| backup | Shared | 9.6 | | 7.4 | 15.6 | 1.6 | 2.10 |
| backup | Idle | 7.3 | | 6.9 | 9.9 | 1.4 | 1.43 |
| backup | Idle | 6.8 | | 6.7 | 9.3 | 1.4 | 1.40 |
| backup | Idle | 6.5 | | 7.2 | 9.6 | 1.5 | 1.34 |

### Reads of other shards (G3)

Only in `backup` do the searches read no transferred shard. It is a hard case: all six nodes restore at once, while
the load keeps their single CPUs about 75% busy.

| Machine | Search p99 during the restore / steady, three runs | Steady p99, ms |
| --- | --- | --- |
| Idle, with a steady window of 25 s | 1.62, 1.82, 0.95 | 8.1, 5.9, 8.6 |
| Shared | 1.35, 2.10, 1.90 | 12.3, 9.8, 11.2 |
| The shared machine, with other benchmarks only during the first run | 2.99, 0.56, 1.41 | 6.9, 53.3, 11.2 |
| Small | 1.65, 2.53, 2.09 | 16.2, 11.1, 13.7 |

The bound of 2 held on the idle machine, with little margin, and **was exceeded in four of nine runs on the others**.

## Full size on separate machines

Six virtual machines with 2 vCPUs and a disk limit of 20 MiB/s each held one replica of 2.2 GB: 660,000 points in 2
shards. A seventh ran [`distributed`](../../docs/benchmarks.md#many-client-machines) with 600 searches and 112 writes per second;
the capacity was between 1,000 and 2,000. One machine was destroyed without closing its connections. The servers
had default settings, without TLS. This is one run.

| | Before the fault | Until redundancy |
| --- | --- | --- |
| Search p99 | 24.2 ms | 25.9 ms (1.07x) |
| Worst 1-second search p99 | 36 ms | 47 ms, and 424 ms in the second of the failover |
| Write p99 | 20.4 ms | 22.5 ms (1.10x) |
| Longest stall | 18 ms | 34 ms |
| Slowest collection change | | 52 ms |
| Failed requests, wrong answers | 0 | 0 |

After the rebuild delay of 60 s, the transfer took 123 s, at 85% of the disk's bandwidth.

## Without a disk limit

Four nodes and the benchmark share 12 CPUs and a tmpfs, and one replica of 2,089 MiB is rebuilt over loopback. Up to two
runs were concurrent, on separate CPUs. The rate includes catch-up and cutover.

```sh
target/release/liveshard-bench rebuild --binary target/release/liveshard --nodes 4 --shards 1 --points 330000 \
    --dimension 1536 --queries 1000 --search-rate 500 --steady-duration 10s --work-directory /dev/shm
```

| Searches/s | MiB/s | Fastest second, MiB | Search p99 during the transfer / steady |
| --- | --- | --- | --- |
| 500, three runs | 432, 150, 378 | 1,043, 223, 971 | 1.1 in each |
| 20, one run | 779 | | Too few searches |

## Missed targets

| Target | Cause |
| --- | --- |
| Search p99 of 1.2, worst second of 2, write p99 of 2 | After a failure, two replicas serve the searches of three. On one CPU per node that alone gave controls of up to 2.8. Transfers typically add a factor of 1.0 to 1.5: the kernel's disk and network work has normal priority, and a commit can wait 2.5 ms for a bulk request. Opening the new replicas causes a slow second at the end of a restore. |
| Transfers under 2: `replace-rack-capped` | Not isolated, in its single run, whose new nodes had less memory than the others. The load generator shared 4 CPUs with 20 emulated disks, and its own p99 delay rose from 0.6 to 7 ms. The p99 stayed high after the transfers. |
| No failed request: `kill-full-load` | The survivors are saturated, and refuse what they cannot serve: 0%, 0.3% and 4.4% of the requests. In the worst run this began before the first transfer. |
| No failed request, and p99: `retrain` | The 100 s or more of training leave latency unchanged. In the next 30 s, while vectors are re-encoded, each search uses two codebooks. At 60% of the capacity that the collection had at half its size, this saturated the nodes in all three runs, and 0.2% to 0.4% of the requests were refused. |
| Bandwidth of 80% | Transfers get only a share of the idle CPU time, and slow down while read latency rises. On one busy CPU these limits bind before the disk does: at 22 to 46 MiB/s in `kill-fast-disk`. With 2 CPUs per node at 500 searches per second, three runs on an idle machine reached 93% to 95%. |
| 1 GiB/s | Under reads, a transfer starts at 16 MB/s and doubles its rate twice a second, so most of a short transfer is this ramp. The slowest run stayed near 180 MiB/s for an unknown reason. |
| Written of 1.05 | The figure also counts the flushes and merges of a target's other replicas, if they exceed those of the steady window. They were not separated; the figure is highest for small replicas and long windows. |
| Change of 100 ms | Exceeded in `kill-full-load`, `retrain`, `backup` and `kill-leader`, on saturated or noisy machines. The slowest of all runs took 413 ms. |

One run of `kill-capped` had one second with a p99 of 565 ms just after its last cutover, hence its Recovered ratio. A
cold page cache is the likely cause; the other 12 runs with a memory limit on these machines had no such second.

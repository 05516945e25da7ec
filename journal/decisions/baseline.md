# The baseline

The main job first ran at commit `86b11f9`. Later work is measured against it.

```sh
liveshard-bench rebuild --binary target/release/liveshard --nodes 6 --shards 2 --points 660000 \
  --dimension 1536 --disk-mib-per-second 20 --cpus-per-node 2 --search-rate 500 --work-directory /dev/shm
```

Each of the six nodes holds one replica of 2.2 GB. One node is killed under 500 searches and 94 writes
per second. The figures are from one run of each commit, side by side on the two halves of an otherwise
idle virtual machine with 32 AMD EPYC CPUs. Both were driven by the benchmark of `8150d2b`.

| | `86b11f9` | `8150d2b` |
| --- | --- | --- |
| Search p99 before the kill | 69.0 ms | 22.1 ms |
| Search p99 from the kill until full redundancy | 68.0 ms (0.98x) | 21.0 ms (0.95x) |
| Worst 1-second search p99, before and after the kill | 95 ms, 141 ms | 28 ms, 52 ms |
| Write p99, before and after the kill | 53.5 ms, 52.6 ms | 12.5 ms, 14.0 ms |
| Longest stall | 86 ms | 26 ms |
| Time to redundancy, including a rebuild delay of 5 s | 202 s | 155 s |
| Slowest collection change | 44 ms of 20 | 29 ms of 15 |
| Recall@10 after the kill | 0.996 | 0.991 |
| Failed requests, wrong answers, lost writes | 0 | 0 |

The disk needs 107 s for the replica's 2,132 MiB. `8150d2b` staged it at 15.6 MiB/s, and then read
170 MiB of it back from the disk to open it.

An earlier attempt at 1,000 searches per second, on a machine with a load average near 100, timed out
before the kill. Its cause was not isolated.

## The gain at the first release

The same command with 330,000 points and 1,000 queries, so that a replica has 1.1 GB. Three runs of each commit
alternated on an idle virtual machine with 32 AMD EPYC CPUs, driven by the benchmark of `c682f16`.

| | `86b11f9` | `c682f16` |
| --- | --- | --- |
| Search p99 before the kill, ms | 34.1, 37.5, 41.6 | 3.7, 4.2, 8.4 |
| Search p99 from the kill until full redundancy, ms | 40.7, 36.5, 43.7 | 4.2, 4.3, 6.2 |
| Ratio | 1.19, 0.97, 1.05 | 1.13, 1.00, 0.74 |
| Worst 1-second search p99 after the kill, ms | 69, 61, 90 | 7, 11, 28 |
| Write p99 before the kill, ms | 24.6, 25.2, 29.4 | 3.3, 3.9, 6.7 |
| Write p99 after the kill, ms | 30.0, 27.3, 33.9 | 4.5, 4.1, 6.0 |
| Longest stall, ms | 34, 35, 39 | 8, 13, 17 |
| Seconds to redundancy, including a delay of 5 (roofline 58) | 97, 110, 94 | 62, 61, 62 |
| Share of the disk's spare bandwidth | 59%, 51%, 61% | 94%, 95%, 93% |
| Slowest collection change, ms | 34, 64, 34 | 7, 6, 11 |
| Recall@10 after the kill | 0.997 | 0.988 to 0.989 |
| Failed requests, wrong answers | 0 | 0 |

The ratio did not change, but it now holds against a median p99 that is 9 times lower, which hides much less. That
lower p99 is the gain of cheaper searches ([search-cost.md](search-cost.md)), partly at a lower recall. The transfer is 1.6 times as
fast; [rebuild-latency.md](rebuild-latency.md) divides that among the changes.

## Search cost

With 1,000,000 real 384-d embeddings in 64 shards and 3 replicas on 6 nodes, `86b11f9` served 79 to 89
unfiltered searches per CPU-second at the default effort, with recall 0.983 to 0.990. That was at 100
searches per second and a load average near 70; at 1,000 per second it timed out. `ec26d1d` served 411
with recall 0.971, at 1,460 per second and a load average near 50. [search-cost.md](search-cost.md) lists the changes.

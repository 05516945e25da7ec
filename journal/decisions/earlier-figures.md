# Figures that the manual gave before 0.5.0

These sections left `docs/` when it was [measured again](cost-of-the-fixes.md), or because they could not be. Their text is unchanged, so "current" and "this release" mean
the build of each heading. A commit in a heading is the one that recorded the figures. `276886ef` has the three plots, and the scripts that drew them.
[earlier-rebuild-figures.md](earlier-rebuild-figures.md) has still older rebuilds.

## A rebuild of 0.1.0 beside Qdrant

Six nodes with 2 CPUs and a 20 MiB/s disk each hold 300,000 real embeddings in 6 shards with 3 replicas. One
is killed under 472 searches and 89 writes per second. That is 42% of Qdrant's capacity, or about 60% of what survives.
Each cell has three runs, which alternated between the systems.

| | liveshard | Qdrant 1.18.3 |
| --- | --- | --- |
| Search p99 before the kill, ms | 3.5, 3.1, 17.4 | 8.3, 14.0, 7.8 |
| Search p99 from the kill until redundancy, ms | 3.9, 3.3, 23.2 | 1,411, 637, 1,394 |
| Ratio | 1.12, 1.07, 1.33 | 170, 45, 180 |
| Worst 1-second search p99, ms | 5, 4, 35 | 2,153, 1,457, 2,015 |
| Write p99 before the kill, ms | 3.9, 3.6, 18.4 | 38, 61, 40 |
| Write p99 until redundancy, ms | 7.0, 6.0, 28.0 | Over 1% failed |
| Failed writes until redundancy (no search failed) | 0, 0, 0 | 1,625, 1,383, 931 |
| Answers that failed a check, in the whole run | 0, 0, 0 | 142, 135, 14 |
| Slowest collection change, ms | 4, 3, 24 | 2,340, 495, 3,276 |
| Seconds to redundancy, including a delay of 5 | 12, 11, 18 | 47, 46, 38 |
| Recall@10 | 0.99 | 0.95 |

The runs had 16 of a virtual machine's 32 AMD EPYC CPUs, while other benchmarks used the rest. In liveshard's third
run the load generator was also late, before and after the kill. Qdrant ran at its default consistency,
which does not promise what the checks require. Its failed writes timed out twice, after 2 s each. The disks are slow
so that the copy competes with the load; faster disks were not compared. The load is a small share of liveshard's own
capacity: its ratios are higher on busy nodes.

After `cargo build --release` and building the embeddings, this command reproduces the figures and the plot
in about 16 minutes. It requires root and at least 13 CPUs.

```sh
tools/compare_rebuilds.py /path/to/qdrant /var/tmp/minilm /tmp/results
```

## Search cost of 0.1.0 beside Qdrant: summary

Each cell is liveshard's searches per CPU-second divided by Qdrant's, at a recall of about 0.96, with 1,000,000 points
and 3 replicas. Search benchmarks has the figures and their conditions.

| Shards: liveshard, Qdrant | Data | Unfiltered | Four filters | Top 100 | Recall 0.99 |
| --- | --- | --- | --- | --- | --- |
| 64, 64 | Real, 384-d | 46 | 23 to 88 | 37 | 29 |
| 64, 64 | Synthetic, 1536-d | 26 | 12 to 35 | 26 | 21 |
| 1, 1 | Real, 384-d | 3.4 | 1.5 to 5.2 | 2.1 | 4.0 |
| 1, 1 | Synthetic, 1536-d | 2.1 | | | |
| 64, 1 | Real, 384-d | 1.7 | **0.9** to 2.8 | 1.6 | 2.2 |
| 64, 1 | Synthetic, 1536-d | **0.7** | | | |

**The table is from an earlier release.** The current code with 64 shards on six nodes is slower than Qdrant with one unreplicated shard, except with the price filter;
search benchmarks has those figures. Bold figures are losses. With one shard, liveshard also loses deletion by filter. The plot has one window per point;
in those windows the ratio for one shard was only 2.2 at recall 0.95, and 2.6 at 0.97.

## 0.3.0 beside 0.2.0

Ranges of three alternating runs on a machine with 32 AMD EPYC vCPUs. The two commands ran concurrently, on 22 and 10 of them.
No request failed or was answered wrongly.

| Figure | 0.2.0 | 0.3.0 (`5b32109`) |
| --- | --- | --- |
| Unfiltered searches per CPU-second, at a recall of 0.99 | 649 to 702 | 534 to 575 |
| Filtered searches per CPU-second, at a recall of 0.997 | 617 to 647 | 572 to 596 |
| Write p99 beside searches, ms | 4.1 to 4.6 | 5.4 to 6.1 |
| Search p99 during a restore, as a ratio to the steady p99 | 1.21 to 1.77 | 1.23 to 1.41 |

```sh
target/release/liveshard-bench steady --binary target/release/liveshard --nodes 4 --cpus-per-node 4 \
  --points 100000 --shards 8 --search-rate 1500 --warmup 2s --duration 8s
tools/measure_rebuilds.py /tmp/results backup -- --steady-duration=15s --recovered-duration=5s
```

## Searches beside extreme requests, before 0.4.0 (`f06af655`)

1,000 filtered searches per second go to four nodes of four CPUs each, on one machine with 32 AMD EPYC vCPUs. One node
also receives an extreme request for another collection. The target is a p99 under 50 ms without a failed search. The
figures are ranges over three alternating runs, at a recall of 0.99 or more. No search failed, except in 0.1.0.

| Request | Search p99 in ms | Outcome of the request | Search p99 of 0.1.0 in ms |
| --- | --- | --- | --- |
| 1,000 groups of 500 hits with vectors | 9 to 10 | Refused in 0.1 s | 7 to 9, with 17 GiB |
| 1,500 recommendations of 1,000 examples | 5 | Stopped at `timeout=10`, with 0.6 GiB | 10 to 13, with 10 to 13 GiB |
| 32 scrolls of 10,000 vectors | 12 to 16 | 6 to 7 s | 70 to 606 searches failed |
| The same through gRPC | 11 to 13 | 5 to 6 s | 392 or more; up to 536 searches failed |
| The same, with clients that do not read | 6 to 8 | Answered | 957 or more; up to 251 searches failed |
| 5,000 exact searches in a batch with `timeout=1` | 4 to 8 | Stopped after 1.0 s | 9 to 15, for 20 to 28 s |
| 3,000 exact searches with a gRPC deadline of 1 s | **89 to 103** | Almost all expired | 889 to 1,550 searches failed |
| Setting an unrelated key of 15,000 documents under a prefix index | 5 to 7 | 0.1 s | 3,023 to 4,752 searches failed |
| Deleting those documents | 6 to 10 | 15 s, during which reads of that shard wait | 11,775 to 15,336 searches failed |
| Deleting by `match.any` of 200,000 values | 5 to 8 | 1.4 to 2.1 s | 39 to 121, for 12 to 14 s |
| Setting 30 kB on 100,000 ids | 5 to 6 | Refused in 0.05 s | 272 to 770, with 5.6 GiB |

The nodes had no memory limit, so their budget let the scrolls use up to 8 GiB.

```sh
target/release/liveshard-bench interference --binary target/release/liveshard --nodes 4 --cpus-per-node 4 \
  --shards 8 --points 100000 --queries 500 --warmup 1s --duration 3s
```

As root, `cargo test --workspace --test extreme_requests -- --ignored` sends these and 24 other kinds of requests to nodes
with 2 GiB each. The environment variables `SEED` and `REQUESTS` select the order and sizes, and the kinds.

## Search cost beside Qdrant: 0.1.0, and two tables of builds before 0.5.0 (`14e1a6d9`)

Searches per CPU-second of all server processes, through gRPC, for liveshard and Qdrant 1.18.3, with 1,000,000 points
and 3 replicas. Benchmarks has the method, Qdrant's configuration, a summary and the plot.
Vector index covers other data and sizes, memory, disk reads and restarts.

```sh
liveshard-bench steady --binary target/release/liveshard --dataset /var/tmp/minilm \
  --nodes 6 --shards 64 --cpus-per-node 1 --work-directory /dev/shm --queries 1000 --target-recall 0.96 \
  --server-cpus 3 --warmup 300ms --duration 3s --repetitions 3 --operations --output report.json \
  --mixes unfiltered,each-filter,large-limit,high-recall,effort-sweep,rewritten,unfiltered-with-writes
tools/plot_recall.py docs/search-recall.svg report.json
```

### Conditions

- The systems ran one after the other on the same 8 CPUs of a virtual machine with 32 AMD EPYC CPUs. **Other jobs used
  the remaining CPUs**, and windows of one configuration differed by up to 1.6x.
- A range covers three windows of 3 s on one loaded cluster, or of 5 s for Qdrant with 64 shards. Recall is that of the
  worst window, and a ratio is liveshard's worst window divided by Qdrant's best. No request failed.
- Each system's effort is the lowest that reached the target recall on separate tuning queries. Where a recall is far
  above the target, the lowest effort already exceeded it.
- liveshard's reads are linearizable and its writes are durable on a majority. Qdrant's defaults promise neither.
  liveshard gave no wrong answer. With one shard of 384-d vectors, 37 of Qdrant's answers were too short, and 2 had a
  wrong score.
- Qdrant is an unmodified release build. With 64 shards it had `wal_capacity_mb` 4, to fit in memory.
- Data is on tmpfs, so no figure includes a disk.

### 64 shards beside one unreplicated shard

This and the next section measure the current code, under their own conditions. The later ones measure earlier releases.

liveshard has 64 shards with 3 replicas on 6 nodes. Qdrant has one shard on one node, and was built without link-time optimization. Both hold 500,000 real embeddings,
and ran one after the other on 4 CPUs that other jobs also used. The command is that above, with `--points 500000 --server-cpus 2` and without `--cpus-per-node`.
No request failed or was answered wrongly.

| Search | liveshard | Recall | Qdrant | Recall | Ratio |
| --- | --- | --- | --- | --- | --- |
| Unfiltered | 551 to 564 | 0.958 | 712 to 777 | 0.967 | **0.71** |
| Price range and stock | 396 to 428 | 0.954 | 313 to 340 | 0.956 | 1.17 |
| Unrelated category | 318 to 333 | 0.957 | 491 to 562 | 0.950 | **0.57** |
| Brand | 348 to 373 | 0.987 | 412 to 441 | 0.977 | **0.79** |
| Three conditions | 379 to 438 | 0.964 | 498 to 567 | 0.979 | **0.67** |

### Synthetic vectors by cluster size

`liveshard-bench steady` with default effort, on 32 idle AMD EPYC vCPUs and tmpfs. `--server-cpus` sets the rate. The two commits alternated, and a cell has one value per run,
of which there were **only one or two**. Recall was 0.984 or more, and no request failed or was answered wrongly. Filtered loads have 15 writes per 80 searches.

| Nodes; shards; points; server CPUs | Load | `fe075d8a` | p99, ms | `dea9a0ef` | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1; 1; 200,000 of 384-d; 2 | Unfiltered | 1,530, 1,489 | 3.5, 3.8 | 1,474, 1,413 | 3.5, 6.9 |
| | Filtered | 1,111, 1,327 | 3.3, 3.1 | 1,171, 1,346 | 3.6, 3.4 |
| 3; 3; 200,000 of 384-d; 7 | Unfiltered | 1,099, 1,008 | 7.7, 14 | 1,087, 1,310 | 8.2, 5.7 |
| | Filtered | 716, 784 | 5.1, 5.4 | 787, 916 | 5.4, 4.9 |
| 6; 64; 500,000 of 384-d; 14 | Unfiltered | 441 | 17 | 405 | 15 |
| | Filtered | 258 | 18 | 256 | 18 |
| 36; 19; 500,000 of 1536-d; 18 | Filtered | 74 at 1,064/s | 37 | 94 at 1,844/s | 67 |

### Real embeddings, 384 dimensions

**64 shards on 6 nodes with 1 CPU each**

| Search | liveshard | Recall | Qdrant | Recall | Ratio |
| --- | --- | --- | --- | --- | --- |
| Unfiltered | 901 to 969 | 0.960 | 18.4 to 19.4 | 0.943 | 46.4 |
| Price range and stock, 24% to 56% | 679 to 712 | 0.960 | 7.1 to 7.7 | 0.952 | 88.0 |
| Unrelated category, 6% | 483 to 550 | 0.962 | 13.4 to 14.1 | 1.000 | 34.2 |
| Brand, 1% | 546 to 633 | 0.990 | 22.9 to 24.2 | 1.000 | 22.6 |
| Three conditions, 0.1% | 751 to 778 | 0.970 | 23.5 to 24.5 | 1.000 | 30.7 |
| Top 100 | 325 to 343 | 0.959 | 8.1 to 8.7 | 0.998 | 37.5 |
| Recall 0.99 | 501 to 536 | 0.990 | 15.6 to 17.4 | 0.991 | 28.9 |
| Unfiltered, with writes | 615 to 641 | 0.961 | 20.0 to 20.3 | 0.951 | 30.2 |
| Unfiltered, after every point was rewritten | 528 to 851 | 0.960 | | | |

**1 shard on 3 nodes with 2 CPUs each**, the better of the two shard counts for Qdrant

| Search | liveshard | Recall | Qdrant | Recall | Ratio |
| --- | --- | --- | --- | --- | --- |
| Unfiltered | 1,731 to 1,823 | 0.962 | 490 to 516 | 0.965 | 3.4 |
| Price range and stock, 24% to 56% | 1,264 to 1,284 | 0.965 | 241 to 244 | 0.956 | 5.2 |
| Unrelated category, 6% | 1,187 to 1,332 | 0.959 | 442 to 458 | 0.960 | 2.6 |
| Brand, 1% | 916 to 955 | 0.961 | 565 to 593 | 0.955 | 1.5 |
| Three conditions, 0.1% | 1,035 to 1,129 | 0.965 | 287 to 328 | 0.961 | 3.2 |
| Top 100 | 438 to 442 | 0.956 | 188 to 205 | 0.959 | 2.1 |
| Recall 0.99 | 922 to 959 | 0.987 | 202 to 228 | 0.992 | 4.0 |
| Unfiltered, with writes | 1,300 to 1,463 | 0.962 | 311 to 318 | 0.962 | 4.1 |
| Unfiltered, after every point was rewritten | 1,614 to 1,700 | 0.961 | | | |

### Synthetic vectors, 1536 dimensions

This data has a low rank, which favors liveshard.

**64 shards on 6 nodes with 1 CPU each**

| Search | liveshard | Recall | Qdrant | Recall | Ratio |
| --- | --- | --- | --- | --- | --- |
| Unfiltered | 483 to 602 | 0.955 | 18.4 to 18.9 | 0.964 | 25.6 |
| Price range and stock, 24% to 56% | 533 to 553 | 0.957 | 14.7 to 15.1 | 0.958 | 35.2 |
| Unrelated category, 6% | 408 to 473 | 0.956 | 18.9 to 19.7 | 1.000 | 20.7 |
| Brand, 1% | 329 to 346 | 0.996 | 25.7 to 27.9 | 1.000 | 11.8 |
| Three conditions, 0.1% | 405 to 466 | 0.984 | 23.2 to 25.8 | 1.000 | 15.7 |
| Top 100 | 226 to 235 | 0.967 | 7.2 to 8.6 | 0.998 | 26.3 |
| Recall 0.99 | 329 to 355 | 0.989 | 14.2 to 15.8 | 0.992 | 20.8 |
| Unfiltered, with writes | 451 to 461 | 0.957 | 17.3 to 19.1 | 0.959 | 23.5 |
| Unfiltered, after every point was rewritten | 429 to 565 | 0.956 | | | |

**1 shard on 3 nodes with 2 CPUs each.** No effort gave Qdrant the target recall with the price filter, which ended
its run. A second run, on one node, ended likewise at the three conditions. Its empty cells are not measured.

| Search | liveshard | Recall | Qdrant | Recall | Ratio |
| --- | --- | --- | --- | --- | --- |
| Unfiltered | 1,420 to 1,601 | 0.955 | 587 to 692 | 0.952 | 2.1 |
| Price range and stock, 24% to 56% | 1,065 to 1,281 | 0.959 | | At most 0.816 | |
| Unrelated category, 6% | 1,237 to 1,377 | 0.958 | | | |
| Brand, 1% | 1,292 to 1,317 | 0.960 | | | |
| Three conditions, 0.1% | 1,093 to 1,233 | 0.962 | | At most 0.893 | |
| Top 100 | 472 to 500 | 0.966 | | | |
| Recall 0.99 | 830 to 848 | 0.991 | | | |
| Unfiltered, with writes | 1,066 to 1,204 | 0.955 | | | |
| Unfiltered, after every point was rewritten | 1,282 to 1,434 | 0.954 | | | |

### Ingestion

| CPU-seconds until indexed | liveshard | Qdrant | Ratio |
| --- | --- | --- | --- |
| 384 dimensions, 64 shards | 238 | 924 | 3.9 |
| 384 dimensions, 1 shard | 328 | 9,415 | 28.7 |
| 1536 dimensions, 64 shards | 703 | 2,005 | 2.9 |
| 1536 dimensions, 1 shard | 413 |  | |

### Other operations

A cell has liveshard's and then Qdrant's requests per CPU-second, from one window with 16 concurrent requests. Index
creation and deletion are single requests. Searches use the tuned effort, and writes exclude any indexing
that happens after the window. Bold figures are losses. `tools/measure_requests.py` times facets, geo filters and other reads on any server. Of those, liveshard loses an `exact` search: on 300,000 points, it takes 103 ms of CPU time against 29.

| Operation | 384-d, 64 shards | 1536-d, 64 shards | 384-d, 1 shard |
| --- | --- | --- | --- |
| gRPC retrieve 1 | 5,526 / 153 | 5,858 / 145 | 7,793 / 7,471 |
| gRPC retrieve 100 | 496 / 82.3 | 353 / 65.5 | 1,166 / 938 |
| gRPC scroll 100 by category | 658 / 15.2 | 525 / 15.9 | 1,943 / 1,286 |
| gRPC count by price | 398 / 8.6 | 418 / 9.2 | 503 / 5.2 |
| gRPC batch of 16 searches | 93.1 / 3.5 | 81.2 / 2.9 | 253 / 38.9 |
| REST search | 1,083 / 25.9 | 836 / 25.2 | 2,895 / 505 |
| REST retrieve 100 | 276 / 67.5 | 109 / 40.6 | 581 / 368 |
| REST scroll 100 | 1,120 / 21.1 | 1,220 / 20.3 | 4,553 / 1,754 |
| REST create integer index | 0.23 / 0.10 | 0.26 / 0.10 | 0.22 / 0.11 |
| gRPC delete 1% by filter | 1.2 / 1.1 | 1.4 / 0.93 | **1.6** / 3.0 |
| gRPC set payload of 1 | 2,605 / 992 | 3,065 / 928 | 3,888 / 1,050 |
| gRPC upsert 1 | 1,234 / 640 | 1,262 / 540 | 1,845 / 528 |
| gRPC upsert 1 with 64 KiB | 432 / 327 | 431 / 302 | 502 / 221 |
| REST upsert 100 | 31.4 / 12.1 | 18.2 / 6.6 | 54.4 / 17.0 |
| gRPC upsert 100 | 31.8 / 12.1 | 29.8 / 8.4 | 78.2 / 19.2 |

## Rebuilds in builds of 0.4.0 and before 0.5.0

Each node has its own CPUs of a virtual machine with 32 AMD EPYC vCPUs. The build of `replace-rack-capped` had no link-time optimization.
No request failed, and no answer was wrong. Except for `backup`, the ratios on this page are to the steady window.

```sh
tools/measure_rebuilds.py /tmp/rack replace-rack-capped -- --steady-duration=15s --recovered-duration=5s
tools/measure_rebuilds.py /tmp/kill kill -- --nodes=12 --racks=4 --cpus-per-node=2 --shards=8 --points=400000 \
    --load-percent=55 --steady-duration=15s --rebuild-delay=10s --recovered-duration=5s
tools/measure_rebuilds.py /tmp/backup backup -- --steady-duration=20s --recovered-duration=5s
```

| Scenario | Searches/s | Steady p99, ms | Search p99 | Other shards | Worst second | Write p99 | Change, ms | Seconds | Bandwidth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `replace-rack-capped` | 1,699 | 13.6 | 2.03 | 1.60 | 2.8 | 1.90 | 95 | 9 | 75% |
| The second run | 1,699 | 16.9 | 1.43 | 1.25 | 1.9 | 1.27 | 79 | 9 | 73% |
| The third run | 1,699 | 12.9 | 1.40 | 1.32 | 1.8 | 1.48 | 46 | 8 | 82% |
| `kill` | 2,579 | 10.3 | 1.42 | 1.14 | 2.8 | 1.53 | 38 | 33 | 71% |
| The second run | 3,051 | 9.1 | 1.25 | 1.22 | 2.8 | 1.41 | 33 | 30 | 84% |
| The third run | 2,805 | 10.0 | 1.15 | 1.11 | 1.7 | 1.33 | 33 | 30 | 83% |
| `backup` | 2,010 | 5.2 | 1.63 | The same searches | 2.9 | 2.00 | 43 | 35 | |
| The second run | 2,378 | 8.7 | 1.69 | | 3.5 | 1.96 | 42 | 43 | |
| The third run | 2,186 | 6.3 | 1.69 | | 4.5 | 1.78 | 51 | 38 | |

In the second run of `kill`, the p99 of the 5 s after the rebuild was 2.64 times the baseline, for an unknown cause.

### Four scenarios on a disturbed machine

These ran at the same time, each on 8 vCPUs of that machine, while its host withheld CPU time. Each is one run, with a steady window
of 20 s and a rebuild delay of 10 s. **The capacity trials of the last three failed at low rates, so their nodes were nearly idle.** No answer was wrong.

| Scenario | Searches/s | Baseline p99, ms | Search p99 | Other shards | Control | Write p99 | Failed | Change, ms | Seconds | Bandwidth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `backup` | 2,096 | 10.5 | 24.25 | The same searches | | 2.27 | 2,361 | 76 | 57 | |
| `kill-rack-capped` | 84 | 9.1 | 2.65 | 2.79 | 1.03 | 4.00 | 0 | 36 | 35 | 33% |
| `kill-from-backup` | 69 | 7.5 | 2.17 | 2.62 | 1.09 | 3.98 | 0 | 31 | 30 | 80% |
| `snapshot` | 162 | 6.3 | 2.62 | 2.50 | | 3.45 | 0 | 20 | 19 | 83% |

In `backup`, over 1% of the searches failed already in the steady window, before the restore.

The other scenarios, including `retrain`, have only figures of earlier releases.

### Missed targets

| Target | Cause |
| --- | --- |
| Search p99 of 1.5 for a rack, in one of three runs | The first second of the drain and the second of the cutovers have a p99 of 23 to 38 ms. In the first, all 20 sources write a checkpoint and start to send, on nodes that are already 65% busy. |
| Other shards under 2 for a rack, above the scenario's load | The start and the cutovers overload the nodes for up to 0.4 s. With 60%, 75% and 80% of the capacity, single runs gave 1.63, 1.85 and 3.09, and search p99 ratios of 1.76, 2.82 and 8.06. Compare builds at a fixed `--search-rate`. |
| Other shards under 2 in `kill-rack-capped`, at 957 searches/s on an idle machine | One run gave 5.11. The survivors use about 80% of their CPUs, and end with more replicas in the same page cache. The search p99 is 3.35 times the baseline before the first transfer, and 7.59 times after the last. |
| Search p99 of 1.2 for a node, in two of three runs | Two replicas serve the searches of three. Interleaving spreads only the scans of large shards. |
| Other shards under 2, in the last three rows above | Not traced. The ratio rises with the transfers, not with the fault. Writes slow down most, so the likely cause is that commits, and the read barriers behind them, wait for bulk requests on the slow disks. |
| No failed request in the disturbed run of `backup` | The nodes were overloaded before the restore. No request failed on the idle machine. |
| Bandwidth of 80% | It includes the time to open and merge a replica, about 1 s of 9 in `replace-rack-capped`. The 33% of `kill-rack-capped` was not traced. |

## A rebuild under hybrid queries, before 0.4.0

With hybrid queries in the load (`--hybrid`), the `kill` on an idle machine raised the search p99 by
factors of 1.29 and 1.52 in two runs, and that of the other shards by 1.15 and 1.37.

## 12, 36 and 120 machines of 8 vCPUs

The machines were shared AMD EPYC virtual machines with 8 vCPUs and 32 GiB, in six racks. Their speeds differ, and
their hosts took back 0.3 cores on average, and up to 3. The network was a user-space tunnel with round trips of 2 ms
or more. Peer traffic was encrypted. The data is synthetic, with 1536 dimensions and 3 replicas, and fits in the page
cache. Searches are unfiltered, with 15 writes per 80 searches.

Each figure is one run of `liveshard-bench distributed`, of 6 to 8 s unless it
includes a fault. At 10,000 searches/s on 120 nodes, the p99 of short windows ranged from 104 to 223 ms.
Every answer was checked, and none was wrong. The 12 nodes ran `c682f16`, before changes that raised the recall;
the 120 nodes and the large shard ran `2ae754b`, and the 36 nodes `cee3471`.

| Nodes, shards, points | Searches/s | Recall@10 | p50, p99 in ms | Cores per node: server, tunnel, other | Busiest server / mean | MB/s sent per node |
| --- | --- | --- | --- | --- | --- | --- |
| 12, 6, 1 million | 10,000 | 0.966 | 19, 39 | 2.3, 0.5, 0.7 | 1.21 | 22 |
| | 30,000 | 0.966 | 61, 111 | 4.5, 0.7, 0.7 | 1.11 | 74 |
| 36, 19, 3 million | 10,000 | 0.973 | 36, 84 | 1.8, 0.4, 0.6 | 1.19 | 29 |
| | 20,000 | 0.973 | 59, 123 | 3.0, 0.5, 0.7 | 1.24 | 56 |
| 120, 64, 10 million | 10,000 | 0.976 | 56, 126 | 2.5, 0.4, 0.6 | 1.33 | 25 |
| | 20,000 | 0.977 | 104, 217 | 4.2, 0.5, 0.6 | 1.31 | 49 |

The last row of each size is the highest tested rate without errors. **The goal of 80,000 searches/s was not reached**,
and no tested rate on 120 nodes had a p99 under 50 ms. The limit is the CPU time of the busiest nodes, most of it in the
vector index. "Other" is the rest of the machine's busy time. On 36 nodes, `hnsw_ef` 50 saved a fifth of the server's
CPU time, at a recall of 0.953.

### The cost of fan-out

With one point per shard and no writes, a search costs little but its messages. A cell has the CPU µs per search of
all servers together, and then of their tunnels. The windows lasted 4 to 6 s.

| Nodes | Nodes per search | 24,000 searches/s | 48,000 searches/s offered, up to 3% refused |
| --- | --- | --- | --- |
| 12 | 4 | 740, 310 | 590, 190 |
| 36 | About 13 | 1,350, 720 | 920, 430 |
| 119 | About 40 | 4,410, 2,630 | 2,610, 1,450 |

Each further node thus adds 68 to 113 µs of server time at the lower rate, and 36 to 63 µs at the higher one, where
batches are larger. That misses the goal of 25 µs, and it grows with the cluster.

### Faults on 120 nodes

The load was 10,000 searches/s, disks were limited to 100 MiB/s, and the rebuild delay was 15 s. The rack of 20 nodes
was disconnected, its data was erased, and 7 s later its machines joined as new nodes.

| Fault | Concurrent transfers | Until full redundancy | Search p99 in ms: before, from the fault, during transfers | Worst 1-second p99 | Failed requests | Slowest collection change |
| --- | --- | --- | --- | --- | --- | --- |
| One rack replaced | 32 | 67 s | 142, 204 (1.44x), 164 (1.16x) | 672 ms | 0 of 790,000 | 323 ms |
| One node destroyed | 2 | 41 s | 178, 122, 116 | 177 ms | 0 of 485,000 | 202 ms |

The rack's 1.44x is within G3, but above the goal of 1.2x, because of the 2 s in which the rack
failed. The figures include requests that clients retried on another node. The node was destroyed
soon after a cold start, which raised the p99 before it. Afterwards all 10 million points were verified.

- **A partition.** With one rack cut off for 8 s, that rack failed its writes, each within 1.0 s. The other
  nodes accepted all 18,447 probe writes, and no request of the load failed. The rack accepted writes again within 1.5 s
  of the healing, and no acknowledged write was lost.
- **A cold start.** After a power loss on all nodes, with empty page caches, every node answered a search within 8.2 s.

## Overload on those machines

| Nodes | Offered searches/s | Successful searches/s | Share of the peak | p99 of successes | p99 of failures | Mean memory before, during |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 60,000 | 25,000 | 83% | 348 ms | 33 ms | 256, 312 MiB |
| 36 | 44,000 | 23,600 | 100% | 690 ms | 37 ms | 264, 284 MiB |
| 120 | 40,000 | 21,500 | 100% | 1,941 ms | 36 ms | 428, 444 MiB |
| 119 | 80,000 | 16,500 | 77% | 2,144 ms | 2,062 ms | 368, 415 MiB |

Each load began at once on an idle cluster. Of all their writes, one failed, in the last row. After the first and third
rows, a normal load 3 s later had no error.

In the last two rows some searches timed out after 2 s instead of being refused. Sudden loads of 10,000 to 20,000
searches/s also caused refusals on 120 nodes, for up to 6 s. These rows predate the present search path and rule of refusal.

## One large shard (`2ae754b`)

A replica was copied between two machines under 400 searches/s, without a disk limit. A restart follows `SIGKILL` with
an empty page cache, and ends with the first search. Ranges cover both machines.

| Size | Points | Transfer | Restart | Memory after the restart; its peak | Longest search stall before, during, in the 5 s after the transfer |
| --- | --- | --- | --- | --- | --- |
| 2.1 GB | 315,000 | 29 s | 1.6 s | 270 to 400; 570 MiB | 15, 16, 37 ms |
| 19.8 GB | 2,980,000 | 132 s | 5.1 to 5.4 s | 1,300; 2,150 MiB | 24, 41, 95 ms |
| 20.9 GB | 3,150,000 | 160 s | 5.3 to 6.4 s | 1,430; 2,290 MiB | 31, 29, 98 ms |

Time and memory grow at most linearly. The stall after a transfer grows too, for a reason that is not known.

## 1,000 simulated nodes

With 1,024 shards, a map change reached all nodes in 6 ms of virtual time. The nearly empty replicas of a rack of
100 nodes were rebuilt 5.15 s after its loss, including a rebuild delay of 5 s. An idle node sends 40 kB/s, without TCP and
TLS overhead.

## 0.4.0 beside `e0fce8c8` on 120 machines of 4 vCPUs

Releases 0.4.0 and 0.5.0 (`e0fce8c8`) alternated on the same shared AMD EPYC virtual machines with AVX-512, in six racks. The hosts took over 0.8 cores from about one in ten. The network was a user-space tunnel
on the machines' CPUs, with round trips of 2 to 5 ms. The collection had 8 million synthetic 1536-d points in 64 shards with three replicas. Searches used no filter and the benchmark's four filters in equal shares, with 15 writes per 80 searches.

Each figure is one window of `liveshard-bench distributed`, of 7 s unless stated. Recall@10 was 0.98 to 0.99 for both releases, and no answer was wrong.

| Figure | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Highest tested rate without errors | 6,000/s | 10,000/s for 60 s. At 12,000/s, 0.05% of the requests failed |
| Most successful searches under overload | 7,600/s | 14,400 to 16,100/s |
| Search p50 at 3,000/s, in ms | 35, 41, 43 | 65, 75, 75 |
| Search p99 there | 100, 124, 129 | 133, 280, 253 |
| Write p99 there | 79, 118, 148 | 66, 96, 212 |
| CPU ms per search at saturation: server, tunnel | 25, 17 | 15 to 17, 6 |
| Packets per search at 3,000/s | 290 | 110 |
| From the end of the upload until `green` | 167 s | 43 s |

On another set of such machines, a slightly earlier build of 0.5.0 served 16,000/s without errors, and up to 21,400/s under overload. The limit is the CPU time of the busiest replica set. The journal shows where the time goes.

## The sizing model and its checks

With four payload indexes, a point took 443 to 690 bytes of memory.

| Per node | Model | Fitted on | Other sizes: model, measurement | 2 billion points, 120 nodes, 80,000 searches/s (extrapolated) |
| --- | --- | --- | --- | --- |
| Disk | `p (4 d + 500)` bytes | The 20.9 GB shard | 120 nodes: 1.66, 1.66 GB | 330 GB; 415 GB with two replicas |
| Memory | 200 MiB + `430 p` bytes | The 2.1 and 20.9 GB shards | 12 and 36 nodes: 300, 260 MiB; 120 nodes: 300, 430 MiB | 22 GB; 27 GB with two replicas |
| Network, sent | `q (4 d + 1,200)` bytes/s | 120 nodes | 12 nodes: 73, 74 MB/s; 36 nodes: 49, 56 MB/s | 1.6 Gbit/s |
| Server CPU | 0.9 cores + `q` times 0.5 ms, at `p` = 250,000 | 120 nodes, four rates | 12 nodes: 5.9, 4.5 cores; 36 nodes: 4.2, 3.0 cores | See above |
| Rebuild, light load | Bytes / 130 MB/s | The 20.9 GB shard | 19.8 GB: 152, 132 s; 2.1 GB: 16, 29 s | 27 minutes per replica of 208 GB |
| Rebuild at half of the capacity | Bytes / 35 MB/s | The replaced rack | Not checked | 100 minutes per replica |

## A starved node in 0.4.0 and in `31d5a889`

24 processes with a quota of one CPU each served 16 shards, 400 searches/s and 75 writes/s. They shared 16 CPUs of a busy machine, and this release was a debug build.
The starved node had 0.3 CPUs, 4,000 packets/s, and 30 ms more per round trip, and got its share of the clients' requests. Each fault began inside its window of 15 s.
Cells are the ranges of three runs. No answer was wrong.

| Fault | Release | Search p50 in ms | Search p99 in ms | Failed of 7,100 requests | Slowest collection change in s |
| --- | --- | --- | --- | --- | --- |
| None | 0.4.0 | 6 to 8 | 18 to 26 | 0 | |
| | 0.5.0 | 8 to 10 | 26 to 35 | 0 | |
| A starved follower | 0.4.0 | 6 to 8 | 80 to 84 | 0 | 0.3 |
| | 0.5.0 | 9 to 12 | 45 to 71 | 0 | 0.6 |
| A starved leader | 0.4.0 | 8 to 9 | 216 to 413 | 21 to 32 | 2.0 |
| | 0.5.0 | 9 to 14 | 107 to 175 | 0 | 0.7 |
| The starved follower beside a dead leader | 0.4.0 | 262 to 348 | Over 1% failed | 586 to 1,178 | 3.4 |
| | 0.5.0 | 44 to 52 | 81 to 106 | 0 | 0.4 |
| The starved leader beside a dead follower | 0.4.0 | 218 to 262 | Over 1% failed | 416 to 493 | 1.9 |
| | 0.5.0 | 44 to 51 | 80 to 103 | 0 | 0.3 |

## Real embeddings in one shard, before 0.4.0 (`6ed454ce`)

```sh
cargo run --release -p liveshard-index --example measure_search -- --vector-file points.fbin --query-file queries.fbin \
  --dimension 768 --vector-count 50000 --query-count 500 --shard-counts 1 --selectivities 1,0.35,0.06,0.01
```

The points are passages, embedded with all-MiniLM-L6-v2 in 384 dimensions, or with all-mpnet-base-v2 in 768 (bfloat16, mean pooling). Training projected the latter onto 384 axes, so both
take 296 bytes of codes per point. Cells are recall@10 and the index's CPU µs for one shard, in one pass of 500 queries. Filters are random bitsets. A search rescores 12 to 16 vectors.

| Dimensions | Points | Queries | No filter | 35% | 6% | 1% |
| --- | --- | --- | --- | --- | --- | --- |
| 768 | 50,000 | Passages | 0.997, 188 | 0.996, 254 | 1.000, 109 | 1.000, 60 |
| 384 | 50,000 | Passages | 0.995, 253 | 0.998, 266 | 1.000, 99 | 1.000, 38 |
| 384 | 1,000,000 | Passages | 0.977, 216 | 0.980, 270 | 0.988, 352 | 0.991, 597 |
| 384 | 1,000,000 | Short, misspelled | 0.958, 340 | 0.964, 301 | 0.967, 492 | 0.977, 860 |

The million points have these budgets: 135, and 180 with a filter.

## Recall of real embeddings by probe budget (`30cfb2d9`)

Cells are recall@10 for 500 queries among 500,000 real vectors in 20 shards, on one node and on 20. The 6% are random points. Each query's category is one of 16 clusters,
and usually not its own. Stored vectors need a budget of about 45, so a collection starts with 135. These queries also chose the constants.
This command measures the first two filters:

```sh
target/release/examples/measure_search --vector-file /var/tmp/minilm/points.fbin --query-file /var/tmp/minilm/queries-misspelled.fbin \
  --vector-count 500000 --query-count 500 --shard-counts 20 --node-counts 1,20 --budgets 45,90,135 --selectivities 1,0.06
```

It passes no filter as a set of all rows, so its difficulties are at least 1, and its recalls without a filter can be slightly higher.

| Queries | Filter | 45 | 90 | 135 |
| --- | --- | --- | --- | --- |
| Passages | None | 0.963, 0.971 | 0.977, 0.986 | 0.983, 0.990 |
| | 6% | 0.966, 0.968 | 0.982, 0.985 | 0.988, 0.993 |
| | Category | 0.967, 0.967 | 0.979, 0.982 | 0.987, 0.989 |
| Short, misspelled | None | 0.933, 0.941 | 0.957, 0.965 | 0.969, 0.977 |
| | 6% | 0.941, 0.941 | 0.969, 0.970 | 0.983, 0.986 |
| | Category | 0.948, 0.950 | 0.960, 0.968 | 0.977, 0.979 |

## Hard queries, before 0.4.0 (`1702f5ff`)

The table has the index's CPU time in a test build, for two shards. Product queries combine up to four shopping terms, and short
ones have up to four words of a passage. A misspelling changes one character. These queries also chose the budget's constants.

| Points | Queries | Recall@10 | Mean ms | p99 ms |
| --- | --- | --- | --- | --- |
| 1,000,000 real | Passages | 0.990 | 0.8 | 5.8 |
| | Products | 0.997 | 0.8 | 5.9 |
| | Misspelled products | 0.983 | 1.2 | 7.2 |
| | Misspelled short | 0.976 | 1.5 | 9.2 |
| | Gaussian noise | 0.990 | 28 | 68 |
| 5,000,000 synthetic | Related | 0.983 | 1.6 | 10 |
| | Unrelated | 0.970 | 105 | 370 |
| The same with a drift of 45% | Drifted | 0.981 | 25 | 126 |
| 5,000,000 uniform, 64-d | Uniform | 0.990 | 71 | 146 |
| 5,000,000 with log-normal lengths, dot, 128-d | Related | 1.000 | 5.2 | 15 |

## Recall of the index at the default effort, with 200,000 vectors (`215678d7`)

The table predates the test of whether a query lies among its best rows. That test adds about half to the time
on real vectors, and takes 5 to 9 times the time with log-normal lengths. It also predates the further probes for rows that
are far from their centroids, which triple the time again for dot products with such lengths. For uniform vectors and unrelated queries,
Hard queries has the current figures.

| Data | Recall@10 | CPU µs | Rescored vectors |
| --- | --- | --- | --- |
| Real, 10,000 points | 0.995 | 144 | 12 |
| Real | 0.980 | 392 | 12 |
| Real, dot | 0.983 | 462 | 13 |
| Real, Euclid | 0.981 | 245 | 12 |
| Real, Manhattan | 0.978 | 352 | 32 |
| Real, sorted by category, trained on the first half | 0.974 | 424 | 12 |
| Real, with unrelated queries | 0.990 | 28,426 | 32 |
| 256 dimensions | 0.982 | 342 | 12 |
| 384 dimensions | 0.986 | 411 | 12 |
| 768 dimensions | 0.983 | 214 | 13 |
| 1536 dimensions | 0.983 | 324 | 12 |
| 1536-d, full rank | 0.984 | 314 | 16 |
| Log-normal lengths, dot | 0.999 | 266 | 11 |
| Log-normal lengths, Euclid | 0.991 | 447 | 12 |
| Log-normal lengths, Manhattan | 0.988 | 607 | 60 |
| Sparse, Manhattan | 0.961 | 2,994 | 1,437 |
| Uniformly random | 0.998 | 27,235 | 29 |
| About 50 copies of each vector | 1.000 | 2,070 | 10 |
| Unrelated queries | 0.992 | 27,426 | 33 |
| 1536-d, unrelated queries | 0.981 | 25,509 | 1,111 |
| Drift: 45% of the points are newer than the codebook | 0.974 | 2,544 | 16 |
| 1536-d, drift of 45% | 0.998 | 126,125 | 90,743 |
| 1536-d, drift of 2% | 0.988 | 37,580 | 5,112 |
| Rare topic of 2% | 0.974 | 191 | 12 |
| 1536-d, rare topic of 2% | 0.965 | 180 | 54 |
| Log-normal lengths, dot, rare topic of 4% in 50,000 points | 0.999 | 1,160 | 12 |

## Hard cases through the Python client, in 0.1.0

| Data | Recall@10 directly after the last write | Once settled | Estimate |
| --- | --- | --- | --- |
| Uniformly random | | 0.998 | 0.984 |
| Log-normal lengths, dot | | 1.000 | 0.999 |
| Real, with unrelated queries | | 0.989 | 0.978 |
| Real, sorted by category | 0.979 | 0.980 | 0.982 |
| Drift of 45% | 0.977 | 0.987 | 0.988 |
| 1536-d, drift of 45%, 100 queries | 0.978 | 0.987 | 0.982 |
| 1536-d, drift of 2% | 0.987 | 0.987 | 0.989 |
| 1536-d, rare topic of 2% | | 0.980 | 0.980 |
| 1536-d, full rank | | 0.989 | 0.990 |

## The index of 0.1.0 beside an HNSW graph

```sh
cargo build --release -p liveshard-index --examples
target/release/examples/measure_scaling --vector-counts 10000,1000000,20000000 > scaling.csv
target/release/examples/measure_scaling --export --vector-counts 1000000 | tools/measure_hnsw.py >> scaling.csv
tools/plot_scaling.py scaling.svg scaling.csv
```

Times are CPU µs per search of release 0.1.0 at 384 dimensions: the median of three passes of 1,000 queries over one index.
The plot's data has each pass. liveshard runs at its default effort, without rescoring.
The graph is faiss 1.16.1's HNSW on full vectors, with `M` 16, `efConstruction` 100, and the lowest `efSearch` that
reaches a recall of 0.95 on the same queries.

| Points | Recall@10 | Estimate | 1 shard | 64 shards | HNSW, 1 shard | HNSW, 64 shards |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 0.996 | 0.992 | 85 | 99 | 60 | 278 |
| 100,000 | 0.989 | 0.982 | 104 | 162 | 140 | 883 |
| 300,000 | 0.984 | 0.986 | 200 | 269 | 152 | 2,429 |
| 1,000,000 | 0.976 | 0.980 | 239 | 461 | 288 | 5,066 |
| 3,000,000 | 0.972 | 0.970 | 440 | 561 | | |
| 20,000,000 | 0.965 | 0.969 | 1,281 | 2,186 | | |
| 1,000,000 real | 0.978 | 0.984 | 159 | 233 | 361 | 4,463 |
| The same with AVX2 (`LIVESHARD_DISABLE_AVX512=1`) | 0.978 | 0.984 | 261 | 285 | | |

With 64 shards the shared codebook wins at every compared size. With one shard of synthetic data the two are
within the noise, while the graph has lower recall and takes five times the memory. Above 1,000,000 points the
codebook's time grows about as the square root of the size, so one graph of 20,000,000 points is probably faster.
That was not measured, nor was a graph on quantized vectors.

## Memory, disk reads and restarts of an earlier release, with 1,000,000 points of 1536 dimensions

| Shards | 1 | 6 | 64 | 64, no projection (`--full-rank`) |
| --- | --- | --- | --- | --- |
| Bytes per point after loading | 488 | 497 | 570 | 690 |
| Bytes per point after a restart | 443 | 460 | 492 | 645 |
| Peak MiB during the load | 1,509 | 1,760 | 1,754 | 2,163 |
| Reads per search | 23.5 | 23.1 | 23.2 | 28.9 |
| KiB from the disk per search | 149 | 146 | 167 | 192 |
| Restart, seconds, files cached | 1.9 to 3.1 | 0.8 to 1.5 | 1.4 to 3.5 | 1.6 to 3.5 |
| Restart, seconds, files evicted | 1.8 to 2.6 | 0.5 to 1.6 | 2.0 to 3.0 | 2.3 to 3.4 |
| MB read by a restart | 546 to 547 | 481 to 548 | 414 to 486 | 563 to 630 |

# How the benchmark measures and checks

All figures come from one 32-core machine that was shared with builds (load average 60 to 140). They guided
choices and are not results.

## Problem

A latency figure means nothing if the answers were stale, if failures were left out, or if the peer was badly
configured. The benchmark has to check every answer under writes, for catalogs of many GB, without taking CPU
time from the servers on a two-core machine.

## Checking answers

| Option | Outcome |
| --- | --- |
| Keep a copy of the catalog | Not built: 8.6 GB for 1.4 million 1536-d points |
| Derive each version of a point from its id and version | Chosen: only the times of writes are stored |
| Check each answer when it arrives | Not built: it regenerates ten vectors per search inside the measured window |
| Record id, score and version of each hit, and check after the window | Chosen; memory grows with the number of requests |

Zipf keys that are independent of the queries would rarely appear in results, so the most frequently written
keys are the nearest neighbors of the most frequent queries. In the first 28-second rebuild of Qdrant with default
consistency (60,000 points, 1,276 writes), the checker reported one deleted point and 13 hits whose payload did
not match the filter. It reported nothing in 4,026 searches of Qdrant without a fault. The cause of the 14 was
not investigated.

## Mistakes found by the first runs

- Windows were assigned by scheduled send time. Requests that the kill interrupted then counted against the
  steady window (1 error and 3 retries), which favors the ratio. They now count against the rebuild.
- When the killed node was Qdrant's first node, the request to remove it waited for its default timeout of 10 s,
  out of 28 s until redundancy. It now has a timeout of 2 s and is repeated.
- Raising `hnsw_ef` alone barely helps binary quantization on few shards: from 10 to 20 it moved recall from 0.71
  to 0.78 on 4 shards, against 0.87 to 0.94 on 64. The effort levels therefore raise oversampling too.

## Qdrant's configuration

Qdrant 1.18.3 was built with thin LTO, and with the crates.io releases of `raft` and `tonic` in place of its git
revisions. One node held 8 shards of 15,625 real 384-d vectors, the shard size of one million points in 64
shards. The table gives searches per CPU-second in two 8-second windows at 100 searches/s, with the effort tuned
to recall 0.95.

| Quantization and index | Unfiltered | Filtered |
| --- | --- | --- |
| **Binary, 1 bit** | 243, 241 | 190, 222 |
| Binary, 2 bits | 218, 261 | 195, 190 |
| Binary, 1 bit, no graph | 157, 162 | 154, 179 |
| Scalar int8 | 241, 236 | 187, 175 |
| TurboQuant, 2 bits | 223, 235 | 159, 149 |
| TurboQuant, 4 bits | 240, 219 | 149, 144 |
| TurboQuant, 4 bits, `m` 32, `ef_construct` 200 | 171, 161 | 149, 128 |
| None | 201, 203 | 135, 124 |

Binary and scalar quantization were within the noise of each other, so binary became the default. **That was a wrong
guess for large shards**, and made the first published ratio for one shard, 4.6, about twice too high. Small shards
hide the weakness of 1-bit codes, because each shard rescores its own candidates.

The ranking was repeated on one node with one shard, and with an unmodified build: fat LTO and the pinned revisions
of `raft` and `tonic`. The tuner now also lowers oversampling by itself and bisects between its levels; before, it
gave 8-bit codes the oversampling that 1-bit codes need. Each cell is the median of three 2-second windows at recall
0.95 to 0.98, on two reserved CPUs of a machine at a load average above 100.

| Data and quantization | Ingestion, CPU-s | Unfiltered | Price | Category | Brand | Combined | Top 100 | Recall 0.99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300,000 real 384-d: binary | 528 | 423 | 164 | 179 | 914 | 929 | 69 | 129 |
| **Scalar int8** | 791 | 694 | 370 | 608 | 494 | 767 | 265 | 299 |
| TurboQuant, 2 bits | 859 | 748 | 338 | 615 | 548 | 900 | 148 | 328 |
| TurboQuant, 4 bits | 878 | 1,030 | 392 | 516 | 516 | 605 | 159 | 320 |
| 200,000 synthetic 1536-d: **binary** | 250 | 790 | 407 | 699 | 861 | 947 | 201 | 721 |
| TurboQuant, 1 bit | 544 | 576 | 406 | 558 | 741 | 699 | 170 | 703 |

No setting wins every column. Scalar int8 has the best geometric mean at 384 dimensions, narrowly, and binary at
1536, so the benchmark chooses by dimension. The 1536-d runs with 2 and 4 bits were stopped while still indexing,
after 780 CPU-seconds.

At 1,000,000 points the lead of 4-bit TurboQuant was gone: on one node it gave 452 to 509 unfiltered searches per
CPU-second against 490 to 516 for int8, and less in every filter. Binary codes were not repeated at that size, although
they had won the two selective filters.

Both runs with one shard of 1,000,000 1536-d vectors ended early, because the tuner stops the whole run if one mix cannot
reach the target recall. Qdrant reached 0.816 with the price filter, and 0.893 with three conditions. The second run,
on one node, gave 471 to 503 unfiltered searches per CPU-second; the docs use the first run's 587 to 692.

## A starved load generator

Two runs with one shard were discarded, because other jobs shared the generator's CPUs. Its p99 send delay was up to
1.7 s in the first and 0.3 s in the second, instead of 4 ms. Late requests arrive in bursts, which make batches larger
and searches look cheaper: 1,765 to 1,949 per CPU-second, against 1,731 to 1,823 in the published run. In two windows
of the first run, 9,096 requests timed out.

## Throttled disks

In a prototype, cgroup v1 throttling missed kernel writeback, so the limit sits below ext4, in a FUSE file behind
a loop device. Serving that file from the benchmark's own process makes a change of speed or a power loss a
method call. Without a limit the device wrote 597 MB/s, enough for ingestion. With the `discard` mount option, an
image that had grown to 1,202 MiB shrank to 217 MiB after a 1,000 MiB file was deleted.

Destructors do not run after SIGKILL. Servers therefore get a parent death signal, images are unlinked while
open, and a shell that waits on a pipe unmounts each disk. Killing the benchmark during ingestion left no
process, mount or loop device, only the temporary directory.

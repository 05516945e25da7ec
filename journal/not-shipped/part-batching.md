# Batching the parts of reads

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

A search in two phases (`search-phases.md`) sends about 40 scans and 11 rescoring parts on 120 nodes. The coalescer
(`fan-out.md`) merged whole searches into one read. Such a batch held one kind of operation, ended with its slowest
search, was hedged as a whole, and restarted when its first search was cancelled.

## Roofline

An unbatched scan costs four packets: a request, a response and two for the barrier. At 80,000 searches/s that is over
100,000 packets per second and node. With a flush every `T` seconds to 40 fixed peers, a node sends `80 / T` packets for
parts at any rate: 8,000 at 10 ms, and 2,700 at 30 ms. Each phase waits `T / 2` on average.

Wrong guess: that the server's CPU time would bound the rate. On the virtual machines of `docs/capacity.md`, the work
outside the server was about 150 µs per packet. Machines with 2 vCPUs saturated at 5,600 packets/s, when their servers used 0.7 cores.

## Design

Parts remain separate calls, so hedges, retries and cancellations apply to one part. They share everything else:

- **The coordinator** encodes the operation once, and appends a frame to each peer's buffer. One token bucket decides
  when all buffers are written. A search has one timer and one wakeup per phase, until a part fails or is late.
- **The serving node** runs the requests that arrive together in one task. Those for the same shards share a barrier and
  their views. After 1 ms in one poll, the task leaves the remaining requests to other tasks.
- **Responses** share a write. A finished part waits at most 10 ms from the start of its batch for a pending one.
- **Cancellations** leave with the next batch, and a peer that answers parts gets no additional heartbeats for its late ones.
  Hedges and retries are not batched. These three rules were not measured separately.

Each part keeps its `RequestScope`, since an expensive part must move to low-priority threads alone.

## Measurements

All loads had the four filters and 15 writes per 80 searches, on 1536-d points with encrypted peers, unless stated otherwise.
Recall@10 was 0.97 or more for each filter, and no answer was wrong. Variants alternated in one running cluster, in windows
of 3 to 4 s, on builds without LTO. The machines' speeds differ, and their hosts took back 0.1 to 0.3 cores. "CPU" is ms per
search, of the servers and of their whole machines. Latencies are in ms, and the p99 is that of successful searches.
Commit `ddadb40` has the prototypes and most switches, and `bfb205e` removes them.

### Each mechanism

36 machines with 2 vCPUs, 24 shards, 600,000 points, 3,500 searches/s, a flush every 30 ms, three runs. Each row changes one thing.

| Variant | CPU: servers | CPU: machines | Packets per search | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| All mechanisms | 6.3 to 6.9 | 12.2 to 12.9 | 34 to 37 | 93 to 134 | 200 to 383 |
| No batches: 18% to 24% of the searches failed | 7.8 to 8.3 | 17.0 to 18.5 | 78 to 82 | 434 to 570 | 1,099 to 1,354 |
| A new cover for each read, instead of one per flush | 6.9 to 7.2 | 13.8 to 13.9 | 45 | 126 to 198 | 300 to 624 |
| Responses leave as they finish | 6.4 to 6.6 | 12.6 to 12.7 | 37 to 38 | 92 to 101 | 243 to 355 |
| A barrier call per part | 6.5 to 6.7 | 12.4 to 12.7 | 35 to 36 | 95 to 109 | 228 to 278 |
| A timer and a wakeup per part | 6.5 to 6.8 | 12.3 to 12.6 | 34 to 35 | 88 to 107 | 199 to 273 |
| No hedges | 6.3 to 6.4 | 12.0 to 12.3 | 34 | 88 to 102 | 209 to 270 |
| Relays per rack | 6.5 to 6.7 | 12.1 to 12.3 | 32 to 33 | 141 to 173 | 321 to 652 |
| Delegation in groups of 4 | 5.7 | 10.9 to 11.1 | 29 to 31 | 110 to 128 | 271 to 400 |

Packets matter, and the bookkeeping per part hardly does: the shared barrier and the shared wakeup each save about 2% by
the medians, which is within the noise. Covers now last much longer than a flush (`read-routing.md`).

### When to flush

The first version (`935fe51`) allowed 600 batches per core-second, and at most 10 ms between flushes. That suited the
server's cost of a packet, not the network's. A few machines ran out of CPU time, their reads queued for 100 ms on average,
and every search waited for them. On 120 machines with 4 vCPUs and 3 million points, that version peaked at 10,400 searches/s.

A lower fixed rate delays searches on an idle cluster. The interval now follows the 95th percentile of the parts' latency,
which rises whichever resource saturates. The same 36 machines, two runs:

| Flush interval | p50 at 1,500 searches/s | At 5,000: CPU of machines | p50 | p99 | Failed |
| --- | --- | --- | --- | --- | --- |
| 10 ms, and responses leave as they finish | 31, 32 | 11.8, 11.7 | 300, 216 | 625, 458 | 15%, 14% |
| 30 ms | 62, 61 | 9.8, 9.4 | 102, 100 | 204, 199 | 6% just after a restart, 0 |
| 0.45 times the p95 | 29, 29 | 9.7, 9.3 | 124, 128 | 307, 323 | 0 |
| 0.9 times the p95 | 42, 44 | 9.2, 9.1 | 94, 97 | 229, 220 | 0 |
| 1.5 times the p95 | 54, 60 | 8.7, 8.7 | 91, 98 | 201, 220 | 0 |

Chosen: the p95 less 1.5 ms, and at most 40 ms. On this network it trades about 12 ms at a moderate load for capacity.

On 6 machines with 2 vCPUs (64 shards, 300,000 384-d points, 2,500 searches/s, no writes, three runs), the machines used 3.4 to
3.5 ms per search without batches, and 3.2 to 3.4 with a flush every 3.3 ms. The servers' 2.2 ms did not change. A flush
of fewer than 12 batches therefore costs proportionally fewer tokens, and small clusters rarely wait.

`ReadQueue` now engages at two queued reads instead of one, since its own yields kept it engaged. The mean wait fell from
0.6 to 0.1 ms in one run, and the CPU time stayed within the noise.

### 120 machines

4 vCPUs each, 64 shards, only 200,000 points, persistent covers. Two runs at 20,000 searches/s:

| Variant | Flush interval / p95 | CPU: servers, machines | Packets per search | p50 | p99 | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| Direct | 0.9 | 6.9, 13.3 | 44, 43 | 86, 86 | 163, 139 | 0 |
| Direct | 0.5 | 7.1, 14.2 | 59, 52 | 83, 100 | 203, 220 | 0 |
| Direct | 1.6 | 6.6, 12.5 | 37, 35 | 82, 106 | 174, 215 | 0 |
| No hedges | 0.9 | 6.9, 13.3 | 42, 43 | 91, 88 | 246, 146 | 0 |
| Relays per rack | 0.5 | 7.5, 14.0 | 44, 44 | 129, 128 | 418, 319 | 179, 0 |
| Relays per range of shards, with their own covers | 0.5 | 7.3, 13.6 | 43, 40 | 107, 135 | 191, 286 | 0 |
| Delegation in groups of 2 | 0.5 | 6.8, 13.4 | 48, 47 | 89, 91 | 186, 164 | 70, 0 |

- **Relays** add a flush and a round trip to each phase, and a slow relay delays all the parts behind it.
- **Delegation** saved 12% of the CPU time on 36 machines, at a higher median latency. Here it equals a longer flush interval.
  It also multiplies a node's traffic during its turn, and one node's share of 80,000 searches/s is already 70 MB/s. It is deleted.
- **Hedges** cost nothing measurable. Their gain in a steady state is within the noise; they stay for nodes that stall.

One run of the first row at each rate:

| Searches/s | 5,000 | 12,000 | 26,000 | 32,000 |
| --- | --- | --- | --- | --- |
| p50, p99 | 54, 114 | 74, 133 | 114, 241 | 144, 275; 4% refused |
| Server CPU µs per part of either phase, with all other work | 311 | 182 | 111 | 104 |
| Packets per search | 152 | 69 | 32 | 29 |

A node sent 6,300 to 6,800 packets/s at each rate. The refusals came from an error in admission (`overload.md`).
At 5,000 searches/s, a barrier took 5 ms on average, the first phase 26, the second 12, and each flush wait 6. With 0.4 times
the p95, the p50 was 44 ms. The slowest of 40 round trips thus rules out a p50 of 25 ms on this network, even without waits.

### 36 processes on one machine

The goal was 3 times the searches per CPU-second of 0.1.0, and it is missed. 19 shards and 300,000 points shared 8 vCPUs
with the load generator. Release builds alternated on three machines, and no request failed at these rates:

| Searches/s | 300 | 600 | 900 | 1,300 | Recall@10 |
| --- | --- | --- | --- | --- | --- |
| 0.1.0, five runs | 64 to 71 | 102 to 111 | 131 to 147 | 173 to 180 | 0.998 |
| `7f77a70`, four runs | 69 to 82 | 92 to 108 | 131 to 135 | 179 to 189 | 0.990 |

A process coordinates at most 36 searches/s there, so batches stay nearly empty. A search wakes about 21 processes with
cold caches instead of 13, which cancels the saved index work, and 0.1.0 also had delegation. In a profile with 60,000 points,
the functions of the index, filter, query and storage crates took 15% of the time, and the kernel 21% on the executors. An idle
cluster used a fifth as much as the loaded one. From 1,800 searches/s, some runs of 0.1.0 and of the prototype's build failed
most requests, in the latter with unreachable peers. 800,000 points did not fit the disks, so the gain with larger shards is not known.

## Not built

- **Responses in the requests' flush**, on one connection per pair of nodes. It halves the packets, but a phase then also
  waits for the latest of 40 unsynchronized flushes. By calculation that is worse than doubling the interval.
- **Fewer copies and cheaper TLS.** In a profile of a busy server, `memmove` and AES-GCM together took about 3%.

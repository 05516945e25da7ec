# Where the time goes on 120 machines

## Question

[A row of 40 machines](row-of-machines.md) sustained under 3,000 mixed searches/s while its servers used less than half of their CPUs. So machines mostly wait,
and that run could not say for what. On one machine, loopback has no limit on bytes or packets, all CPUs are equally fast, and 120 nodes share 32 of them.

At the full size of 120 machines and 64 shards with three replicas, what does a search wait for: the flush of a frame, the network, a barrier, the scans or the
slowest machine? How far is each phase from the limit of the hardware: the upload, the indexing, the steady load, and the rebuild of a node and of a rack?

[A later entry](full-width-capacity.md) has the figures of release 0.5.0.

## Method

120 servers in six racks and 10 clients, on shared AMD EPYC virtual machines with 8 vCPUs and 32 GiB. Their network is a user-space tunnel that uses the machines' own
CPUs, with round trips of 2 ms or more. The data is **10 million** synthetic 1536-d points instead of 2 billion: a machine has 8 GiB of disk for data, and loading already took a quarter
of the run. Peers are encrypted. Searches use no filter and the four filters in equal shares, with 15 writes per 80 searches. The rebuild delay is 15 s.

`tools/record_machine.py` ran on every machine, and `tools/report_time_use.py` combined its counters with the reports of `liveshard-bench distributed`. The stages are the servers' `liveshard_stage_duration_seconds`.
Each figure is **one window**, of 7 to 10 s unless it includes a fault.

## First run: `fe075d8a` with the stage timers

The build had **no link-time optimization**, which a later comparison on one machine showed to double the cost of a scan. Recall@10 was 0.992 (0.983 without filters), no answer was wrong, and all points were verified at the end.

### Phases

Cores are means per server: up to the 90% mark in the rack's rebuild, and otherwise for the whole phase, which is nearly the same. "Other" is mostly the tunnel, and thus the cost of sending. No disk was busy for more than 30% of any phase.

| Phase | Took | Limit | Finished: 50%, 90%, last | Cores of 8: server, other, stolen, idle | Sent per server | What the others waited for |
| --- | --- | --- | --- | --- | --- | --- |
| Upload | 121 s | 31 s | 116, 118, 121 s | 0.6, 0.7, 1.1, 5.7 | 14 MB/s | The slowest of 64 shards: a batch took 434 ms and a shard's commit 14 ms, with 120 batches in flight |
| Indexing after it | 109 s | 5 s | 102, 104, 108 s | 0.4, 0.4, 0.7, 6.7 | 0.4 MB/s | One node, which trained the codebook on 3 cores for the first 93 s |
| Searches without errors | **1,000/s** | 185,000/s | p50 172 ms, p99 527 ms | 0.6, 0.6, 1.0, 5.9 | 4 MB/s | Slow machines, and the delegates' links |
| Searches at saturation | **5,000/s** | 185,000/s | p50 about 700 ms | 2.7, 0.8, 1.5, 3.0 | 19 MB/s | The queues of the slowest machines |
| Rebuild of a node, one replica | 23 s | 22 s | 23 s | 0.6, 0.6, 1.0, 5.9 | 4 MB/s | The rebuild delay |
| Rebuild of a rack, 33 replicas | 85 s | 22 s | 33, 60, 85 s | 0.7, 0.7, 1.2, 5.5 | 10 MB/s | Copies to machines that lost 3 to 5 cores: the fastest took 4.5 s and the slowest 69 s |

| Limit | How it was counted |
| --- | --- |
| Upload | Each client sends 6.1 GB, and the faster machines sent 200 MB/s in their best second. A server with two replicas receives 2.4 GB and writes 4.8 GB, which needs less at the rates that they reached. |
| Indexing | The 3,900 CPU seconds of all background threads, on the 830 cores that the hosts left. |
| Searches | 65 kB per search, as in the prototype, at 100 MB/s per server. The CPUs allow twice that: 110,000 codes at 5.3 ns, 53 parts at 12 µs, and 0.8 ms for the plan, gRPC and the writes are 2 ms. The least latency is four round trips, or 10 ms. |
| Rebuilds | The delay, and 1.04 GB per replica at the 150 MB/s of a median machine's best second, from both surviving replicas. |

**The goal of 80,000 searches/s is missed by a factor of 16 at saturation, and of 80 without errors.** Release 0.1.0 had served 15,000 on such machines, whose hosts then took a third as much.

### Loads

"Without delegation" used `hnsw_ef` 100, which is the default effort but is never delegated. Rows marked * ran on the 99 machines that survived the faults, and after a probe budget had been published.

| Offered searches/s | Succeeded | Search p50, p99 in ms | Write p50, p99 | CPU ms per search: server, other | kB, packets per search |
| --- | --- | --- | --- | --- | --- |
| 300 | All | 89, 242 | 38, 166 | 127, 241 | 486, 960 |
| 1,000 | All | 172, 527 | 43, 185 | 71, 75 | 432, 325 |
| 2,000 | All but 13 | 294, 1,456 | 57, 314 | 77, 46 | 514, 318 |
| 6,000; 12,000; 24,000 | 2,604; 3,459; 4,187 per second | | | 109, 34 at 6,000 | 905, 380 |
| 6,000 without delegation | 5,008 per second | | | 59, 17 | 412, 208 |
| 1,000 * | All | 141, 573 | 48, 198 | 58, 60 | 322, 276 |
| 1,000 without delegation * | All | 92, 266 | 46, 247 | 77, 85 | 334, 482 |
| 2,000 without delegation * | All | 152, 1,257 | 54, 321 | 64, 45 | 276, 358 |
| 1,000, before each fault | All | 165, 774; 164, 941 | 50, 182; 47, 184 | | |
| 1,000, while a node is rebuilt | All | 169, 708 | 49, 186 | | |
| 1,000, while a rack is rebuilt | **All but 2** of 85,076 | 206, 955 | 56, 251 | | |

From 2,000 searches/s on, late heartbeats made peers unreachable for moments, 3,900 times in 70 s. That split the benchmark's windows, and the percentiles at 2,000 are those of the longest part.
Idle heartbeats alone are 1,080 packets per second and server. Collection changes during the rebuilds took 0.4 to 0.9 s.

### Stages of a search

Each cell has the p50 and the p99 in ms, interpolated in buckets that grow by 1.6.

| Stage | Per search | 300/s | 1,000/s, delegated | 6,000/s offered, without delegation |
| --- | --- | --- | --- | --- |
| Planning | 1 | 0.9, 8 | 0.9, 9 | 0.9, 14 |
| Wait for the limit of bytes in flight | 1 | 0, 0 | 0, 224 | 0, 0 |
| First round, until its slowest part | 1 | **66**, 146 | 112, 390 | 700, 2,388 |
| Second round | 1 | 15, 88 | 48, 193 | 118, 928 |
| One part, as its coordinator sees it | 54 | **9**, 80 | 34, 148 | 42, 956 |
| Wait for a flush | | None | 9, 33 | 10, 34 |
| One part on its node | 54 | 3.5, 47 | 5.5, 54 | 11, 703 |
| Read barrier | 40; 10; 27 | 3.5, 49 | 4.0, 53 | 13, 705 |
| Scan | 40 | 0.7, 11 | 0.5, 12 | 0.5, 14 |
| Rescoring | 14 | 0.08, 0.9 | 0.04, 0.8 | 0.04, 3 |
| A write's commit on its leader | 0.19 | 4.6, 35 | 4.5, 34 | 8.7, 122 |

### Why the last ones were last

They were slower machines. At 300 searches/s, on the 98 servers whose recordings survived:

| Cores stolen by the host | Servers | Round trip p50, p99 in ms | Mean scan, barrier and part in ms | Scans per second | Idle cores; at saturation |
| --- | --- | --- | --- | --- | --- |
| Under 0.1 | 15 | 2.3, 30 | 0.9, 4.7, 4.2 | 117 | 7.4; 4.4 |
| 0.1 to 0.5 | 29 | 2.7, 30 | 1.0, 4.0, 3.8 | 113 | 7.0; 4.0 |
| 0.5 to 1.5 | 28 | 3.3, 32 | 1.1, 6.4, 5.7 | 110 | 6.3; 3.3 |
| 1.5 to 3 | 17 | 5.6, 42 | 1.5, 10, 8.8 | 101 | 4.9; 2.2 |
| 3 to 5 | 9 | 12, 76 | 2.4, 22, 18 | 85 | 3.1; 1.3 |

1. **The tail of each round.** A typical part takes 9 ms and a typical round 66 ms. The slowest machines still got three quarters of a full share, and a hedge came after 56 ms.
   At saturation the routing equalized the servers' own CPU time, so slow machines queued while fast ones were half idle. See [slow-machines.md](slow-machines.md).
2. **Delegation.** A delegate of 500 searches/s sends 165 MB/s, the limit of its link, and every machine takes its turn, however slow. Under overload, timeouts repeated 60% to 100% of the first rounds.
3. **The scans** cost 35 to 45 ms per search, where 80,000 searches/s allow 12 ms for everything. Even perfect balance would give only 11,000 searches/s.
4. **The probe budget** was published four minutes after the collection was green. Until then a search sent 410 to 510 kB, and afterwards 280 to 330.
5. **A write** spends about 40 of its 45 ms outside its shard's commit, presumably in the round of majority heartbeats. The three delegates of those rounds sent two to four times as many packets as the median server.

### What failed in the measurement

- Both CPU profiles were lost: one was read before `perf` had closed it, and the other machine's results exceeded the size that could be fetched.
- The faults ran at 1,000 searches/s, which is a fifth of the peak instead of 60%, because no higher rate was free of errors.
- Wrong guess: that the congestion control's pacing delays frames. Only 2 of 2819 sampled sockets of one server had unsent data.

## Second run: `5b61e71` on 72 machines

130 machines were not available, so this run had **72 servers, 38 shards and 6 million points**: the same data per server, but 24 nodes per search instead of 40. The build had link-time optimization, and a switch for the
[comparison of routing rules](slow-machines.md#on-72-machines). The servers lacked AVX-512, and their hosts took less. **It is therefore no controlled comparison with the first run.**
Recall@10 was 0.987 or more, no answer was wrong, and all points were verified at the end.

| Phase | Took | Limit, counted as above | Finished: 50%, 90%, last | Cores of 8: server, other, stolen, idle | Sent per server | What the others waited for |
| --- | --- | --- | --- | --- | --- | --- |
| Upload | 67 s | 31 s | 66, 66, 67 s | 0.7, 0.8, 0.7, 5.9 | 25 MB/s | The slowest shard: a batch took 246 ms and a commit 12 ms |
| Indexing after it | 87 s | 5 s | 74, 75, 87 s | 0.6, 0.3, 0.2, 7.1 | 0.6 MB/s | One node's training for 66 s, and then the probe budget |
| Searches without errors | **12,000/s** | 185,000/s | p50 141 ms, p99 398 ms | 2.5, 1.1, 0.9, 3.4 | 15 MB/s | The slowest part, and barriers with slow machines |
| Searches at saturation | **20,500/s** | 185,000/s | p99 of successes 545 ms | 3.7, 1.0, 0.8, 2.4 | 24 MB/s | The same |
| Rebuild of a node, two replicas | 64 s | 22 s | 60, 64, 64 s | 2.0, 1.2, 0.7, 3.9 for both rebuilds | 14 MB/s | A surviving replica whose host took 3.9 cores |
| Rebuild of a rack, 19 replicas | 73 s | 22 s | 24, 56, 73 s | | | The fastest copy took 7 s and the slowest 57 s. The machine that finished last lost 3.7 cores |

| Offered searches/s | Succeeded | Search p50, p99 in ms | First round p50; part p50; barrier p50 | CPU ms per search: server, other | kB, packets per search |
| --- | --- | --- | --- | --- | --- |
| 1,000 | All | 27, 124 | 18; 5.6; 2.8 | 31, 52 | 103, 246 |
| 3,000 | All | 38, 298 | 24; 6.8; 3.6 | 22, 25 | 97, 164 |
| 6,000 | All | 101, 354 | 74; 12; 5.0 | 20, 15 | 98, 134 |
| 12,000 | All | 141, 398 | 96; 22; 5.6 | 15, 6.7 | 90, 62 |
| 24,000 | 13,700 per second | p99 of successes 576 | 132; 27; 7.2 | 15, 5.5 | 89, 52 |
| 48,000, three minutes later | 20,500 per second | p99 of successes 545 | 173; 37; 9.4 | 13, 3.6 | 86, 35 |
| 7,000, before the faults | All | 47, 149 | 32; 11; 5.3 | 18, 13 | 95, 130 |
| 7,000, during both rebuilds | **All but 25,235** of 822,576 | 92; p99 of successes 1,519 | 59; 15; 5.1 | 19, 11 | 126, 109 |

The machines' speeds changed from minute to minute, as the rows for 6,000 and 7,000 show. A load of 10,000/s for 38 s, with alternating routing rules, had 1,472 failed searches, so 12,000/s is no sustained rate.
Overload was refused instead of timing out: the two overloads had 2 retries in all. The p99 of their failures was 77 and 214 ms, and 5 and 32 writes failed.

A scan took 0.27 ms at the median and 0.36 ms on average. At 10,000 searches/s, the busy samples of two servers were 28% in the index, bitsets and filters, 25% in the kernel, 13% in the tunnel, 7% in tokio, futures,
the read crate and the transport together, and 3% in the allocator. The rest was spread widely. No function had over 7%.

**The loss of one node caused the failures, and that of the rack almost none.** They came 14 to 19 s and 30 to 45 s after the node was destroyed, and included 90 writes. In those seconds the host of a surviving replica took 3.9 of its cores.
With one replica gone, every barrier of two shards needed that machine, and took 100 to 400 ms. It also kept about half of those shards' scans, with one core idle, and it was a source of the copies. Coordinators then refused searches,
and the shard briefly had no leader. The rack was destroyed 46 s after the node, while that rebuild still ran. Three of ten collection changes took over 1.5 s, and one **2.5 s, beyond the promised 2 s**.

## What stands in the way

| Obstacle | Measurement | Next to try |
| --- | --- | --- |
| CPU time per search | 16.6 ms with the tunnel at saturation, of which 9 ms are scans. 80,000/s on these 72 machines allow 6.5 ms | Scan a frame's parts together, so that they share cache lines. A scan takes about 25 times as long as its codes need |
| The slowest machine of a shard | 2.4 of 8 cores are idle at saturation, and a round takes five times as long as its typical part | Let a node report its read queue. The CPU weights are clamped, so a saturated slow replica keeps too many scans |
| A slow survivor | 25,235 failed searches after the loss of one node | Give it no scans and no copies while its peer has capacity, so that it can answer barriers |
| Training on one node | 66 of 87 s of the indexing, with 71 machines idle | Divide the training among the nodes |

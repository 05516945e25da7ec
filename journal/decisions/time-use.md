# Where the time goes on 120 machines

## Question

[A row of 40 machines](row-of-machines.md) sustained under 3,000 mixed searches/s while its servers used less than half of their CPUs. So machines mostly wait,
and that run could not say for what. On one machine, loopback has no limit on bytes or packets, all CPUs are equally fast, and 120 nodes share 32 of them.

At the full size of 120 machines and 64 shards with three replicas, what does a search wait for: the flush of a frame, the network, a barrier, the scans or the
slowest machine? How far is each phase from the limit of the hardware: the upload, the indexing, the steady load, and the rebuild of a node and of a rack?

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

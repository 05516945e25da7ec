# The capacity of 120 small machines

## Question

Release 0.4.0 served 2,000 to 3,000 searches/s without errors on 120 machines of 4 vCPUs, and the goal is 20,000. A third of the CPU time was idle at saturation.
[Slow machines](slow-machines.md) now lead nothing and get few scans, but that was measured only with 24 processes on one machine, whose loopback has no cost per packet.

What does a search wait for now, and what uses the CPUs: packets, scans or coordination? Which machines saturate first? Only the full width has 40 parts per search on
machines of unequal speeds, so no smaller cluster answers it.

## Method

120 servers with 4 vCPUs in six racks, and 6 clients with 8, on shared AMD EPYC virtual machines. Four in five servers lacked AVX-512, and the hosts took about 2 cores from three to five of them at a time.
The network is a user-space tunnel that uses the machines' CPUs, with round trips of 2 to 3 ms. The data is **8 million** synthetic 1536-d points instead of 2 billion, in 64 shards with three replicas, so
24 replica sets have two shards and 16 have one. Peers are encrypted, and the builds have link-time optimization. Searches use no filter and the four filters in equal shares, with 15 writes per 80 searches.
The tools and the limits are those of [the earlier run](time-use.md#method). Each figure is one window of 8 or 10 s unless stated.

## Before: `cf71971b`

No answer was wrong in 744,000 checked searches. **The host of one client took 5 of its 8 cores, so the clients' p99 is too high by an unknown amount.** The p99 in parentheses is the servers' own.

| Phase | Took | Limit | Finished: 50%, 90%, last | Cores of 4: server, other, stolen, idle | What the others waited for |
| --- | --- | --- | --- | --- | --- |
| Upload | 42 s | 41 s | 40, 40, 42 s | 0.8, 0.9, 0.0, 2.3 | The clients' links, at 199 MB/s |
| Indexing after it | 229 s | 7 s | 213, 217, 219 s | 0.3, 0.3, 0.0, 3.5 | One node. It trained for 3.5 million vectors in 91 s, then for 8 million in 108 s, and calibrated for 32 s |
| 3,000 searches/s | p50 34, p99 888 (204) ms | 12 ms | | 1.0, 0.8, 0.0, 2.1 | The slowest of 40 parts: a typical part took 7 ms, and its round 20 |
| Saturation | **5,200/s** | 80,000/s with the tunnel | | 1.6, 0.9, 0.0, 1.4 | One replica set, whose parts took 460 ms while the median set's took 6 |

| Offered searches/s | Succeeded | Recall@10 | CPU ms per search: server, other | kB, packets per search | Scan: mean, p50 in ms | Hedges per search |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | All | 0.997 | 40, 32 | 219, 261 | 0.68, 0.49 | 0.11 |
| 4,000 | All but 140 | 0.999 | 41, 26 | 229, 224 | 0.80, 0.57 | 0.57 |
| 8,000 | 5,155 per second | 0.997 | 36, 21 | 219, 198 | 0.80, 0.47 | 0.78 |
| 12,000 with `hnsw_ef` 16 | 7,963 per second | 0.978 | 22, 15 | 159, 150 | 0.41, 0.20 | 0.81 |

That is **slower than 0.4.0**, which saturated at 5,400 to 7,600/s and scanned in 0.24 ms. The table changed the order of the work:

1. **Scans came first, not coordination.** The budget was 490 to 1,080 lists, for a recall far above 0.95.
2. **Three replica sets set the capacity, and none had a starved machine.** All their replicas used 0.3 to 0.4 cores on the query pool, and no other node over 0.02. So a few shards had a far more expensive plan for a frequent query.
3. **A saturated machine leaves the server 2.25 of its 4 cores.** The tunnel takes 1.1 at 10,000 packets/s, the host 0.4 for the virtual devices, and 0.3 stay idle. So 20,000/s need 13 ms per search on evenly loaded machines.
4. **The replicas of one set were balanced, and the sets were not.** With cheap scans, the weakest set had two starved machines, which still coordinated 47 and 54 searches/s. Hedges added 6% to 33% to the weakest set's parts.
5. **Nothing was batched.** At 8,000/s, a search waited for 0.3 flushes, and under 2% were delegated.

Wrong guess: that routing within a set was the gap. All three machines of the weakest set had 0.2 to 0.4 idle cores.

A first upload failed. One coordinator's heartbeats were late for over a second, so it took itself for the minority of two shards, and answered two upserts with 504. The measured upload omitted that coordinator.

## Second run

The budget, the scans, delegation, barriers, heartbeats and the training have changed, each measured alone in the simulator or on one machine. Do they add up on unequal machines, which flush interval and
how many delegates are best there, and what limits the capacity next?

The build had the changes up to "Refuse no read before the latency of a backlog has reached 400 ms", and switches for the delegation's constants. **These were other machines than in the first run:** all had AVX-512, and the hosts
took over a core from about one in eight. Recall@10 was 0.986 to 0.992, and no answer was wrong. The collection was `green` 25 s after an upload of 58 s. Its codebook was trained in 21 s, when half of the points had arrived.

| Offered searches/s | Failed | Search p50, p99 in ms | Write p99 | CPU ms per search: server, other | Packets per search | Idle cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000, twice | 0 | 69, 163; 56, 119 | 89; 63 | 22, 16; 19, 16 | 89; 87 | 3.0 |
| 4,000 | 0 | 85, 205 | 137 | 20, 13 | 73 | 2.7 |
| 10,000 | 0 | 100, 245 | 132 | 15, 6.6 | 47 | 1.9 |
| 16,000 | 0 | 164, 504 | 266 | 12, 4.9 | 42 | 1.4 |
| 20,000 | 13% | 363 | 425 | 12, 4.9 | 43 | 1.4 |
| 22,000, four minutes later | 4% | 176 | 216 | 11, 4.1 | 34 | 1.1 |

[The delegation's entry](search-delegation.md) compares its settings. Three findings led to further changes:

- **Searches were refused while no replica set had a queue.** At 22,000/s, the slowest set's parts took 27 ms.
- **Overload ended the delegation.** With 128 instead of 32 searches admitted per node, the rate fell to 13,000 to 18,000/s. The saturated nodes then coordinated 50 searches/s again, and sent twice the packets.
- **The loss of a rack at 13,000/s failed 137,499 of 1,017,000 requests,** and two collection changes took 3.7 and 4.6 s. That run admitted 128. The loss of a node failed none, and doubled the p99.
  One set [stopped for 4 s](read-routing.md#no-early-hedges-on-slow-replicas). In another, both survivors lost 1 to 2.5 cores to their hosts for half a minute, and together scanned 12,500 parts/s at most.

Rings ([interleaved-placement.md](interleaved-placement.md)) were not used to even out the sets. A part of two small shards costs little more than a part of one, a shard's visits stay on its three machines under any placement, and rings
add up to 24 parts per search. Coordination is a third of a node's load, and moves instead: at 22,000/s, the nodes of the busiest sets coordinated 1 to 230 searches/s, and those of the idlest 270 to 390.

## Two slow machines of 24

Does the capacity follow the sum of the machines? On one machine, 24 processes compete for the same CPUs, so the time that two of them lose goes to the others.

24 such machines held 2 million points in eight sets of two shards, with the build of the second run. Two servers were confined to one CPU, which is about 40% of what a server otherwise gets. The hosts also took over a core from about
four machines at a time. Cells are the successful searches of 15,000 offered per second, in three alternating windows of 6 s.

| Slow servers | Successful searches/s |
| --- | --- |
| None | 14,950; all; all |
| Two, in different sets | 14,483; 14,257; 14,324 |
| Two, in one set | 13,341; 13,720; 14,513 |

That is 3% to 11% less, but **only a lower bound of the loss**: the intact cluster had 1.1 idle cores per machine, as at the saturation of 120, and was offered no more. Right after `green`, it served 12,000/s, and only 10,500/s of 18,000 and of 26,000. That was not traced.

## Third run

How does the finished code compare with 0.4.0 on the same machines, does it hold its highest rate for 60 s, and does it survive the loss of a node and of a rack at 60% of that rate?

`e0fce8c8` and 0.4.0 alternated on the same machines, the idle one stopped by SIGSTOP. All had AVX-512, so **this run cannot be compared with the first**; only the comparison with 0.4.0 is controlled. The hosts took over 0.8 cores from about
one machine in ten. [Capacity](../../docs/capacity.md#120-machines-of-4-vcpus) has that comparison. A third window of 0.4.0 at 6,000/s is omitted, because the script ended its servers too early. Release 0.1.0 did not run.

| Phase | Took | Limit | Finished: 50%, 90%, last | Cores of 4: server, other, stolen, idle | What the others waited for |
| --- | --- | --- | --- | --- | --- |
| Upload | 51 s | 41 s | 47, 47, 49 s | 0.9, 0.8, 0.2, 2.1 | Not examined |
| Indexing after it | 43 s | 7 s | 32, 35, 40 s | 0.7, 0.3, 0.1, 3.0 | A training of 21 s, of which one node clustered alone for 14; then the encoding and the calibration |
| 3,000 searches/s | p50 65, p99 133 ms | 12 ms | | 0.5, 0.4, 0.1, 2.9 | Two rounds of 32 and 23 ms, each with a flush; a typical part took 17 ms |
| 10,000/s for 60 s | p50 110, p99 335 ms | 12 ms | | 1.5, 0.6, 0.2, 1.5 | Not examined |
| Saturation | **16,100/s** | 80,000/s with the tunnel | | 2.0, 0.8, 0.2, 0.9 | The sets of two shards. The busiest had parts of 74 ms, 0.3 to 0.4 idle cores, and coordinated nothing |
| Rebuild of a node at 7,200/s | 35 s | 21 s | 34, 34, 34 s | 1.2, 0.5, 0.2, 1.9 | The delay of 15 s, and copies at about 45 MB/s |
| Rebuild of a rack at 7,200/s, 32 replicas | 67 s | 21 s | 31, 42, 66 s | 1.4, 0.6, 0.2, 1.5 | The last machine had 0.6 idle cores, and its host took 1.4 |

| Target | Result | What stands in the way |
| --- | --- | --- |
| 20,000/s for 60 s without errors | **10,000/s.** 433 requests failed at 12,000/s, and 21,632 at 14,000 | The CPU time of the busiest replica set, which falls whenever a host takes cores from one of its machines |
| Search p99 of 130 ms at 3,000/s | **133, 280 and 253 ms,** against 100 to 129 for 0.4.0 | Batching adds 30 ms to the median. The two worse windows had a late load generator or followed a pause of all servers, and were not traced |
| Write p99 of 130 ms there | 66, 96 and **212** ms | The same |
| Under 15% idle at saturation | **23% to 28%** on the median machine, 8% to 10% on the busiest | Only coordination can leave a set. A saturated machine still reports 0.3 idle cores |
| 90 packets per search at 4,000/s | 90; 73 in the second run | |
| 13 ms of server time, 6 of the tunnel | **15 to 17,** and 6.0 to 6.5; 11 and 4 in the second run | Scans: 42 per search, at 0.30 ms of wall time |
| `green` in 60 s | 43 s | |

**Why the second run was a third faster is not known.** A scan took 0.22 ms there. Its codebook had 24,737 lists instead of 34,297, its machines were others, and its build lacked the rule for rare topics, the limit of the difficulty, and the last changes
of the delegation and the admission. The profiles have the same shape. Here the calibration also raised the budget from 96 to between 112 and 131 lists, for a recall of 0.988 instead of 0.983, and the successes fell from 16,100 to 14,400/s.

The hedging rules were not measured alone. In the rack's loss at 7,200/s, no replica set stopped for long enough to fail a request, but the second run had a higher load.

Next to try:

- **A budget nearer to the required recall.** The mix has 0.988, and its worst filter needs 0.95. One frequent query with a miss can raise the budget for all.
- **No batching while the CPUs are idle.** At 3,000/s, it saves packets that nothing needs, and costs the p99's target. Without delegation, the second run had a p50 of 45 ms instead of 56 to 69.
- **Moving replicas off a machine that stays starved.** Routing cannot give a shard more than its three machines.

## Small clusters

0.4.0 and `7d25660a` alternated three times on one machine of 32 vCPUs, whose host took back 8 to 228 CPU-seconds per run. That commit lacks the last changes of the training, the delegation and the admission. The rate was
chosen in each run for a fixed CPU use, so the latencies are not at equal rates. Recall@10 was 0.983 or more, and no request failed or was answered wrongly. Filtered mixes include writes.

| Cluster and mix | Searches per CPU-second: 0.4.0 | `7d25660a` | Search p99 in ms: 0.4.0 | `7d25660a` |
| --- | --- | --- | --- | --- |
| One node, unfiltered | 1,653, 1,307, 1,715 | 1,705, 1,608, 1,677 | 2.7, 8.0, 3.0 | 3.9, 5.6, 3.4 |
| One node, filtered | 1,515, 995, 1,500 | 1,505, 1,393, 1,578 | 2.9, 5.7, 2.6 | 8.0, 3.1, 2.6 |
| Three nodes, unfiltered | 1,342, 1,034, 1,091 | 1,261, 846, 1,429 | 5.2, 6.4, 12.5 | **12.8, 22.8, 8.6** |
| Three nodes, filtered | 1,000, 715, 919 | **733, 589, 978** | 4.5, 6.4, 5.2 | **13.4, 24.4, 6.2** |
| Six nodes, unfiltered | 464, 461, 479 | 594, 572, 620 | 14, 14, 11 | 10, 10, 9.1 |
| Six nodes, filtered | 366, 325, 287 | 371, 331, 335 | 8.9, 9.9, 26 | 8.5, 12, 10 |
| 36 nodes, filtered | 118, 109, 103 | 128, 142, 124 | 31, 29, 72 | 35, 34, 62 |

**Three nodes became worse in two of three runs, and that was not traced.** The pacing of barriers is a suspect, because it starts at heartbeat round trips of 1 ms, which busy CPUs can cause on loopback.

With one of 12 nodes killed at 55% of the capacity, the load was 2,371 to 3,610 searches/s instead of 1,493 to 2,180. The search p99 ratio was 1.05 to 1.51 for both.

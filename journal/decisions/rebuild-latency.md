# Latency and rate during a rebuild

## Problem

At `8150d2b` a 2,132 MiB replica took 150 s on a 20 MiB/s disk, after the rebuild delay ([baseline.md](baseline.md)). The
roofline is 108 s, because foreground writes use about 0.25 MiB/s. A foreground request should wait for at most one
bulk request of about 1 ms. And when one of a shard's three replicas dies, the others serve 1.5 times their
searches, which no pacing avoids: controls without a rebuild have p99 ratios of 1.17 to 1.33.

Unless a section names another, figures are from a virtual machine with 32 CPUs that ran only these benchmarks, up
to four at once. [earlier-rebuild-figures.md](earlier-rebuild-figures.md) has the final figures of all scenarios.

| One run of `kill-2gb` | `86b11f9` | `8150d2b` | With the changes below |
| --- | --- | --- | --- |
| Search p99 before and after the kill, ms | 69.0, 68.0 | 22.1, 21.0 | 10.8, 11.6 |
| Seconds to redundancy (roofline 113) | 202 | 155 | 121 |
| Longest stall, ms | 86 | 26 | 14 |

Searches became cheaper between these commits, so the lower p99 is not a gain of the changes below.

## Changes

1. **Bulk reads use the page cache if it has the whole range.** The target read 170 MiB of index files back
   from its disk, and sources read cached files with direct I/O. With 12 small shards, targets' reads fell from
   about 18% of the transferred bytes to under 1%, and sources' reads from 100% to 20%. The test is `mincore`,
   because a miss with `RWF_NOWAIT` starts an unpaced read. Scrubs and repairs still read the device.
2. **I/O threads have a short time slice**, so they preempt searches, and background threads preempt nothing.
   Rack replacement, whose targets serve no searches, reached 83% to 92% of the bandwidth, but busy targets
   only 61%. The gain was about 6 points with cached files, and unclear with evicted ones. Wrong guess: that it
   would lower p99 too.
3. **A saturated disk alone no longer lowers the rate** (step 5 of [bulk-io-pacing.md](bulk-io-pacing.md)). This gained about 7
   points with no visible change of p99 at 40% to 50% CPU load. Before change 2, on busier nodes, single runs
   with it had much worse ratios: 2.5 against 1.25, and 9.7 against 1.7 with eviction. That load was not repeated
   afterwards. A disk with a byte budget was rechecked only on the pacer's model.
4. **A node closes gRPC connections until it is ready.** A restarted node answered health checks while it read
   its WAL, and failed 48 requests in one small rolling restart on a shared machine. Now none fails.

The leaderless read barrier ([read-barrier.md](read-barrier.md)) cut the stall after a pause from 362 ms to 27 ms, in runs that also
differed in collection size.

Changes 2 and 3, with two runs per cell: `kill` with 3 racks, 360,000 points and 500 searches per second. Each
variant kept its own CPUs, so differences between CPUs are included.

| Variant | Bandwidth | p99 after the kill, ms | Bandwidth, evicted | p99, evicted |
| --- | --- | --- | --- | --- |
| Change 1 | 68%, 72% | 10.9, 9.9 | 65%, 59% | 15.8, 18.8 |
| Changes 1 and 2 | 77%, 75% | 14.0, 10.5 | 80%, 59% | 17.3, 19.5 |
| Changes 1 to 3 | 77%, 88% | 12.8, 9.8 | 79%, 76% | 18.5, 15.2 |
| Changes 1 and 2, `REMOTE_COST` 1 instead of 8 | 79%, 75% | 10.1, 10.3 | 72%, 60% | 14.6, 17.5 |

The weaker preference for local reads may lower p99. It was not adopted, because its cost in capacity is unmeasured.

## Discarded runs

- With a rebuild delay of 5 s, the cluster filled the spare nodes of `replace-rack` before the drain, which left
  10 transfers. The ratios were 1.40, and 1.46 with eviction.
- Qdrant at 300 searches per second on 12 shards, at a load average above 100, had a p99 over 50 ms before the
  kill and never finished its rebuild.

- An unthrottled rebuild on CPUs that a fault test saturated had a p99 of 118 ms before the kill, and reached 71 MiB/s.

## The final measurements

[transfer-cpu-and-network.md](transfer-cpu-and-network.md) and [rack-replacement.md](rack-replacement.md) have the later changes, and [baseline.md](baseline.md) their total gain.
The scenarios now offer 60% of the surviving capacity instead of 600 searches per second, which raised every ratio.
The small machines ran `c682f16`.

**Does the limit on read latency (`dcfa765`) starve rebuilds?** Every rebuild finished, and a lightly loaded node still
gets 93% to 95% of its disk. The slowest targets got 2 to 4 MiB/s, on saturated nodes. That is below this limit's floor
of 8 MB/s, so the CPU limit caused it. Builds with and without the commit were not compared in these scenarios.
Its slow start does cost about 3 s on fast disks: 2.2 GB on tmpfs took 4.8, 5.5 and 14 s under 500 searches per second,
and 2.7 s under 20, which are too few for the limit. A run before both limits had reached 1,087 MiB/s, with a p99
ratio of 1.26.

**Wrong guess: that three runs on 8-vCPU machines would give usable ratios.** At a constant 1,800 searches per second,
a node used 30% of its CPU at one time and 60% at another, and 75% on a second machine. Ratios of one scenario ranged
from 1.2 to 3.7. Eight pinned CPUs of a busy 32-CPU machine were no better. Only an idle machine, or
`--alternate-transfers`, gave repeatable figures.

**Why is `backup` near 2?** In two profiles, the restore's threads used 2% to 5% of a node's CPU, beside 75% for the
load. Two bursts of 0.3 to 0.4 s give the worst seconds. At the start, transfer threads zero new huge pages, for
60 ms per node. At the end, opening the replicas takes up to 32% of the CPU, on threads with nice 10. Neither explains
why the median also rises in between; the kernel's workers and the emulated disks were not profiled. The limit on read
latency tolerates 5 ms above the baseline p95, so it hardly acts at these latencies. It was not tightened, because the
small machines had ratios of 2 with restores that were already slower than its floor.

## Open

- `backup` has little margin below 2. Not tried: opening replicas at the transfers' priority, one at a time.
- Reindexing after a retraining saturates nodes that were at 60% of their capacity. A search runs once per codebook,
  and the coordinator shares a probe plan only for the new one. Not tried: sharing both plans.
- `replace-rack-capped` had a ratio of 5.3 in its only run, and needs repeats on an idle machine.
- The slow second after a cutover under a memory limit was seen once, and its cause is unconfirmed.
- A restart takes up to 13 s per node on a 20 MiB/s disk.
- With three racks of two nodes, one node receives all replicas of its dead neighbor.
- `rebuild --replication-factor 2` accepts a kill, after which liveshard has no quorum and the run can only time out.

## An attempt to settle G3

Three more runs of `backup` were meant to decide on an otherwise idle machine whether the bound holds. They gave 2.99,
0.56 and 1.41, and decided nothing: another benchmark ran during the first, and the second had a steady p99 of 53 ms
instead of about 10.

# The rack replacement that seemed to have regressed

## Problem

Single runs of `replace-rack-capped` gave a search p99 ratio of 15.2 for `cf71971b`, and 1.85 for release 0.4.0. The ratios of the unmoved collection (G3) were 12.7 and 1.75.
Each run had chosen its own rate, 3,472 and 3,060 searches/s, at steady p99s of 42 and 10 ms.

## Equal rates

Release builds ran in turn on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Each row is one run, and the ratios are to its steady window. No request failed, no answer
was wrong, and recall was 0.994 to 0.995. CPU is the mean of the nodes before the drain. Hedges are per node, in the second that had the most.

| Searches/s | Build | CPU | Steady p99, ms | Search p99 | G3 | Seconds | Bandwidth | Hedges |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,186 | 0.4.0 | 68% | 11.3 | 1.64 | 1.32 | 8 | 77% | 33 |
| | `cf71971b` | 60% | 10.2 | 1.76 | 1.63 | 8 | 79% | 19 |
| | The same, routing without part costs | 60% | 9.7 | 1.88 | 1.21 | 8 | 78% | 21 |
| 2,511 | 0.4.0 | 67% | 10.9 | **18.0** | **5.85** | 8 | 77% | 250 |
| | `96e594bd` | 70% | 13.4 | 2.82 | 1.85 | 8 | 78% | 51 |
| | The same, routing without part costs | 67% | 10.9 | **11.7** | **7.11** | 8 | 79% | 139 |
| 2,679 | `96e594bd`, with switches of the routing | 80% | 23.7 | **8.06** | **3.09** | 10 | 65% | 170 |

The first three rows had one machine, and the others a second one. In the sixth, the collection change came 3 s later. The capacity trials chose 2,186 searches/s as 60%, and 2,679 as 80%, so 2,511 is 75%.

**No regression showed: both releases have a cliff between 60% and 75% of the capacity.** From a CPU use of 80%, the sources also have too little idle time for the copies. The run with 15.2
had that pattern: a high steady p99, and half the bandwidth. Its records no longer exist, so it is unknown whether its trials overestimated the capacity, or its host became slower after them.
The latter happened in five further runs, whose vCPUs waited 90 to 2,500 s for the host instead of 1 to 10 s. Each failed requests, including the one of 0.4.0.

| Wrong guess | Evidence |
| --- | --- |
| Budgets that follow the memory limit, and the memory monitor | Both releases wrote 0.4 to 0.6 MiB/s per node, and had 82 to 87 MiB of anonymous memory. The monitor used 0.3% of a CPU. |
| Coordinators leave a costly replica together | Up to 2,511 searches/s, the nodes' parts per second were within 13% of their mean in the sampled steady seconds of all three builds. The removal of the costs helped nothing. |
| A larger probe budget | A scan took 0.26 to 0.30 ms in both releases. |
| Handovers of slow leaders | Not separated: the run without them was among the disturbed ones. |

A switch that kept the old total of the memory account was no valid control. The backstop then took 200 MiB of available memory for exhaustion, and 22,052 requests failed.

## Where the slowest 1% are

At 2,511 searches/s they arrived in the first 0.2 s of the drain, and in the 0.4 s of the cutovers. The seconds of the copy between them had a p99 of 11 to 14 ms, with one exception.
In the bad runs, the mean wait of a part in the read queue rose from under 0.1 ms to 4 to 5 ms in the second of the cutovers, and that for a barrier only from 0.6 to 1.2 to 1.5 ms. So the nodes lack CPU time there.
All 20 transfers end together, which is 40 versions of the map in 0.6 s, and [a group is scanned twice](replica-warm-up.md) until its last shard has cut over. These two were not separated.

## Fewer hedges did not help

The worst p99 of a run followed its hedges, and 250 is a node's whole budget. So the guess was that hedges turn a short overload into a long one. The utilization and the cost of a replica rise too late to stop them.

The commit "Send no early hedge to a replica that has an overdue read" stops them by the coordinator's own pending reads. In the simulator, an overload of 400 ms then caused at most 8 hedges instead of 48.
Six debug processes changed the variant every 4 s, and a competing process took about two thirds of each node's CPU for 150 ms per turn. Other work loaded the machine. The figures are medians of 10 or 11 turns at 1,150 searches/s.

| Variant | Worst 1-second p99, ms | Hedges per node and second |
| --- | --- | --- |
| Unchanged | 135 | 8.0 |
| The rule | 124 | 6.4 |
| No early hedges | 157 | 0 |

Turns ranged from 14 to 456 ms, and 1,700 searches/s showed no difference either. "Revert the rule on overdue reads" removes it. That cluster never spent its whole budget, so the guess is
not refuted for the rack. The rule was not run there.

## The other scenarios

One run each of `96e594bd` on the second machine, with a steady window of 15 s and a rebuild delay of 8 s. No request failed, no answer was wrong, and recall was 0.992 to 0.995.

| Scenario | Searches/s | Steady p99, ms | Search p99 | G3 | Control | Recovered | Seconds | Bandwidth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kill` | 1,240 | 12.3 | 0.94 | 0.86 | 1.26 | 0.85 | 28 | 84% |
| `snapshot` | 2,010 | 19.9 | 0.51 | 0.51 | | 0.63 | 22 | 77% |
| `backup` | 2,010 | 5.6 | 1.59 | The same searches | | 1.23 | 37 | |
| `kill-rack-capped` | 957 | 8.8 | **5.81** | **5.11** | 3.35 | 7.59 | 46 | 28% |

The steady windows of the first two [were disturbed](restore-benchmark-baseline.md#the-other-scenarios). Their undisturbed seconds had a p99 of 6 to 11 ms, and the copy's sampled seconds 6 to 16.

**`kill-rack-capped` misses G3 also without a transfer,** before and after the rebuild. The survivors' CPU use rose from 46% to about 80%, and their disk reads from 6 to about 20 MiB/s, because
each ends with half as many replicas again in the same page cache. So less than the assumed two thirds of the capacity survives.

## What stands in the way

- The scenario needs idle CPU time for its cutovers, and trials of 2 s set its rate. Compare commits only at a fixed `--search-rate`, and record the stolen time.
- Not tried: completing the transfers of one group in one command, which would end the double scans and divide the map versions by four.

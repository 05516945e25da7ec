# The cutover of a new replica

## Problem

In `replace-rack-capped`, three runs of `fe075d8a` had search p99 ratios of 2.07, 2.10 and 2.54, and G3 ratios of 1.62, 2.10 and 2.25. Two more, built
without link-time optimization, had 7.99 and 3.89, and 6.19 and 3.35. [A ramp of the new replica's reads](../not-shipped/new-replica-reads.md) had made it worse.

## Where the time went

One drain at 1,754 searches/s was sampled once per second, from `/proc`, the block devices and the stage histograms. Each node has one CPU. *Old* is the mean of the
ten nodes that stay, and *new* that of the five targets.

| Second | Search p50, p99, ms | Old: CPU | Old: hedges/s | Old: mean queue wait of a part, ms | New: CPU, of which opening and merging | New: disk reads, MiB/s | New: mean queue wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0, the start | 6.8, 29 | 70% | 19 | 0.1 | 22%, 0% | 0 | |
| 2 to 6, the copy | 5.8, 12 to 17 | 68% | 9 to 19 | 0.0 | 25%, 0% | 0 | |
| 7, the cutovers | 9.7, 122 | 81% | 93 | 4.0 | 65%, 18% | 21 | 6.7 |
| 8 | 6.3, 201 | 70% | 13 | 1.9 | 56%, 0% | 5 | 0.9 |
| 9 | 5.7, 14 | 67% | 15 | 0.1 | 52%, 1% | 3 | 0.0 |

The copy costs almost nothing. The slowest 1% wait in CPU queues during the cutovers, also on the old nodes, which is why other shards suffer. Three things coincide:

1. **The new nodes are cold.** They hold the last bytes that they copied, not the ones that searches read. Their download buffers take 50 MiB more than a
   serving node's memory. Their slow parts are hedged to the old nodes.
2. **They still open and merge their other replicas** while they serve the first.
3. **The four shards of a node cut over within 0.6 s, one by one.** Meanwhile they form two groups. The old replicas scan them separately, and the router gave these
   nodes a second chance to be chosen: 44% of the visits instead of 33%. This is computed, not measured.

## Options

| Option | Assessment |
| --- | --- |
| Read the source's cached pages again before the cutover | Not built. It adds up to half of the copied bytes. |
| Mark those pages as accessed, and let the kernel evict the others | Not built. Below 1 GiB the active list is at most half of the cache. |
| **Keep only those pages while copying** (`2aa362b7`) | Costs no disk I/O. It was rejected before, because the kernel evicts whole folios. But a folio does not extend beyond its write, so each run of pages gets its own. |
| **Download one file per transfer instead of three** (`5c08d7c3`) | Both apply only if the node's replicas exceed its available memory (`92e3bef0`). |
| Copy small files last | No visible effect, again. Not kept. |
| **Start the learner after its merges, and with its group** (`7249e5e0`) | Delays redundancy by at most 10 s and 3 s. |
| **Prefer a node that was not already passed over** (`005eb084`) | See [interleaved-placement.md](interleaved-placement.md). |

## Result

| Build | Search p99 | G3 | Worst second, ms | Slowest change, ms | Bandwidth | Growth of a target's memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `fe075d8a`, two runs | 7.99, 3.89 | 6.19, 3.35 | 260, 95 | 174, 186 | 77%, 78% | 119, 117 |
| With the options in bold, three runs | 2.03, 1.43, 1.40 | 1.60, 1.25, 1.32 | 38, 32, 24 | 95, 79, 46 | 75%, 73%, 82% | 46, 46, 50 |

The second build also has other changes of the search path and the executor, and its steady p99 was 13 to 17 ms instead of 18 to 19. The two were not alternated.
In the second of the cutovers, a new node now reads 1 to 4 MiB from its disk instead of 21.

**The gain of each change in latency is unknown.** Two attempts repeated the drain in one cluster, with one switch per change.

- The first moved the replicas back to the drained nodes, which also coordinate searches. Each of those cutovers overloaded the cluster, whatever the switches, and it
  stayed at 90% to 100% CPU until the next drain had ended. The probable cause is that [such a drain split the replica sets](../bugs/transfers/drain-splits-replica-sets.md#nodes-that-are-not-new).
- In the second, the host withheld so much CPU time that the capacity trials chose 129 searches/s.

Their disk counters are usable. Each cell is the MiB that a new node read in the slowest second around the cutovers.

| Switches | First attempt, overloaded | Second attempt, light load |
| --- | --- | --- |
| Neither the source's pages nor fewer downloads | 14 to 20 | 4 to 10 |
| The source's pages | 14 | 1, 7 |
| Both | 5 to 9 | 0 to 2 |

## Limits

- A target whose own searches churn its cache can evict the retained pages during a long copy.
- A source that serves no reads gives a cold replica.
- Merged record files are written in full to the cache, as before.
- The first second of a drain is now as slow as its last. It was not traced further.

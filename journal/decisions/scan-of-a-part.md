# The CPU time of one part's scan

## Problem

On 120 machines, the 40 scans of a search took over half of its server time. The goal was 100 µs for one or two shards of 125,000 points, and 150 µs for a shard of 25 million.

All times are CPU µs of `measure_slice` with the AVX2 kernels, on a virtual Zen 4 machine with a load of 80 to 150 on 32 CPUs. Builds had no link-time optimization unless stated. The five
filters alternate. Two versions of a small slice ran at once on one CPU, which adds about a fifth to both. **The checksum of the candidates was equal for every pair,** so recall is unchanged.

## Roofline

A C loop read cache lines from 256 MiB with 48 additions per line, which take about 7 ns. Cells are ns per line, from two runs.

| Prefetches | Random lines | Runs of 8 lines | Runs of 64 |
| --- | --- | --- | --- |
| None | 103 to 105 | 44 to 46 | 19 to 20 |
| To L1, in bursts of 64 | 39 | 32 | 18 |
| To L1, 128 lines ahead | 24 | 22 to 23 | 13 to 14 |
| To L1, 24 or 48 lines ahead | 18 to 19 | 19 to 21 | 12 to 13 |
| To L2, in bursts of 256 | 22 | 15 | 13 |
| To L2, 48 lines ahead | 18 | 16 to 17 | 12 |

**This CPU drops the prefetches that exceed its miss buffers.** A burst of 256 within 256 KiB took 3 ns each, and the reads after it 120 ns, almost as without it. The scan had used bursts of 256 to 512
everywhere, after [a measurement on another CPU](page-walks.md). Zen 3, Intel and ARM were not measured.

So a line costs about 15 ns, and the machine ran 5.7 instructions per ns. An unfiltered part of two shards reads about 4,000 lines, or 60 µs. A repeated query with warm caches took 70% of the time of
a new one, so instructions matter as much as misses.

## Changes

The gains are from temporary phase timers and switches, for two shards at a budget of 120. The mean of the five filters was 210 to 244 µs.

| Change | Its own gain |
| --- | --- |
| Without a filter, the columns find the deleted entries from 2 entries per list instead of 8 | 52 to 12 µs for that phase, and 7 µs more for the bounds of the runs |
| One loop takes a run from its bounds to the first condition. It reads flags only for words with a changed entry | From the lookup of the runs to the flags: 148 to 91 µs for 1%, 77 to 55 for 6%, with the prefetches below |
| Prefetches go to L2 | 9% of a part |
| The kernels prefetch 48 lines ahead instead of 128 | 2% to 3%. Equal within 3% for 25 million points |
| The lookup of runs prefetches 48 lists ahead | 3%; 43 to 29 µs for 1% |
| The AVX2 kernel sums in 16 bits, up to 512 dimensions | 56 to 49 µs for 2,400 codes |
| A centroid's step and norm are prefetched, and read after its dot product | 3 to 6 µs, not separated from the prefetches to L2 |
| The selection of keys uses AVX2 masks | 1 to 2 µs |
| Gaps of one or two bytes are decoded without a branch | 10 to 7 µs for 830 lists |
| A filter that the indexes decide is not bound again for the candidates | 2 to 3 µs |

## Result

| Part | None | 35% | 6% | 1% | 0.1% | Mean |
| --- | --- | --- | --- | --- | --- | --- |
| One of 64 shards of 8 million points, budget of 120 | 119, 81 | 126, 92 | 121, 86 | 149, 104 | 136, 100 | 130, 92 |
| Two such shards | 183, 118 | 193, 144 | 183, 135 | 245, 167 | 250, 183 | 210, 149 |
| 32 shards of 7,800 points, no budget | 777, 634 | 1,234, 1,026 | 1,511, 1,280 | 702, 584 | 409, 339 | 927, 773 |
| 25 million points, budget of 400 | 1,079, 857 | 1,196, 867 | 855, 609 | 1,008, 666 | 2,006, 1,263 | 1,229, 852 |
| The same, budget of 800 | 1,865, 1,462 | 2,094, 1,527 | 1,467, 1,033 | 1,822, 1,209 | 3,936, 2,408 | 2,237, 1,528 |

Cells are before and after, without the difficulty of queries. The last two rows ran one after the other. An earlier pair in the other order gave 2,171 and 1,519. The old code had taken 940 µs for the last row on another machine.

With link-time optimization, the difficulty and a budget of 85, a process alone took 68 µs for one shard and 95 for two, at a recall@1 of 0.946 or more. That slice had no deleted or changed entries at its start.

Eight servers with a million 384-d points alternated on one data directory, at 120 searches/s and a recall of 0.994. The index, filter and row code took 460 and 500 µs per scan before, and 374 and 474 after.
That includes planning and calibration, and other changes of the same period. Two earlier pairs, which included the start, disagreed in their sign. **So real servers show no reliable gain yet.**

## Wrong guesses

- **That the fused loop alone would halve a list's cost.** Its first version had a burst of prefetches and read the flags in the same loop. It gained 2% for the filters of 35% and 6%, and 9% for 1%.
- **That the CPU did not bypass stores,** which would serialize every branchless compaction. A C loop took 2.6 ns per element with and without a computed store address.
- **That the bounds of the scores were a large part of a code.** They are a sixth to a quarter of it.

## What stands in the way

- **The goal for 25 million points is missed by 4 to 10 times.** At a budget of 800, an unfiltered part reads 65,000 codes, which take 0.8 ms at 12 ns per line. Only fewer codes can reach 0.15 ms.
- **The difficulty of queries gained nothing at that size.** With it, a budget of 400 took 1,570 µs at a recall@1 of 0.905 to 0.973. Without it, 800 took 1,528 at 0.913 to 0.978. Queries that needed more than the 32,768 lists of a plan
  ranked them in every part, in 28 to 53 ms. Their share of the mean was not separated. The difficulty now extends a first round to at most seven eighths of a plan. **The time and the recall with that limit were not measured.**
- **The 0.1% filter on small shards** tests 1,250 rows of a brand in the price index, each in another line and with a page walk for every fifth: about 25 µs per shard. Intersecting the postings would take an estimated 20.
  A column of one byte per row, in row order, would take an estimated 12. Neither was built.
- **Centroids.** A part scores 60 to 250 exactly, at 9 lines each. The coordinator knows about 70 of those scores, but sending them adds 280 bytes to each part.
- **The loop of a run has about 130 instructions,** because it looks up the block of each run. Hoisting that would save an estimated 4 µs per part.
- **Three of 40 replica sets** ran scans on the query pool at a budget of 1,080. First rounds at that budget did not reproduce it in 10,000 parts of one or two shards. The estimate of a second round with the price filter is 1.5 to 2.0 ms,
  and the limit of an inline search 2 ms, so that threshold is the suspect.

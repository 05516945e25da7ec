# Compact probe plans, and the cost of a part

## Problem

On [40 machines](row-of-machines.md), a search sent 220 to 950 kB against a target of 65 kB, and scans took half of its CPU time. A list took 6.5 bytes,
and the learned length of a plan grew in doublings at a fixed price. Each group ranked the lists of a second round again.

Times are CPU µs of `measure_slice` on a machine with a load average of 50 to 100, where equal runs differed by up to 40%. "The 10M part" is two of 64 shards
of 10 million points, with 38,034 lists. It covers the first round only, with warm instruction caches.

## Two causes outside the scan

- **The build.** The row ran without link-time optimization, which left array helpers in the kernels uninlined. At a budget of 300, the 10M part took
  191, 232, 304, 336 and 160 µs for the five filters that way, and 104, 118, 90, 145 and 80 µs in the release profile.
- **The budget.** It is three or four times that of stored vectors until clients' queries are calibrated. That ran one search at a time, and took minutes under load.
  The first calibration of each kind now runs up to 16 at once. On 10 nodes, it was published 20 s after the first budget.

## The plan

| Lists | 0 | 100 | 300 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| Bytes before, at 6.5 per list | 803 | 1,450 | 2,750 | 7,300 | 20,300 |
| Bytes now | 803 | 1,032 | 1,366 | 2,406 | 5,034 |
| µs to make it | 9 | 112 | 156 | 303 | 743 |

- **Order.** After the first 40 lists, each batch of the ranking has five tiers. A tier's lists are in the order of their ids, and are sent as varint gaps.
- **Scores.** A tier has one bound on its ranks, from which a group derives an upper bound on each centroid score. It computes exact scores only for the lists of admitted
  entries. The first tier of a batch holds the lists that earlier batches missed, so it has no bound. Recall was equal within 0.002.
- **Length.** Groups report how many lists they needed. For each class of searches and each round, the coordinator takes the length that would have been
  cheapest for the last 32 searches, at 50 ns per list and group for sending and 250 ns for ranking. One search suffices to learn it.

| Option | Outcome |
| --- | --- |
| Score every list with a match exactly (`d75f9d51`, replaced by `8c26353b`) | The 10M part took 2% to 27% longer than with scores in the plan. At a million lists, centroids would take more cache lines than codes. |
| Bounds per tier (chosen) | See the table of the scan below. |
| Rice codes | Not built. They would save an estimated tenth of the lists' bytes. |
| A query of 12 bits | Not built. It would save 200 bytes per part, but [release 0.3.0's rules](../bugs/upgrades/pages-of-mixed-releases.md) need the other form too. |

**The target of 65 kB is missed.** The queries of 40 parts take 32 kB, and the vectors of 13 second phases 40 kB, before any list, header or response.

## Calibration

- **The lowest budget passed.** At 8 lists most queries took the second round, which scans 250,000 codes, so recall was high. Three loads of 300,000 points gave
  stored budgets of 41, 8 and 8. Later rounds may now supply at most 0.03 of the recall. Between 5% and 12% of the queries then took one.
- **Exact filters hid the others.** With real short queries and the four filters, the price and category filters fell to 0.952 and 0.950, because the other two scan all matches.
  Counted by the fields of a filter, they have 0.973 and 0.969, for 192 lists instead of 75.
- **Wide collections get a budget from 100,000 vectors.** Two clusters of 10 nodes ran side by side on four CPUs, with 400,000 384-d points, the four filters and writes.
  With a budget, seven windows served 118 to 145 searches per CPU-second (median 129) at a recall of 0.99. Without one, they served 102 to 121 (median 117) at 0.998.
  The two windows before those included the calibration, and were 2% and 11% worse. An earlier pair with 1536 dimensions was starved of CPU time, and both of its clusters timed out.

## The scan

Both versions ran at once on one CPU. Cells are medians of three or five passes, before and after. The old version receives all scores, and its longer plan costs it nothing here.

| Part | No filter | 35% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| 10M, budget of 120 | 55, 67 | 87, 86 | 88, 92 | 145, 121 | 163, 129 |
| 10M, budget of 350 | 182, 187 | 227, 216 | 207, 200 | 398, 374 | 177, 161 |
| 32 of 64 shards of 500,000 points, no budget | 237, 259 | 473, 470 | 599, 617 | 258, 301 | 202, 137 |
| 2 of 19 shards of 500,000 points, no budget | 128, 139 | 209, 209 | 240, 237 | 89, 71 | 55, 37 |
| The same with a budget of 60 | 53, 50 | 58, 55 | 67, 53 | 91, 77 | 48, 36 |

**At an equal budget, only selective filters gained,** and an unfiltered part lost up to 22% to the scores that it now computes. The gain of a search comes from its bytes and its budget.

The steps of a round now share one scan of the queue. Few matches get exact centroid scores instead of estimates, and a sorted list instead of a bitset.
The filter method follows the budget: a filter of 1% had used a bitset, at 169 µs against 78 with columns. The other gains were not separated.

**Roofline.** At a budget of 120 and 5.3 ns per cache line, an unfiltered 10M part reads about 2,800 lines of codes, 240 runs of two lines, and 800 lines of
centroids and refinements. That is 22 µs, against 55 to 67 measured. The kernel and the bounds take a quarter of the profile, and no other function has over 5%.
In 32 shards of 7,800 points, a run has under two entries and costs about five lines, or 26 ns. It takes 43 ns with the fixed costs. Only postings that a node's shards share would change much.
In a profile of 12 servers with a budget, the index and the filters took 16% of the samples and the operating system 26%. **Messages, not scans, now bound a wide search.**

| Design that lost | Result |
| --- | --- |
| A half or a quarter of the lists at 10 million points | A recall@1 of 0.94 needed about 115 and 100 lists instead of 120, so it scanned 1.9 and 3.3 times the codes, in about 90 µs instead of 60. |
| A third of the lists for 32 shards of 7,800 points | At a recall@1 of 0.97, no filter took 191 µs against 125, and 35% took 409 against 250, in separate runs. |
| A budget for 500,000 points on six nodes | The first round takes a third less than the converging search. That is about 8% of a search, before later rounds and calibration, at a lower recall. Not enabled. |

## Reads per search

With 10 nodes, a search read 13.5 vectors and 13.0 payloads of synthetic 1536-d points, and 13.7 and 12.9 of real 384-d ones. That meets the target of 30.
Selecting by the tenth best estimate instead of its lower bound saved 14% of them at equal recall, but added a round to 3% of the searches, and would weaken the bounds on hard data. It was not kept.

Covers of two to four nodes still read about 40, because each node reads its largest likely share to save a round trip. The rate with uncached vectors was not changed or measured again.

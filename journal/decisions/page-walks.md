# The cost of a part of a large shard

## Problem

A shard of 25 million points took 0.6 to 2.4 ms per search. A node with two has 0.3 ms, and prototypes had predicted 0.12 to 0.24 ms.

All times are CPU time on a virtual machine with a load of 55 to 105 on 32 CPUs, where equal passes differed by up to 1.7 times. Small changes were therefore compared in one process,
by a temporary switch that alternated with each query. [Large shards](../../docs/large-shards.md) has the result.

## Roofline

A C loop read cache lines from 4 GB of huge pages, in runs of 69 at random addresses, with a prefetch 128 lines ahead. Cells are ns per line. The work is 48 additions per line, which take 3.6 ns.

| Lines read of a run | No work | With work | With work, after a loop that only prefetches one line per page |
| --- | --- | --- | --- |
| All | 4.3 | 6.6 | 4.4 |
| 35% | 4.2 | 11.9 | 6.7 |
| 6% | 10.0 | 34.2 | 14.1 |
| Two adjacent ones, like a column | 12.7 | 42.3 | 18.7 |

So a new page of 4 KiB costs 20 to 25 ns, although the guest uses huge pages, and three times that if other instructions keep its page walk from overlapping with the next ones.
In the profiles, the instruction after a prefetch had 44% to 84% of the samples of such loops. The likely cause is that the host maps small pages; no counter was available to confirm it.

| Budget of 800 | None | 35% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| Lists | 800 | 1,243 | 2,563 | 5,534 | 14,557 |
| Codes | 55,000 | 30,000 | 10,600 | 3,800 | 1,000 |
| Lines of columns | 0 | 5,200 | 5,300 | 11,500 | 43,000 |
| µs per shard for those lines alone | 240 | 190 | 170 | 240 | 570 |

**Two shards cannot take 300 µs with these lists.** 26,667 unfiltered parts per second would also read 190 GB/s per node. The prototypes assumed 160 lists without a filter, and 800 for the 0.1% filter.

## Changes

| Change | Gain |
| --- | --- |
| The columns and code tests of a filter are resolved once per search, and words move through fewer arrays. Small segments are walked instead of searched | One run each: 2%, 13%, 22% and 20% for the first four filters |
| An undecided entry is tested only for the conditions that left it undecided, and the open end of a range splits no gap | Not measured alone. With the next rows, exact tests fell from 22% to 11% of the profile of the 35% filter |
| A loop of prefetches for the pages of codes | 8%, 6%, 4%, 0% and 1% |
| The same for columns | 3%, 3%, 3%, 3% and 7% |
| The same for the cells of exact tests | 0% to 3% |

The plan of the 0.1% filter had been longer than the limit of 8,192 lists, so each part ranked them again, in 9.8 ms. The earlier 2.4 ms came from a patch without that limit.

Together with the shorter probe plans of the same period, which are not separated here, the medians of six passes in three alternating runs were:

| CPU µs at a budget of 800 | None | 35% | 6% | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| `fe075d8`, with a plan of 16,384 lists | 845 (629 to 972) | 1,392 (923 to 1,798) | 849 (752 to 1,080) | 1,042 (735 to 1,421) | 2,932 (1,533 to 3,083) |
| Afterwards | 669 (493 to 829) | 712 (572 to 878) | 667 (479 to 712) | 868 (694 to 959) | 1,807 (1,291 to 2,156) |

Only the ranges of the 35% and 6% filters do not overlap. The result is three to four times the lines alone. An idle machine was not measured.

## What failed

- **Vectorizing the bounds** (`6b92b52`, reverted in `cb39766`). Trailers and probes were copied into arrays, from which the compiler computed eight bounds at a time. The copies and shuffles took the
  scan from about 500 to 700 µs in a profile.
- **Prefetching codes during the bounds too,** so that the memory is never idle: up to 5% slower.
- **Prefetching columns one batch ahead, batches of 64 words, or batches of 256 runs:** within 3%.
- **The guess that the C loop's factor of two would carry over.** After the change, no function has more than 28% of a profile: the rest is spread over run lookups, flags, probes and exact tests.

## Not tried

- 2.3 of the process's 11.5 GB were in small pages, among them most of the heap with the columns, since the allocator splits huge pages when it returns memory. Collapsing them gave 0% to 50%, which the noise could explain.
- A first pass over half of each sign code. A prototype took half the time without a filter. All forms of postings would need it, because replicas must return the same candidates.
- Skipping a secondary entry whose primary list is probed too. That needs the other list of each entry, at 2 to 3 bytes.
- Postings in list order for rare keys. They would read a twentieth of the lines of a column of 1%, and take 4 to 8 bytes per point and field.
- More lists for 20 million points in one shard. The growth of the time from 2 million, 4.9 times against a goal of 2.5, was not measured again.

Most of these prefetch loops were [later replaced](scan-of-a-part.md), because another CPU drops their prefetches.

## The benchmark

The writes of 30 minutes take 25 s, which left 0.4% of the entries changed and a delta without columns, as in a bulk load. At the real rate, at most 0.05% are changed. The benchmark now waits
for the idle merges, and then applies the writes of 32 s. Both builds of the comparison use that method.

# Lowering the cost of a search

## Problem

At `86b11f9`, a search of 1,000,000 real 384-d vectors in 64 shards on 6 nodes cost 12 ms of server
CPU time, although the index alone took about 1 ms. Figures here are from a shared 32-core virtual
machine at a load average of 70 to 250, and use the tuning queries. Identical runs differed by up to
1.7x. "Interleaved" means that a temporary harness alternated the variants query by query in one
process, which left about 10% of noise.

## Roofline

A C program measured 256 MiB of this machine's memory under that load:

| ns per cache line | 4 KiB pages | Huge pages |
| --- | --- | --- |
| Dependent reads | 518 | 307 |
| Independent reads | 37 | 21 |
| Runs of 4 lines | 26 | 15 |
| Runs of 256 lines | 10 | 7 |

A default search scans about 17,000 codes of 60 bytes in 65 lists. That is 16,000 lines or 110 µs in
one segment. In 64 segments it is 4,200 runs of 5.7 lines, or 360 µs. The whole index search took 372
and 641 µs. So a search is bound by cache misses, and one dependent miss costs as much as 100 codes.

## Changes

| Change | Its own gain |
| --- | --- |
| Read tmpfs files inline. tmpfs rejects `RWF_NOWAIT`, so each of about 44 reads went through a thread. | Those threads took 17% of the profile, without the cost of waking them. No gain on ext4. |
| A node converges on its share of the merged results (`SearchScope`). | Total index time on 2, 8 and 32 nodes: 1,337, 3,743 and 12,597 µs before; 1,089, 1,498 and 3,868 after. Recall fell from up to 0.996 to that of one node, 0.97 to 0.98. |
| A scan of all matches estimates centroid scores from 1-bit codes. | 1% filter: 2,295 to 867 µs, at equal recall. |
| Entries enter the pool best first, in batches. | Interleaved: 747 to 641 µs in 64 shards and 458 to 372 µs in one. The control admitted each kernel batch at once. |
| Prefetch 3 to 6 KiB of codes ahead instead of 1.5 KiB. | Interleaved: 692 to 650 µs, which is within the noise. |
| Postings of 2 MiB or more get their own huge pages. | Not measured alone. Only 150 of a server's 740 MB were huge pages, because the allocator splits them. |
| Prefetch the column entries of filter tests, and keep lazy filters on the request's thread. | Not measured alone. Row tests took 8% to 9% of the profile, and the price filter ran on the pool. |
| Retrain at twice the size instead of four times, but not during a bulk load. | Not measured alone. [vector-search-effort.md](vector-search-effort.md) has 741 against 382 µs for a codebook trained at a quarter of the size. |

The first version of `SearchScope` relaxed the convergence test by up to 4. A new test found recall
0.945 on uniform data over 16 nodes, so the limit is now 3. The figures for 8 and 32 nodes predate that.

## What did not work

- **Twice the lists.** A first run suggested 1.5x, but that was noise. In simultaneous runs the time
  was equal (465 against 451 µs) at recall 0.954 instead of 0.946, and filters of 1% to 2% took twice as
  long, because ranking centroids dominates them.
- **Huge pages for the whole heap** (`MIMALLOC_ALLOW_THP=2`): 9% more searches per CPU-second for 57%
  more resident memory, in two simultaneous clusters of 300,000 points.
- **Choosing the benchmark's rate from the servers' CPU use alone.** Starved servers never reached the
  target, so the rate grew until every request timed out. It now also checks the answered rate.

## Not tried

- Postings merged across a node's shards. The roofline allows 250 µs less per search, but a second
  copy of the codes would exceed the memory target.
- Computing estimates inside the kernel. The separate pass is 10% of the index time.
- Entries padded to a cache line at 384 dimensions, which would halve the misses of filtered scans.
- Fewer wakeups. The kernel takes about 20% of a search, mostly to wake threads for peer messages.

## The cost of the fixes of release 0.2.0

Filtered searches per CPU-second, in three alternating runs on a machine with no other work:

| Nodes, shards, points | 0.1.0 | With stable pages, error bounds and request scopes |
| --- | --- | --- |
| 4, 8, 100,000 | 802 to 945 | 660 to 721 |
| 6, 64, 300,000 | 609, 429, 672 | 547, 399, 606 |

In the second row, the host took CPU time from all but the last pair and the first run of 0.1.0. In the first
layout, `1636d1d` already gave 725 to 798. It has the separate search per shard group of [stable-pages.md](stable-pages.md), which is
therefore the suspect; no run isolated it.

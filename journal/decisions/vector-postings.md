# Codes, postings and codebook training

## Problem

With 64 shards, a list has 0 to 4 entries per segment. Any cost per list and segment, such as
quantizing the query or padding to a block of 32 codes, would exceed the scan. Postings must also
leave room for ids and payload indexes in 600 bytes per 1536-d point.

Figures are single runs on a shared, loaded machine; see [vector-search-effort.md](vector-search-effort.md) for the setup.

## Codes

The centroid's part of the RaBitQ estimate is stored in each entry, so one 8-bit query serves all
lists. Up to 1024 dimensions, the spare memory holds 1 to 3 more bit planes per row. At 384 dimensions
they reduce 53 contenders to 12 rescored vectors. Postings take 293 bytes per point at 384 dimensions
and 425 at 1536, in 64 shards.

| AVX-512 kernel, ns per code, best and median | 384-d | 1536-d |
| --- | --- | --- |
| Cached | 2.9, 4.6 | 9.8, 10.0 |
| From memory, runs of 256 | 5.8, 6.6 | 12.1, 15.7 |
| From memory, runs of 4 | 8.4, 10.8 | 24.1, 34.1 |

So the roofline for the 17,000 codes of a 384-d search is about 100 µs in one segment and 145 µs in 64.
The best whole searches of that size took 255 and 452 µs; the kernel was about 40% of their profile.

## Layout

Entries of all lists and segments go through one queue, so the kernel prefetches across short runs.
A bitmap with ranks finds a list's run; its hits are collected without branches. Writing eight queue
slots per run regardless of its length, and reading run starts 64 runs after prefetching them, together
took 64 segments from 701 to 452 µs and 640 segments from 1,265 to 988 µs in simultaneous runs. That
is within the machine's noise, and the 10% filter showed no gain. Huge pages through glibc gave 4% to
24%, also within the noise.

[search-cost.md](search-cost.md) continues this work. Not tried here: postings merged across the shards of a node, 1-bit centroid scores in filtered scans
(a 1% filter scores every centroid exactly), and computing estimates inside the kernel (the scalar
pass after it is 17% to 20% of a search).

## Training

Hierarchical k-means on 32 samples per list, with `8 * sqrt(vector_count)` lists. Training and
calibration for 1,000,000 x 384 took about 3 s with 16 concurrent jobs at a load average of 20 to 30.
Encoding took 34 to 40 µs per vector. Each row changes one parameter of the first.

| Variant | Codes per search | Recall@10 |
| --- | --- | --- |
| 2 global Lloyd iterations, SOAR weight 1.5, 12 candidate lists, `1.5 * sqrt(lists)` groups | 17,300 | 0.969 |
| 0 / **1** / 4 global iterations | 18,700 / 17,400 / 17,100 | 0.965 / 0.968 / 0.969 |
| SOAR weight 0 / 3 (**2** chosen) | 20,100 / 17,600 | 0.954 / 0.971 |
| 6 / 24 candidate lists | 18,400 / 16,700 | 0.967 / 0.971 |
| Group factor 1 / 3 (**2** chosen) | 18,400 / 16,800 | 0.967 / 0.972 |
| 16 samples per list | 21,800 | 0.969 |
| Half / twice the lists | 26,300 / 12,000 | 0.969 / 0.972 |

Twice the lists scan fewer codes but probe 89 lists instead of 65. Each probe costs a lookup per
segment, and the sample doubles, so the list count stayed. It may win at 1536 dimensions or one shard.

# The time of a training

## Problem

On 120 machines of 4 vCPUs, a collection of 8 million 1536-d points became `green` 229 s after its upload. A training for 3.5 million vectors, which had
started during the upload, took 91 s. The one for 8 million took 108 s, and encoding and the probe budget 32 s more. One node trained while 119 were idle.

Unless stated otherwise, figures are single runs on generated vectors, with the AVX2 kernels, on a Zen 4 machine with a load of 80 to 160 on 32 CPUs. That
made kernels two to three times as slow as their roofline, which is about the speed of those vCPUs. The roofline is 32 multiply-adds of 16 bits per cycle at 3 GHz.

| Step for 8 million vectors, in one level | CPU s | Roofline | Why |
| --- | --- | --- | --- |
| Receiving and quantizing 524,288 vectors | 3 | 32 s of the link | 3.2 GB at 100 MB/s, from one shard at a time |
| Principal axes | 1.2 | 0.5 | |
| Hierarchical k-means | 46 | 11 | It projected each vector twice |
| Two global Lloyd iterations | 169 | 28 | Each projected again, and estimated 5,200 lists per vector |
| Calibration of the effort | 126 | 20 | It encoded the sample, and compared it with 256 queries |
| All, on 4 threads | **346, in 111 s** | | |

Then each of 119 nodes asked one random replica for the 16 MB of the codebook, and otherwise the trainer, which thus sent most of 1.9 GB.

## Decision

Collections of 100,000 vectors or more are trained in [two levels](million-lists.md), which was the method from 100 million.

1. The trainer makes the projection, the effort and 724 partitions from 23,680 vectors.
2. **All nodes turn their stored vectors into records** of 228 bytes: the 12 nearest partitions and a 4-bit residual. Each request carries the first level. A node gets
   its next request when it has answered, until the trainer has 32 records per list. Ids are hashed to shards, so any replica gives a uniform sample, and a slow or dead node only gives less.
   Below cluster version 5, the trainer fetches the vectors and computes the same records.
3. The trainer splits each partition, and moves points between lists by Hartigan's rule: twice within their group, and twice among the groups of their nearest partitions.
4. Nodes fetch the codebook from random replicas, in rounds of one copy's duration. Only about 32 MB per round are requested from the trainer in addition.

| Step for 8 million vectors, in two levels | CPU s | Roofline | Where |
| --- | --- | --- | --- |
| First level | 7 | 1.5, and 1.5 s of the link | Trainer |
| 1,086,000 records | 39 | 8, and 2.5 s of the trainer's link | All nodes |
| Splitting, four reassignments and the table | 44 | 8 | Trainer |
| The trainer in all, on 4 threads | **51, in 17 s** | | |

For 2 billion points, the trainer receives 4.2 GB instead of 197 GB, and no longer projects and ranks 32 million vectors. Its sample has 2 bits per dimension there. That size was not run.

## Quality

Two levels as they were needed 43% more codes than one level, so the same loss had applied to every collection above 100 million vectors. Cells are the lists and the thousands of codes with which a fixed
number of lists holds that fraction of the 10 nearest points of 3,000 queries, in 8 million 1536-d vectors. Another seed changed them by up to 5%.

| Variant | 0.90 | 0.95 | 0.97 |
| --- | --- | --- | --- |
| One level, 16 samples per list | 30, 24.9 | 82, 59.9 | 153, 103 |
| Two levels as they were: 32 samples of 2 bits, k-means within each partition | 47, 33.0 | 136, 85.5 | 254, 150 |
| 16 samples of 4 bits, two Lloyd iterations by cosine among 12 partitions, and the table of one level | 33, 26.1 | 99, 68.3 | 193, 121 |
| The same with Hartigan's rule by distance, which the next six rows vary | 33, 22.8 | 97, 60.1 | 177, 102 |
| 2 bits | 33, 24.0 | 101, 65.1 | 203, 120 |
| Assignment by cosine | 33, 23.5 | 103, 65.6 | 198, 118 |
| 32 samples | 27, 17.8 | 83, 49.3 | 175, 96 |
| Four iterations | 30, 21.7 | 79, 51.3 | 169, 101 |
| 32 partitions per point | 31, 22.1 | 87, 55.5 | 169, 100 |
| The partitions as groups, and 1/64 of the lists as outliers | 34, 23.5 | 106, 65.7 | 191, 111 |
| The chosen design with 1/64 as outliers | 33, 21.5 | 102, 59.8 | 191, 105 |
| **Chosen:** 32 samples of 4 bits, the partitions as groups, and 1/8 as outliers | 29, 18.9 | 83, 49.0 | 170, 93 |
| With lists moved to their nearest partition after each iteration | 29, 18.8 | 84, 49.4 | 170, 93 |
| With that, twice the partitions, and 24 per point | 25, 15.7 | 80, 45.9 | 159, 86 |

So the chosen design scans 9% to 24% fewer codes than one level. At a recall of 0.97 it probes 11% more lists. The last row is better still, but doubles the first sample and the nodes' ranking.

A point is a large part of the centroid of a list of 32, so in many dimensions it is almost always nearest to its own list, and Lloyd's rule stops early. Hartigan's rule weights the squared distance by `n / (n - 1)` for the own list
and by `n / (n + 1)` for another. It costs nothing. It gained 3% to 10% by cosine, and 12% to 15% with the change to distances.

`measure_search --split` on 200,000 vectors gave the recall of one level, within 0.002, for ten combinations of distribution and distance, including a rare topic, in a half to a sixth of the training time.
With log-normal lengths, 22% of the lists became empty, and a search took 12% longer. No calibration raised the effort, in either method. **Real embeddings were not measured.**

## Options that were only calculated

| Option | Why not |
| --- | --- |
| Sending the k-means of each partition to another node | Sending a point takes about as long as clustering it |
| Global iterations on the nodes, under a draft codebook | The draft has a fifteenth of the size of the sample. So either about 13 nodes do all reads, or each iteration waits for a distribution to all |
| Running the batches as ordinary reads | A read that takes a second is hedged, and its node is then avoided by searches |

## Kernel

`sum_product_tiles` multiplies four 16-bit vectors with two 8-bit vectors at once, with the results of `sum_products`. Projecting and partitioning a vector fell from 52 to 36 µs.
Its first version was 35% to 45% slower, because `array::map` was not inlined, which left six bounds checks in the loop.

## Results

| Run | Before | After |
| --- | --- | --- |
| 120 machines, from the end of the upload until `green` | 229 s | **25 s** |
| Their training that started during the upload | 91 s for 3.5 million vectors | 21 s for 4.1 million: first sample 3, first level 3, records 2, lists and publication 13 |
| From its publication to the probe budget | 32 s | 22 s |
| 4 processes of 3 CPUs, a training for 1,050,000 768-d vectors | 89 s | 19 s |
| The scenario `retrain` of `tools/measure_rebuilds.py`, until `green` | Unfinished after 330 s, in earlier runs | 70 s; 33 s at a fixed 60 searches/s |
| One node of 640 MiB, 280,000 1536-d vectors | Half a sample, in an [earlier run](../bugs/memory/training-exhausted-memory.md) | The full sample and list count; recall@10 0.99 |

The runs on 120 machines are no controlled comparison: the second had AVX-512, more starved machines, and other changes. Its recall@10 was 0.986. **It also needed only one training,** since 8 million is less than
twice 4.1 million. A training for 8 million after the upload would give about 50 s, and up to 60 s if it had to wait for the encoding under an earlier codebook. Those two figures are calculated.

No request of `retrain` failed, and its recall@10 was 0.997. The search p99 during the retraining was **17 times** the steady one in the first run, at a load average of 130 with other clusters on the
same CPUs, and 0.8 times in the second, at 80. The first run was as slow while one node clustered as while all encoded, which points to the other jobs. It has not run on an idle machine.

## What stands in the way

| Obstacle | Measurement | Next to try |
| --- | --- | --- |
| The trainer clusters alone, even if its machine is starved | 13 of 21 s; 37 of its 51 CPU s are reassignments, mostly in the kernel | 8-bit points, or keeping each partition's records on a node of its own |
| Each replica encodes all its vectors | 150 to 170 µs per vector, or 8 s per machine. 38% are the estimates of 6,200 lists, of which 4,300 are outliers, and 8% the sorting of all groups | Estimate the outliers for 16 vectors at once by table lookups, or [encode once per shard](retraining-large-collections.md) |
| Records are read one by one, even if the sample is most of the collection. One level read dense ranges | Without the page cache, the node of 640 MiB took 42 s for 203,000 records, and 7 s for all else | Sample runs of adjacent rows when the sample is dense |
| A training that an upload has outgrown is still published and encoded | Up to 20 s, calculated | Cancel it once the upload has ended |

# The CPU cost of one request on small clusters

## Problem

The targets were 1.5 times the searches per CPU-second on one and three nodes, and 2.5 times with 64 shards on six. **Both are missed.**

All figures are from six CPUs of a shared Zen 5 virtual machine at a load average of 30 to 120, with 384-d synthetic points and builds
without link-time optimization. Consecutive runs differed by 30%. Servers were therefore compared as simultaneous clusters, which left 5% to
10% of noise, and index code as two processes on one CPU, which left about 2%.

## Roofline

Shares of an unfiltered search before these changes, by call stack:

| Stage | One node | Six nodes | What bounds it |
| --- | --- | --- | --- |
| Scanning, and the stop rule | 40% | 34% | A cache line per code. The kernel that reads them is 7% to 8% of a search. |
| Ranking lists | 14% | 10% | Four or five rounds, each with its own estimates, exact scores and sort |
| Vectors and payloads | 14% | 10% | 37 and 43 system calls, each with three cache misses in the kernel |
| gRPC, HTTP/2 and their socket | 20% | 11% | Library code with cold caches. Apart from the send, no function exceeds 0.5%. |
| Barriers, parts and their sockets | 1% | 16% | Eight sends per search on six nodes |
| Parking and waking | 2% | 7% | |

So 2.5 times on six nodes would leave no time for anything but the index. Writes are a small part of the mixed load there: applying them
took 1.7%, and the WAL 0.6%. The filters cause most of its higher cost.

## Changes

| Change | Its own gain |
| --- | --- |
| The Euclidean and Manhattan kernels for AVX-512 had been compiled to gathers and scatters. A flat loop gives the same sums. | They were 5% of a cosine search on one node, through its stop rule, and are now 0.4%. |
| Keys are selected by bisection and mask compression, and sorted by counting ranks. | With the row above, the index took 163 µs instead of 190, and 224 instead of 276 with a filter of 6%. The kernels were 9% and 4% of those. Encoding a vector took 15.7 µs instead of 17.2. |
| The lists of a selective filter's entries are collected without a branch, and the pool's hash table starts smaller. | 4%, 8% and 12% of the index time for filters of 1%, 0.4% and 0.1%, and 2% without a filter |
| The posting trees of 16 shards are descended together. | A part of 32 shards, alternating per query: 578 to 536 µs by category, 264 to 252 by brand, and 198 to 188 with three conditions |
| The id, the version and the payload sequence of each candidate are prefetched. | The storage code fell from 4.4% to 3.5% of one node's profile. That is below the noise of the rates. |
| Replicas share the paths of their field indexes. | Not measured alone. Comparing them was 1.4% of a filtered search on six nodes. |
| [Record reads](record-reads.md) | 1.3 times the rate with uncached vectors. Cached reads were not measured alone. |
| The size estimate of a REST body skips numbers in blocks, and a response buffer starts at its reserved size. | Not measured afterwards. The estimate was 8% of an upsert of 100 points. |

The index returned the same candidates for 1,000 queries in each of eight cases. No test guards against the gathers, because tests are
not timed: after a compiler upgrade, search the release binary's disassembly for `vgather`.

These are the ratios of searches per CPU-second to `27618b2`, in three windows with 200,000 points. They include the other changes of
the same day. On one node, 306 and 795 requests of the old and the new binary failed. The probable cause is that other processes took
their CPUs; a later run at a lower rate had no failure. The machine was too busy to compare latencies.

| Cluster | Unfiltered | Filtered, with writes |
| --- | --- | --- |
| One node | 1.16, 1.15, 1.25 | 1.09, 1.12, 1.15 |
| Three nodes | 1.11, 1.10, 1.12 | 1.23, 1.10, 1.02 |
| Six nodes, 64 shards | 1.05, 1.06, 1.05 | 1.05, 1.16, 1.09 |

**Those gains did not appear on an idle machine.** There, the release build of "Add strict mode, JWTs, distance matrices and sparse examples",
which has only the first two changes, alternated with `27618b2`. On one and three nodes their ranges overlapped. Six nodes with 500,000 points
were 10% slower: 443 to 501 unfiltered searches per CPU-second against 528 to 541, and 265 to 289 filtered ones against 311 to 338. The cause is
unknown. With all changes and 500,000 points, simultaneous clusters on the shared machine gave 283 to 333 against 296 to 342, and no
function's share rose by a percentage point.

## What did not work

- **Huge pages for the whole heap.** Only a tenth of a small node's heap had them, so TLB misses were the first suspect. Collapsing the
  heaps of a running cluster gave 0.90 to 1.02 times the rate, with 2.3 times the memory.
- **Prefetching each shard's path from its view to its segments**, and its field indexes and fingerprints: 1% or less of a part of 32
  shards. The wrong guess was a large fixed cost per shard. Shards already share one pool and one compiled filter; the cost is in their short runs.
- **Rarer collections of jemalloc's thread cache** (`tcache_gc_incr_bytes`): the allocator's share fell from 6.8% to 6.3%, and no rate rose.
- **Growing small blocks by a copy** ("Grow small blocks without jemalloc's realloc", removed in "Use jemalloc's realloc again"). It saved 1.1% of the
  profile for 50 lines of unsafe code, and the rates were 0.87 to 1.03 times those without it.

## Not built

- **Rescoring in two rounds**, which skips the candidates whose upper bound is below the tenth exact score. One node reads about 27 vectors
  and 10 payloads, so this is the way to 30 reads. It would change results where a bound fails, and add a disk round trip.
- **Reading the coordinator's own hits after the merge.** On six nodes, that would save about 10 of 43 reads for a second local round.
- **A gRPC server without axum and tower.** Their layers are about 2% of a search.
- **Fat link-time optimization and a profile**, which gave [7%](wakeups.md) and [about 30%](../not-shipped/search-cost.md) earlier. With a
  profile this flat, they are the largest remaining gains. They need a ten-minute link, and a training run in the release build.

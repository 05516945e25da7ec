# Two phases of a search

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

In release 0.1.0, each of a search's 40 nodes projected the query, converged on its own best hits, and read their
vectors and payloads. A search made about 300 reads for 10 results, and sent its 6 kB vector to every node. With
vectors outside the page cache, 100 nodes refused 10,000 searches/s.

The roofline is 10 vectors and 10 payloads. Exact scores need the full query at each hit or the hit's vector at the
query, so about 9 nodes must exchange 6 kB. `vector-scan-plans.md` describes the first phase.

## What connects the phases

| Option | Outcome |
| --- | --- |
| Nodes retain the scanned views under a token | Not built. It reads a shard at one instant, but holds memtables and deleted files, needs expiry, and ties the second phase to one node. |
| The second phase requires the scanned version of each point | Replaced before its first run. The wrong guess was that 0.1% of the searches would see a change. Popular products are both the most written and the most found, so it would be an estimated 10%, each with two more rounds. |
| The second phase accepts the scanned version or a later one (chosen) | Nodes keep no state, and hedges and retries are those of any read. |

A replica tests the filter again, and takes the score and the record from the same view. So a hit is consistent whatever
the version numbers are, also when one log entry changes a point several times. Versions decide only whether a view is
recent enough.

**Another replica needs no barrier.** The first phase passed one, so version `v` was the point's latest at some instant of
the search. A version is a log index. A replica that has applied `v` shows `v`, or a committed write that the first
phase did not see. That write was not acknowledged before the search began, so either state is linearizable. A replica
that has not applied `v` says so, and the coordinator repeats the read with a barrier. Two cases differ:

- A restored point has a version from another log. One that exceeds its view's log index is marked, and counts as
  applied by a replica that has the point. At first it counted as applied by every replica. But a node that lags in both
  the map and the old log still serves the empty replica that the restore replaced, and searches lost that shard's hits.
- After the recovery of a lost majority, `v` may be lost or its index reused. The replica then shows what the recovered
  log has. If `v` is still unapplied after the barrier, the point counts as deleted.

**A changed candidate** is lost if it was deleted, stopped matching, or scores below the pessimistic estimates of all
candidates. If fewer than 10 remain, the groups of the lost ones are searched in one phase, while the other groups are
merged and rescored again. One phase cannot be outdated, so the search ends under any write rate. The same fallback serves
a group without an index, and one whose codes cannot rank its rows.

At first, 10 candidates had to reach the 10th best pessimistic estimate, and the two steps ran in sequence. On 120 nodes
with a p50 above 100 ms, that repeated 0.013 to 0.021 scans per search, enough to determine the p99. The gain of
the present rule was not measured by itself.

## Speculation

With few nodes, the first request also carries the vector. A node reads the candidates for its mean number of hits plus
1.5 standard deviations. The coordinator ignores those that it does not select, so the result is the same.

The figures are three alternating runs of 6 s on the same data, with one binary and a switch. The machines ran nothing
else: 8 vCPUs with 200,000 synthetic 1536-d points, and 32 with 300,000 for the last row. Loads have the four filters and
15 writes per 80 searches. No request failed, and each filter's recall was at least 0.972. Cells have CPU ms per search,
including writes and idle costs, and then the median reads and kB per search.

| Nodes, shards, limit | Searches/s | One phase | Planned, with speculation | Two phases |
| --- | --- | --- | --- | --- |
| 6, 4, 10 | 1,400 | 3.39, 3.43, 3.37; 62; 24 | 3.07, 2.93, 3.08; 38; 24 | 3.22, 3.19, 2.80; 25; 24 |
| 6, 64, 10 | 900 | 3.47, 3.68, 3.87; 62; 25 | 2.89, 2.65, 3.36; 38; 26 | 3.40, 3.47, 3.81; 25; 26 |
| 6, 64, 100 | 250 | 8.01, 8.02, 8.35; 351; 45 | 7.09, 7.48, 7.49; 277; 47 | 7.86, 8.03, 8.53; 235; 47 |
| 12, 64, 10 | 600 | 8.41, 8.50, 8.41; 108; 39 | 7.38, 7.31, 7.22; 47; 43 | 7.61, 7.73, 7.95; 25; 42 |
| 36, 19, 10 | 1,000 | 16.9, 16.3, 16.0; 232; 111 | 9.94, 9.84, 9.37; 76; 109 | 9.90, 9.97, 9.32; 25; 78 |

In the last row, the median p50 and p99 were 7.8 and 20.5 ms, 3.5 and 8.1 ms, and 3.9 and 12.5 ms. Speculation needed a
second phase for 4%, 10% and 28% of the top-10 searches on 6, 12 and 36 nodes. It is used up to 4 nodes per search.
Beyond that it saves no CPU time, and triples the reads. A single group has nothing to merge, and keeps one phase.

Before the index was tuned, 45% of the searches of real embeddings needed a second round of scans, and planning cost
10% more than one phase on 6 nodes.

## Three nodes

Three nodes with three replicas have one group, so they use no second phase. These runs compare release builds of 0.1.0
and of the whole new read path, with 2 CPUs per node and 100,000 points. No request failed, and recall was at least 0.98.
The new build used 1% to 17% more CPU time in these pairs. In six earlier pairs it used between 11% less and 19% more.
The cause was not isolated.

| Shards, load | CPU µs, 0.1.0 | CPU µs, new | p99 in ms, 0.1.0 | p99 in ms, new |
| --- | --- | --- | --- | --- |
| 3, 2,000 filtered/s | 1,504, 1,470, 1,419, 1,160 | 1,520, 1,530, 1,504, 1,345 | 7.0, 5.3, 5.1, 3.4 | 6.2, 8.0, 5.3, 4.9 |
| 1, 2,500 unfiltered/s | 1,179, 1,310, 1,199 | 1,380, 1,319, 1,264 | 5.2, 10.0, 6.9 | 16.0, 9.9, 7.9 |

## Smaller changes

- **Records.** Reading only those above the 10th best pessimistic estimate took 11.0 payloads, and a third round for 2%
  to 3% of the searches. With the 12th it takes 12.0, and further rounds are under 1%.
- **Packed queries.** Four bits hold each exponent's offset from the largest. A 1536-d query takes at most 5,390 bytes
  instead of 6,144, without loss. By calculation, 20-bit fixed point would take 3,840 and change a cosine by about
  6e-8. It was not built, because scores must be exact.
- **Retraining.** The coordinator sends one plan per codebook in use, and merges their outputs together, so it
  rescores no more than usual. It remembers the second codebook while groups report rows under it. A group with at most 64
  rows that no plan covers returns their matches for rescoring. The cost of this path was not measured.

In one run on 120 nodes with 3 million points at 5,000 searches/s, a search read 13.4 vectors and 11.6 payloads on 11.5
nodes. Fewer than 2 in 10,000 repeated a scan because of a change.

## Tests

Four faults were put into the code, and each failed a test of `search_phases.rs`: no version check, no second filter
test, no replacement of groups, and no mark on restored versions. The random runs missed the first in 30 seeds, because
replicas rarely lagged. They now delay the application of log entries, and find it in 2 of 30.

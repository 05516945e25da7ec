# A probe budget for the whole collection

## Problem

Each part of a search probed until its own best 30 rows converged. In one of 80 shards those are as deep as the best 2,400 of the collection, so a
shard of 25 million points took 9 ms, and [a million lists](million-lists.md) were no faster than 60,000. Nothing bounded a hard query.

Times are thread CPU time on a machine with a load average of 50 to 120, where repeated cells differed by up to 50%. Recalls have 1,000 synthetic or 500 real
queries, and the same queries chose the constants.

## The recall of the collection

The slice benchmark now generates, for the other 79 shards, every point of a query's cluster and every point that matches the two selective filters. It adds the
best 30 of each query and filter to the slice. Neighbors in other clusters that match only the wider filters are omitted, so those recalls are upper bounds.
With a million lists for 2 billion points, and a first round only:

| Budget in lists | 100 | 200 | 400 | 800 | 1,600 |
| --- | --- | --- | --- | --- | --- |
| Global recall@10, no filter | 0.851 | 0.896 | 0.929 | 0.956 | 0.975 |
| 35% | 0.849 | 0.894 | 0.929 | 0.956 | 0.977 |
| 6% | 0.841 | 0.887 | 0.922 | 0.952 | |
| 1%, exact | 0.852 | 0.898 | 0.930 | 0.955 | |
| 0.1%, exact | 0.858 | 0.912 | 0.946 | 0.969 | |
| Recall@1 of a slice of 25 million, no filter | | 0.834 | 0.884 | 0.915 | |

So the slice does understate the recall, by 0.04 to 0.06. That explains half of the gap to the prototype, which reached 0.96 with 207 lists. The rest is
still open: its noise per coordinate was half as large, and its assignment was exact. One rule fits all filters: `budget * selectivity^-0.42` lists.
A higher limit lies deeper in the ranking like a filter, and uses the same power.

The 60,121 lists reach 0.950 with a budget of 100 and second rounds for 7% of the queries. That is about 250,000 codes per 50 million points, against
80,000 for 0.956 with a million lists. Two-level training therefore starts at 100 million vectors, where it first doubles the lists. **Sizes between
20 million and 2 billion were not measured,** nor were the two codebooks timed on the same stored shard. With a 0.1% filter the larger one probes eight times as many lists.

## Rules

[The difficulty of a query](query-difficulty.md) has since changed the lists of each query, the late rows and the calibration.

- **The budget counts lists, not codes.** It then follows the growth of a collection under one codebook, and each codebook of a retraining gets its share.
  Codes only correct it for correlated filters: a round ends at three times the expected matches, and continues to that count if its lists held less than 0.4 of them.
- **The coordinator decides on further rounds,** from one bit per candidate: whether it came from the second half of its part's codes. Each ranking of a page decides
  separately, so pages stay stable. Where no estimates reach the coordinator, each group decides alone.
- **Calibration** compares with 32 times the lists, through ordinary searches. Misspelled queries needed 170 lists where passages needed 45, so the budget starts at three
  times that of stored vectors (four with a filter), and clients can move it from one to six times. A new value waits for a write; the first of a codebook does not.
- Collections below a million vectors keep the converging search, whose recall needs no calibration.

## What was tried

| Option | Result |
| --- | --- |
| A second round to lower the mean | No gain. At 2 billion points, every threshold and factor cost 750 to 830 lists for 0.955, like one round of 800. It only protects unusual queries. |
| Two rounds, strictly 8 times or 250,000 codes | Among a million points, recall fell from 0.99 to 0.79 for an untrained topic of 2%, to 0.90 under a drift of 45%, and to 0.78 for unrelated queries. Six times the budget would not repair that. |
| A third kind of round, the converging search with a limit, chosen by each part's best rows | It repaired the drift, but not the topic on 20 nodes (below 0.9), nor unrelated queries (0.78). |
| Also by the query's distance to its nearest centroid (kept) | 0.98 to 0.99 for the topic and unrelated queries, on 1 and 20 nodes, at about their earlier cost. |
| A limit of twice the trained distortion for that distance | Among 5 million 128-d points, the topic and unrelated queries had 0.91 and 0.89 on one node, against 0.99 and 0.97 without a budget. The limit is now 1.55, which restored both. Real queries kept a gain of 2.1 to 2.3 times on 20 nodes. The other figures of this entry predate that change. |
| Only 3 late rows of the best 10 | It missed a fifth of the queries without structure: 0.89 in the simulator. Adding 6 of 30 gave 0.98. |
| The whole first round in one shard of 20 million | Twice the time of the converging search at the initial budget. Large groups now stop after a third if their rows have converged, which made the two equal. |
| The old cost model | It scanned 25,000 matches in 6 ms, where 2,800 lists took 0.2 ms. A planned list needs no ranking, and a scanned match needs a centroid. |
| Plans of at most 2,500 lists | A part that needed more took 3 to 4 ms to rank them again. The limit is now 8,192, or 56 kB. |

Recall is not monotonic in the budget: a smaller one sends more queries to the second round. Calibration therefore keeps its best count if none reaches the target.

## Results

[The vector index](../../docs/vector-index.md#probe-budget) has the figures for real embeddings. The gain is in wide clusters: 2 to 3 times on 20 nodes without a filter.
One stored shard of 25 million points among 2 billion, with writes and a budget of 800, took about 0.6, 1.05, 0.58, 0.66 and 2.4 ms for the five filters. That is one
step of these list counts, without later rounds. It took 9.4, 11.3, 18.7, 8.1 and 5.3 ms before, which includes the gain of the filter columns.

**Misses.**

- A node of two such shards takes four times the target of 300 µs. Its 80,000 codes alone take 420 µs at 5.3 ns per cache line, so the index must need fewer lists.
- From 2 to 20 million points in one shard, at a recall of 0.967, the time grew from 199 to 973 µs: 4.9 times, against a target of 2.5. Lists are 3.2 times as long, and 1.4 times
  as many are needed. Four times as many lists would scan about half the codes, but need a sample of a third of the points.
- A second round has the plan of the first, so each part ranks its lists again. A plan is not encoded compactly, and a 0.1% filter at 2 billion points exceeds the longest one.
- A sparse query still scans all codes, and a filter without matches near the query can probe most lists.

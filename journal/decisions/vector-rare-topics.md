# Recall for rare topics and unrelated queries

## Problem

Calibration averages over the collection's own vectors, so it cannot see queries that are rare among
them. `measure_search` found two such kinds below the target of 0.95, while the estimate was 0.98:

- Queries in a topic with its own subspace and 0.5% to 4% of the points (`--drifted-count`), although
  training had seen it: 0.84 to 0.93 at 1536 dimensions, and down to 0.91 at 384.
- Queries unrelated to the codebook, when 8 nodes each search some shards: 0.89 to 0.95.

Figures are single runs with 100 to 1,000 tuning queries. The machine was overloaded, so cost is
counted in scanned codes, with temporary instrumentation. Cells are recall@10 / codes.

## Rare topics

| Option | 2% of 200,000 x 384 | 2% of 50,000 x 1536 | 1,000,000 real |
| --- | --- | --- | --- |
| Before, with a first change of the tail threshold | 0.912 / 9,600 | 0.876 / 6,600 | 0.978 / 14,700 |
| More effort for queries far from their nearest centroid | 0.941 / 28,400 | 0.928 / 16,000 | 0.982 / 25,400 |
| Queries estimate all lists | 0.952 / 4,600 | 0.896 / 1,900 | 0.978 / 14,400 |
| Queries and encoding estimate all lists | 0.970 / 5,200 | 0.951 / 1,800 | |
| An outlier group of 1/16 of the lists, and a lower tail threshold | 0.965 / 4,800 | 0.969 / 1,800 | 0.980 / 14,000 |
| **The same with 1/8** | 0.970 / 4,500 | 0.973 / 1,800 | 0.982 / 14,300 |

The first suspect was the projection, but scanning all codes gave 0.975 or more. The second was early
stopping, but more effort gained little. The cause was the ranker, which estimates only the lists of
the best groups. A rare topic's lists are almost orthogonal to all groups and join arbitrary ones, so
both encoding and queries missed them.

Estimating all lists would take ten times the estimates per encoded vector at 1,000,000 points. Doing
so only when the best lists come from late groups, or beat the next group by little, either triggered
for a third of the real queries or lost much of the gain. Training can identify the lists instead: those
with the lowest cosine to their group form one group that is always estimated. At 1,000,000 points that
adds 1,500 estimates to the 1,100 of an encoding and the 3,200 of a probe plan.

With dot products of unit vectors, the first column was still 0.933, because the dot product ranks the
short centroids of diffuse lists last. Ranking by cosine when all lengths are alike gave 0.959.

With log-normal lengths, the winners of a rare topic are long, but not among the longest of all. The
table varies how much of the length lists a search scans, relative to its fraction of the other lists.

| Factor | 4% of 50,000 | 2% of 200,000 | 2% of 1,000,000 | µs of ordinary queries at 1,000,000, on 1 and 2 nodes |
| --- | --- | --- | --- | --- |
| 2 | 0.933 | 0.904 | 0.912 | 347, 553 |
| 8 | 0.947 | 0.951 | | |
| **16** | 0.947 | 0.956 | 0.983 | 541, 584 |

The first column remains a miss: those searches already scan all length lists, which hold 6% of the vectors.

## Unrelated queries on many nodes

A node with few shards tolerates a higher late fraction, because only its best rows survive the merge,
and those are normally found early. For an unrelated query they are not. The options limit the tolerance
to that of a search of all shards. "Unseen topic" is 2% of 200,000 x 768, added after the training.

| Limit applies | Unrelated, 8 nodes | Unseen topic, 8 nodes | Real, 2 nodes | Real, 8 nodes |
| --- | --- | --- | --- | --- |
| Never | 0.933 | 0.886 | 0.980 / 13,100 | 0.978 / 13,600 |
| Always | 0.995 | 0.980 | 0.981 / 15,400 | 0.984 / 21,300 |
| From 6 times the first round's probes | 0.974 | 0.943 | 0.980 / 14,300 | 0.979 / 15,400 |
| After a late fraction of 0.42 | 0.970 | 0.922 | 0.980 / 13,700 | 0.979 / 15,000 |
| **After a late fraction of 0.35** | 0.991 | 0.971 | 0.980 / 14,100 | 0.980 / 17,400 |

The code lowers the depth correction instead of the final tolerance, which is slightly stricter.

## Cost of all changes

On 1,000,000 real vectors with the reporting queries, recall rose from 0.976 to 0.978. In runs that were not
simultaneous, encoding went from 24 to 28 µs, and a search of 64 shards from 196-231 to 230-247 µs.

At 20,000,000 generated vectors, recall fell from 0.985 to 0.965, and the estimate from 0.978 to 0.969. A search
of one shard fell from 2,900 to 1,300 µs, at a lower load. The likely cause is that calibration had raised
the effort before and no longer does; that was not checked.

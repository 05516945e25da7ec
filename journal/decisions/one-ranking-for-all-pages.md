# Pages of an unchanged collection repeated points

An independent, model-run test of clients read the offsets 30 and 40 in 12 shards on four nodes. For 2 to 4 of 12,000
queries, both pages had the same point. The manual also excepted mixed page sizes and results beyond 1,000. In each case,
the ranking depended on the page that was requested.

| Cause | Fix |
| --- | --- |
| Only a page that ended after a group's reduced limit repeated the search with the full limit. That search could find a better hit, which shifted the positions. | The hits up to the truncation keep their positions, and the repetition supplies only the later ones. |
| A page derived the ends of the earlier pages from its own `limit`. | The positions of each search depth are fixed. A page that spans several depths takes hits from each, and is sorted. |
| The depths ended at 1,000. | They reach the largest `offset + limit`. |

A delegate replaces all hits after a repetition until cluster version 3, because an earlier release would not sort them.

## Cost

A first page of 100 must contain the first page of 10: the page at offset 100 cannot know which of them the client read.
So it also runs the shallower searches. To bound that, the depths now grow by a factor of about 3. Prefetches, grouped
queries and `mmr` have no pages of their candidates, and take one search.

A first page reads up to 2.5 times as many records as before, and more for a query by examples. So a large page reaches the
size limit of a request sooner.

These are CPU µs per query, with 200,000 clustered 96-d vectors in 6 shards on one node. Each range covers three alternating
runs of 1,000 queries, with optimized debug builds on an overloaded machine. The first row does the same work in both
columns, so its difference is noise.

| `offset`, `limit` | Before | After |
| --- | --- | --- |
| 0, 10 | 460 to 530 | 350 to 390 |
| 0, 24 | 590 to 640 | 880 to 990 |
| 0, 50 | 830 to 920 | 2,090 to 2,310 |
| 0, 100 | 980 to 1,380 | 1,700 to 2,270 |
| 0, 150 | 1,530 to 1,630 | 4,650 to 4,950 |
| 10, 10 | 750 to 980 | 810 to 1,010 |
| 90, 10 | 2,860 to 3,500 | 1,910 to 2,000 |

## Tests

- `repetition_keeps_the_positions_of_a_lower_limit` in `crates/query/src/shard_groups.rs`
- `pages_of_any_sizes_and_depth_partition_one_ranking` in `crates/query/src/paging.rs`
- `test_pages_of_any_sizes_partition_one_ranking` in `tests/python/test_pages.py`

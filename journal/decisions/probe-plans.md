# A plan per query, and no work per row or list

## Problem

Each part of a search projected the query, and ranked the lists a second time to find the list of a stored copy. The
coordinator's lists also changed the order of the probes, and so the result. Each part filled a table with an element per
list, copied the live rows after one deletion, and used a bitset of the shard for a filter with a handful of matches.
[code-budget.md](code-budget.md) describes the measurements.

## The plan

- **The query has 16 bits per coded dimension.** The 8-bit levels are predicted from those, and the plan lists the few that differ. So
  a search computes the same estimates as before. An 8-bit query would save 384 of about 1,250 bytes, but adds a term to each deviation; it was not built.
- **The ranking has fixed batches:** 12 lists, 28, and then doubling. The ranker's order depends on its batch sizes, so this makes any prefix a
  cache. A part that needs more lists ranks from the start.
- **The first batch is that of encoding,** so its first list is a stored copy's own. Only dot products rank twice, and their plan has that list.
- The plan of earlier releases has another order, and is ignored.

| Real passages, median µs of three runs | Without a plan | With one, excluding its creation |
| --- | --- | --- |
| No filter | 497 to 500 | 344 to 362 |
| Filter of 6% | 486 to 503 | 258 to 282 |

## Work per row or list

| Change | Its own gain |
| --- | --- |
| A filter that matches at most one row in 2,048 passes a sorted list | Among 5,000,000 points, 50 matches took 181 to 197 µs with a bitset and 29 to 30 without. 500 took 239 to 254, and 85 to 91. |
| Entries are tested against the shared set of live rows | One deletion among 5,000,000 points added 340 to 380 µs to the median, and now adds about 320. The test per entry dominates at this size. A prototype measured the copy at 0.8 ms for 62,000,000 points. |
| A thread reuses its table of probes, and clears only the probed lists | Not measured. It avoids filling 4 MB per search at a million lists. |

**Not built.** Filter columns in list order. A filter with more matches therefore still fills a bitset of the shard wherever
testing rows lazily costs more. Testing only the best rows for deletion would let deleted rows shift the median probe and the budget.

# The cost of a filter in one part of a search

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

A part of a wide search may cost 120 µs, messages included. Computing the matches of one of the benchmark's filters took
10 to 440 µs for its two shards.

Figures are from otherwise idle virtual machines with 8 Zen 5 vCPUs, whose speed varies by up to 1.6x within a minute. A
temporary program evaluated the four filters in turn, and read 2 MiB between them to empty the L2 cache. Each range covers
three alternating runs.

## Roofline

A shard of 156,000 rows has a bitset of 20 KB and a column of 1.25 MB per field. The postings of a brand are 6 KB, and
those of a category 39 KB. So a category can be free, a brand costs about 1 µs, and three conditions cost 1,560 random
reads of a column. In a server, a random read cost far more than in the program: 36 ns, with 128 of them prefetched.

## Result

µs to compute the matches of all shards:

| Shards and rows | Version | Price and stock | Category | Brand | Three conditions |
| --- | --- | --- | --- | --- | --- |
| 2 x 156,250 | Before | 390 to 440 | 26 to 31 | 9.7 to 10.8 | 32 to 39 |
| | `1f51f98` | 129 to 159 | 0.7 to 0.9 | 5.3 to 6.9 | 26 to 36 |
| 32 x 15,625 | Before | 851 to 1,037 | 150 to 176 | 60 to 73 | 139 to 174 |
| | `1f51f98` without the joint descent | 331 to 381 | 11 to 20 | 40 to 59 | 101 to 131 |
| | `1f51f98` | 286 to 351 | 12 to 17 | 24 to 32 | 82 to 101 |

A search rarely computes the matches of the price filter. It tests the rows with good codes instead.

| Change | Its own gain |
| --- | --- |
| A key that more than 1/32 of the rows have keeps a bitset, which a filter borrows. | The columns for the category and, through `in_stock`, the price. |
| Ascending matches stay a list, without a bitset of the shard. | The brand column, without the joint descent. |
| The posting trees of 16 shards are descended together, one dependent load at a time. | The last two rows. None with two shards. |
| Numbers also have a column rounded to 16 bits, which decides all rows except those near a bound. | Three conditions on two shards, on another machine: 33.7, 20.7 and 32.4 µs before; 30.0, 17.6 and 19.2 after. In single profiles of a server, column tests fell from 14.5% to 10.4% of such a search, and lazy price tests from 5.7% to 3.7%. |
| The replicas of a node share each field path, and a bitset stores its keyword's fingerprint. | In those profiles, the two lookups fell from 2.8% to 1.0% of a search by category. |

The bitsets take at most as much memory as the postings of their keys when they are created, and the rounded column takes
2.5 bytes per row. Each adds one copied leaf to a write of its field. That cost was not measured.

Which keys have a bitset depends on the order of the writes. Cost estimates therefore use only counts, so that replicas
still choose equal plans (`stable-pages.md`).

## Wrong guesses

- **That compiling and estimating were expensive.** Together they took 2 to 8 µs, and now take 1 to 6. So each shard group
  still compiles its own filter, and its plan cannot depend on the other groups of a node.
- **That a column of a quarter of the size would be several times faster.** At 1% of the rows, nearly every test still
  reads a cache line of its own.

## Not built

- **Bitsets of all rows below some prices.** By a count of cache lines they would halve the cost of three conditions, but
  each price update would copy about three more leaves.
- **Columns in the order of the vector lists.** Three conditions still cost 9 to 15 µs per shard, in proportion to its
  size, which would be 2 ms at 25 million rows. That size needs sequential tests of the probed lists, and so a new stored
  format. The 16-bit values suit it, since they need no statistics and no rebuild.

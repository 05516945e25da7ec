# Partitioned postings

## Problem

A merge copied whole segments, so a segment had at most 2 million rows. A shard of 25 million had 12 to 15 of them, and with a million lists,
a list had four entries in each. Each run costs several cache misses, whatever its length.

## Design

A shard with more than 2 million rows moves them into a *base*. Its entries are partitioned into up to 32 ranges of lists. The refinement and the
two lists of each row are partitioned into ranges of 524,288 rows. A row finds its entries by a binary search in two runs.

Each range is a stack of levels. One step copies segments into a new level, and each later step merges the levels of one range and publishes a view.
Ranges of lists are merged first, so a row is not reused while it has an entry. No stored format changes: checkpoints save postings by row.

The size ratio between the base, the delta and the buffer follows the node's write rate: 256 up to 128 vectors per second, and 4 from 8,192.
So a serving shard has one base, one delta and the buffer, while a bulk upload or a catch-up keeps the former ratio. It at most doubles per buffer,
so one pause of an upload starts no merge of the whole base.

## Options

| Option | Outcome |
| --- | --- |
| Larger segments | Not built. Two per shard would already take 17% more memory during a merge. |
| Segments of the rows whose primary list is in one range | Not built. Secondary entries would still be in several segments, and each list would need a lookup in all. |
| One flat base, switched over list by list | Not built. The inputs of a merge could be freed only at its end, which doubles the memory after a restart. |
| A size ratio from the shard's own write rate | Not built. An upload into 64 shards would look like 64 slow writers. |

## Result

One shard of 25 million points with a million lists, after the writes of 30 minutes. The machine was overloaded, and each figure is one or two runs.

| Figure | Before | After |
| --- | --- | --- |
| Segments | 16 | 3 or 4 |
| CPU µs per list, without a filter | 4.0 | 0.8 |
| CPU seconds of the merges after opening, with the columns | 15 | 14 |
| Bytes per point after those merges, and at their peak | 436, 473 | 427, 461 |
| CPU seconds to store 5 million encoded points as fast as possible | 86 and 100 | 88 and 108 |
| Bytes per point after that, and at the peak | 465, 627 | 459, 553 |

The peaks of the last row include memtables of up to 1 GiB, or 215 bytes per point. Before merges paused for old views, that row was 512 and 818.
Encoding a vector takes 75 µs, so the 2% to 8% more for storing it are under 2% of an upload. A replica that catches up pays them in the background.

## Wrong guesses

- **That one range bounds the memory of a merge.** A checkpoint held its view for minutes, and with it every replaced range: 777 bytes per point instead
  of 484. Merges of the base now pause while older views retain a tenth of the rows.
- **That encoding the columns at every merge would be cheap.** It took 5% of the CPU time of an upload that included encoding the vectors. Merges of
  the base now copy the codes.
- **That only the postings mattered for memory.** A leaf of 1,024 bytes and its 16 bytes of reference counts took 1,280 from the allocator. Leaves of
  126 and 254 values took 459 bytes per point to 435. Columns take about 9.

## Not built

Smaller manifests and opening in parallel [came later](large-replicas.md).

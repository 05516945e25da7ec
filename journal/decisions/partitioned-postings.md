# Partitioned postings

## Problem

A merge copied whole segments, so a segment had at most 2 million rows. A shard of 25 million had 12 to 15 of them, and with a million lists,
a list had four entries in each. Each run costs several cache misses, whatever its length.

## Design

A shard with more than 2 million rows moves them into a *base*. Its entries are partitioned into up to 32 ranges of lists. The refinement and the
two lists of each row are partitioned into ranges of 524,288 rows. A row finds its entries by a binary search in two runs.

Each range is a stack of levels. One step copies segments into a new level, and each later step merges the levels of one range and publishes a view.
Ranges of lists are merged first, so a row is not reused while it has an entry. No stored format changes: checkpoints save postings by row.

The size ratio between the base, the delta and the buffer follows the node's write rate: 64 up to 512 vectors per second, and 4 from 8,192.
So a serving shard has one base, one or two small segments and the buffer, and a bulk upload or a catch-up merges no more often than before.

## Options

| Option | Outcome |
| --- | --- |
| Larger segments | Not built. Two per shard would already take 17% more memory during a merge. |
| Segments of the rows whose primary list is in one range | Not built. Secondary entries would still be in several segments, and each list would need a lookup in all. |
| One flat base, switched over list by list | Not built. The inputs of a merge could be freed only at its end, which doubles the memory after a restart. |
| A size ratio from the shard's own write rate | Not built. An upload into 64 shards would look like 64 slow writers. |

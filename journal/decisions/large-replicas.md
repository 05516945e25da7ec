# Compaction, opening and checkpoints of large replicas

## Problem

A prototype of a node with 50 million points found four costs in the storage engine: all vector extents of an upload become
due for compaction together, opening takes 14 to 18 CPU seconds per field, each posting file scans its whole segment, and the
manifest grows to 3.9 MB per table. All times below are from a saturated machine.

## Compaction

Under uniform updates, the extents of an upload reach a quarter of dead records at the same time. Larger extents vary less, so the
burst gets shorter as the replica grows.

| Option | Result |
|---|---|
| Keep the layout, and delay the rewrite | Not built. Replicas agree across releases. But the delayed file contains records that died meanwhile, which costs about 12% more disk, and the manifest holds up to 12 MB of planned extents (both calculated). |
| A limit per extent, from 1/6 to 1/3 | Not built. An upgraded replica would collect half of its extents early, at another log index than its peers. |
| A limit per extent, from 1/4 to 1/3, in logs of at least 4 GiB | Chosen. |

`extents_of_a_large_log_are_compacted_at_different_times` replaces 1% of the points per round, in 40 extents of 4,000 vectors.
The counts include compactions of the tail.

| Figure | One limit | A limit per extent |
|---|---|---|
| Most compactions in one round | 18 | 7 |
| Most in four rounds | 41 | 18 |
| Peak size, relative to the upload | 1.266 | 1.275 |

The limit is a hash of the extent's first sequence, so the replicas of one release still converge on the same files. In a
rolling upgrade from 0.3.0, an extent of such a log that reaches a quarter while the releases differ gets different files, with the same live records.
Backups and transfers share no such file, and a repair copies single records. Smaller logs are unchanged.

## Opening

The guess was that the tree of postings dominates. It took 13% of the profile. Unsharing the path to a leaf, once per row and array,
took 14%, and the rest was spread thinly. Now:

- `FieldIndexBuilder` merges sorted pairs into a new tree whenever they reach a quarter of its size. One sort of all pairs would
  need 16 bytes per posting, which is too much for text.
- `SharedArray::update_values` accesses each leaf once for consecutive rows.
- The sets of record sequences are built from sorted input.

`measure_costs POINT_COUNT 8` opens a replica with four fields. Release builds, on four cores:

| Points | CPU seconds before | After | Seconds before | After |
|---|---|---|---|---|
| 2 million, three alternating runs | 5.6, 6.6, 5.2 | 3.3, 4.1, 3.6 | 3.2, 3.4, 5.9 | 1.9, 2.7, 6.0 |
| 4 million, one run under `perf` | 14.8 | 7.8 | 13.9 | 6.3 |

The three changes were measured only together. 25 million points then took 45 CPU seconds and 27 s.

## Posting files

A segment has no index from a row to its second entry, so an extraction must still test every entry. It now tests a `RowSet`
instead of a compressed bitmap, and flags only the primary entries of selected rows. CPU milliseconds for a segment of 2 million
rows, which is the maximum, in four alternating runs of a development build:

| Selected rows | Before | After |
|---|---|---|
| 262,144 consecutive | 94 to 136 | 75 to 78 |
| A random eighth | 198 to 208 | 120 to 188 |
| A random hundredth | 212 to 324 | 32 to 56 |

A single segment per shard would need each row's two lists in the format.

## Opening in parallel

Posting files now load four at a time. The id order and each log's layout are jobs of their own, which start while the fields still load. Ids are sorted as
12-byte entries, and record sizes are summed in one pass per file. The changes were measured only together, on the shard of 25 million points with four shared CPUs, in three alternating runs.

| | Seconds | CPU seconds | Bytes per point at the peak |
|---|---|---|---|
| Before | 30.8, 27.0, 33.4 | 38.9, 35.8, 44.2 | 496, 477, 475 |
| After | 23.0, 24.4, 27.7 | 56.8, 51.1, 55.3 | 448, 455, 451 |

**The CPU time rose.** In one pair of profiles, the time outside the kernel's zeroing of pages was equal, so the likely cause is that concurrent reads use more new pages. Five other runs took 19 to 22 s.

**The goal of 15 s is not shown.** Four CPUs bound it at a quarter of the CPU time, and more were not available. In a profile, 21 of 49 CPU seconds were the first access
to 11 GB of pages of that virtual machine, and each field took 4 s, which no further CPU shortens. The earlier figures omitted the codebook, which one thread
loads and verifies first, in 1.3 to 5.5 s.

## Manifests

Each file of each table listed its obsolete rows at 2 bytes each: 16.7 MB after 4.5 writes per point to 2.5 million points with four fields. 25 million points with seven
fields would have passed the 256 MiB that a backup accepts.

| Option | Result |
|---|---|
| One bit per row of a file | Not built. Five times smaller, but it still grows with the fields. |
| A separate file of obsolete rows | Not built. Each checkpoint would write as many bytes, and a deletion would need more than its manifest. |
| Rewrite files when the manifest is large | Not built. It needs no format, but with nine tables it would write them 3.5 times as often (calculated). |
| The log index at which a file was written | Not built. A restore resets the log index, and fields could load only after the points. |
| **A row is obsolete if it is removed, or valid in a later file of its table** | 0.8 to 1.0 MB, which is the table of postings. The removed rows take at most one bit per row, once. |

The form is only an encoding: a row that the rule does not imply is still listed, so the order of an older manifest's files affects only its size. It is used from cluster
version 4, and from 262,144 obsolete rows, so small snapshots keep the released format. Vector indexes list all their rows. The loader skips an unreadable or oversized file
of postings, and the rule would then revive the older codes of its rows.

A point file also lacks the columns of later vector names. After a restore into a new collection, its manifest did not show that, and a cluster of version 3 accepted a shard that
release 0.3.0 cannot open. Such a cluster now reads the column count of each point file first.

## Memory after a week

The shard of 2.5 million points had 437 bytes per point before 4.5 writes per point, and 511 after them. The manifest was in memory twice. The bitmaps of valid and obsolete rows
took about 3.3 bytes per point in each of five tables (calculated), and equal ones are now shared.

| Bytes per point | Before the week | After it |
|---|---|---|
| With the smaller manifest, 10 s after the writes | | 500 |
| With shared bitmaps too, and without the allocator's free pages | 429 | 489 |
| The same after an idle time, which merges the postings as the real write rate does | 428 | 488 |
| After a restart | 428 | 449 |

**The goal of 450 is missed.** The 39 bytes that a restart frees were not attributed. Memtables can take that much at this size, but only a tenth of it at 25 million. A week at that size takes two hours, and was not run.

## The compaction of a real shard

With the limit per extent, nothing more was built. At 1,500 upserts/s among 2 billion points, a quarter of an upload's vectors are dead after 4.4 days, and a third after 6.3.
The 1,150 extents of a shard thus become due over 44 hours: one every 140 s, or 1 MB/s of reads and 0.7 MB/s of writes (calculated).

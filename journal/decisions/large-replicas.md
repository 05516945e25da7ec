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

The three changes were measured only together. 25 million points extrapolate to 45 CPU seconds and at least 24 s, so **the goal of a 15 s
restart is not met**. Each table is loaded by one thread, the final assembly is serial, and all ids are still sorted. The
next step is to decode the files of one table in parallel, or to store the arrays in their in-memory form.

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

## Manifests

Unchanged. A table lists the obsolete rows of each file, which approaches one bit per row: about 19 MB for 25 million
points and six tables, once per checkpoint. The tables of points and fields have nearly the same obsolete rows, but sharing them needs a new
format, and the storage engine does not know the cluster version. Longer checkpoint intervals would lengthen the replay at a restart.

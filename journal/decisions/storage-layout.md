# Storage layout: one row space per replica

## Problem

Most writes change a price or a stock flag, every write publishes an immutable view, and every
search evaluates a filter on every shard. A payload update must not touch the vector's codes, and a
filter must not slow down as updates accumulate.

## Options

The first two were rejected by reasoning and not built.

1. **Self-contained segments.** An update deletes the row and adds one to the memtable. The codes
   move with the row, so price updates drive posting merges and raise the segment count.
2. **Payload overlays on segments.** The codes stay, but a filter runs once per overlay, and each
   match is translated between two row spaces.
3. **One copy-on-write row space (chosen).** Ids, versions and field indexes are persistent
   structures that are updated in place, so a filter runs once per shard. Only postings have
   segments. They all use the replica's rows, so a merge renumbers nothing and ignores concurrent
   deletions. An upsert takes a new row, and a row is reused only when no postings contain it.

Memory is primary, and files are derived from it. A checkpoint writes the changed rows of each
table from an immutable view and absorbs small files. Posting merges perform no I/O. This resolves a
conflict: an idle shard should have one segment, but postings are 14% of a 384-d replica (290 of
2,118 MB), so rewriting them would exceed the 10% allowed for an incremental backup.

The price is paid at open. Field indexes and the id order are stored as per-row values and are
sorted into their trees again, and a posting file with obsolete rows is copied without them. No
vector is read or encoded, and no JSON is parsed.

## Measured costs

`cargo run --release -p liveshard-storage --example measure_costs -- POINT_COUNT DIMENSION`: one
replica, four field indexes, payloads of about 180 bytes, glibc's allocator. Each column is one run
on a shared 32-core machine at a load average of 40 to 55. Writes include publication.

| | 1,000,000 x 384-d | 300,000 x 1536-d |
| --- | --- | --- |
| Insert 100 points, median / p99 | 1.9 / 9.2 ms | 1.4 / 6.0 ms |
| Update one payload | 40 / 96 µs | 25 / 95 µs |
| Replace one point | 98 / 246 µs | 65 / 267 µs |
| Load, flush and checkpoint everything | 27.3 s, 2,118 MB, 140 files | 8.8 s, 2,057 MB, 93 files |
| Segments just after the writes | 3 | 1 to 2 |
| Merge all postings | 1.0 s (0.59 s in a second run) | 0.18 s |
| Open | 2.1 s (3.6 s in a second run) | 0.58 s |
| Read and verify one cached vector | 3.2 µs | 2.6 µs |

The second run used a counting allocator. After open, a point takes 290 bytes of postings, 54 of
field indexes and 77 of everything else. Just after the writes, the total was 502 bytes instead of
421; that includes dead postings and any merge in progress.

A write costs tens of microseconds, more than the few that were expected. The writer's profile is flat:
about a third is the allocator, a fifth is the appendable postings, and much of the rest is copying
tree paths. [write-cost.md](write-cost.md) and [memory.md](memory.md) describe the later changes.

## Planted bugs

Nine bugs were planted to check the tests, and five were caught at once. Three more are caught now:
a missing directory sync before the manifest needed 24 seeds per crash step instead of 4, and a
write during the last batch of a field build and a reverted codebook change each needed a test. The
ninth, removing a file without rechecking its references, is not caught. It needs a thread to be
preempted inside `drop`, which the simulator cannot do.

# Memory per point

## Problem

One node with 1,000,000 points of 1536 dimensions in 64 shards used 1,145 resident bytes per point after
loading and 894 after a restart. Its data structures add up to about 570, and the target is 600. So the
allocator, mimalloc, kept up to half of the memory after the load buffers and decoded files were freed.

## Options

Each row is one run at a load average above 50, at least 15 s after the last write or the restart.

| Variant | After loading | After a restart |
| --- | --- | --- |
| mimalloc, from an earlier measurement | 1,145 | 894 |
| jemalloc with its background thread, and 8 bytes less per id | 687 | 618 |
| The same with huge pages for the whole heap | 836, and 866 another 15 s later | 616 |
| The same with blocks for buffered records, an arena for large allocations, and projected codes (chosen) | 538 | 484 |

The index's projection accounts for about 130 bytes of the last step.

jemalloc alone would have slowed searches, because mimalloc requests huge pages and jemalloc does not. Nodes
with copies of one data directory received the same requests in turns:

| CPU µs, 200,000 points of 384 dimensions | Search | Payload update | Upsert | 100 upserts | MiB afterwards |
| --- | --- | --- | --- | --- | --- |
| mimalloc | 668 | 247 | 578 | 12,752 | 399 |
| jemalloc | 743 | 252 | 576 | 12,981 | 240 |
| jemalloc with huge pages | 674 | 241 | 562 | 12,409 | 222 |

A second round of searches, 6 s after the bulk upserts, gave 813, 846 and 919 µs. It included unequal amounts of
background work, and was not repeated.

With huge pages, memory grew while the node was idle. The likely cause is that each buffered vector was an
allocation of its own, between long-lived tree nodes, and that the kernel filled the gaps of a flush again when
it collapsed their pages. Buffered records now share blocks of 128 KiB, and allocations of that size or more use
their own arena. The two changes were not measured separately. With the blocks, 375,000 points took:

| Allocator setting | Bytes per point after loading |
| --- | --- |
| No huge pages | 549 |
| Huge pages and the separate arena (chosen) | 570 |
| jemalloc's experimental huge page allocator | 580 |

## Costs and limits

- Without the projection, the target is missed: one run with `--full-rank` took 690 bytes after loading and 645
  after a restart. `docs/vector-index.md` has the current figures.
- The build needs `make`, and compiles jemalloc.
- jemalloc's arenas have locks, which a preempted low-priority thread can hold. The effect on tail latency was
  not measured alone.
- Growth through collapsed pages was observed for 30 s only.

## Not tried

- Leaves of 126 and 254 elements. With its reference counts, a leaf of 1 or 2 KiB falls into a size class that
  is a quarter larger, which costs 16 bytes per point. Every lookup would need a division by a constant.
- Narrow columns for fields with few distinct values, which would save up to 21 bytes for the benchmark's fields.

## Huge pages on a small node

`points_fill_memory.py` ended a node of 384 MiB in one of ten runs, 8,000 points before its limit. The kernel's report showed 399 MB of anonymous pages, but only
278 MB were mapped, and the node measures only those. The likely rest is the freed parts of huge pages, which stay charged until the kernel splits them.
Below 1 GiB, a node now uses no huge pages. Counting those parts instead could refuse inserts for memory that the kernel would free under pressure. Larger nodes have the same
blind spot, with more room for it.

## Whether huge pages stall

With the kernel's default `defrag=madvise`, `thp:always` lets a page fault compact memory. A C program timed 15,360 first writes to a region of 2 MiB with each setting, over
8 minutes on a saturated virtual machine. The figures are microseconds of the thread's CPU time.

| Pages | First write: median | p99 | Maximum | All 2 MiB: median | p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB | 7 | 30 | 1,207 | 1,418 | 2,230 | 22,233 |
| 2 MiB | 98 | 5,357 | 6,677 | 103 | 5,364 | 6,690 |

So one fault in a hundred took over 5 ms, which small pages spread over 512 faults. None of these compacted memory, because `compact_stall` did not rise. The presumed cause is memory that the
hypervisor had not backed yet. Earlier that day, the same machine had 13,535 such stalls beside 887,000 huge faults, of unknown durations. The stalls of a fragmented machine,
and their effect on a node's latency, are thus still not measured. The setting is unchanged. `defrag=defer` avoids compaction in a fault.

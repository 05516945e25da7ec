# Bursts around a transfer

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

Zeroing huge pages and opening replicas gave the worst seconds of a restore, although they run at nice 10 or 19. A
transfer of 21 GB was followed by a stall of 98 ms.

## Low-priority threads

A C program served Poisson arrivals of 250 µs at 50% load on one CPU of an idle virtual machine with Linux 7.3, beside one
busy thread. The variants alternated, three times each.

| The busy thread | p99, ms |
| --- | --- |
| Nice 10, slices of 4 ms (before) | 4.3, 4.7, 4.8 |
| The same, zeroing huge pages | 5.3, 5.4, 9.0 |
| Nice 10, slices of 0.4 ms | 4.2, 4.2, 4.7 |
| Nice 19 | 1.4, 1.6, 2.0 |
| `SCHED_IDLE` | 1.1, 1.4, 1.6 |
| The same, zeroing huge pages | 1.5, 1.5, 3.1 |
| **Nice 10, yielding every 0.3 ms** | 1.1, 1.1, 1.1 |

Wrong guess: that the huge pages were the problem. One takes about 0.3 ms. The delay comes from a thread that keeps its CPU
until the next tick, whatever it does. So the allocation of postings is unchanged, and each low-priority thread has a timer
whose signal handler yields every 0.4 ms (`host/preemption.rs`). That covers opening, merging and training without a yield in
each loop, and keeps their tenth of a saturated CPU, which nice 19 and `SCHED_IDLE` would not. Its gain in the server, and
its cost to background jobs, were not measured separately.

## The stall after a large transfer

One shard of 3 million 256-d points (4.1 GB) was moved in 33 s between nodes with 2 CPUs, at `875074b`. The slowest search
afterwards took 71 ms. In a profile of the target, two things start together when the replica has opened:

- One CPU merges the loaded posting files into segments, for about 0.7 s.
- A foreground thread replays the log of the whole transfer. It copies array leaves into new memory, and spent 56 ms of 200
  zeroing huge pages, in batches that never yielded.

The first grows with the size and the second with the duration, as the stall did. Merges now yield on the timer, and a batch
of entries yields every millisecond (`ae5895a`). **This is the likely cause, not a confirmed one:** neither this run nor the
21 GB one was repeated after the change.

## The page cache

Staged files always stayed cached, which evicted the pages of the target's other replicas under a memory limit. They now
stay only within the memory that the running replicas cannot use, smallest files first (`a3f456d`). The rest of a new replica
warms up as routing raises its share. Copying the source's set of cached pages was not built. This change has no separate
measurement either.

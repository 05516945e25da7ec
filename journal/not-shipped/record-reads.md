# Waiting for vectors and payloads that are not cached

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

At 80,000 searches/s and 25 reads per search, each of 120 nodes reads about 17,000 records per second, and at the real
size nearly all vectors miss the page cache. Each miss was tried with `RWF_NOWAIT`, and then repeated on an I/O thread.
That wakes the thread twice and the executor once.

All figures are from an otherwise idle virtual machine with 8 Zen 5 vCPUs, ext4 and a device latency of 0.1 ms.

## Options

A temporary C program read random 6 KiB records of a 3 GB file, four at a time and 16,000 per second. Each cell has three
alternating runs, less the 7 to 8 µs that the program's own timer cost. Every method made one I/O per uncached record.

| Method | CPU µs per read |
| --- | --- |
| The record is cached | 4.5 to 6.6 |
| One thread per miss | 67 to 69 |
| A thread waits for the last of four misses, and the others are retried (chosen for few misses) | 29 to 33 |
| All are retried after 1 ms (chosen for many misses) | 16 to 22 |
| io_uring through the page cache | 26 to 27 |
| io_uring with `O_DIRECT` | 13 to 22 |

A failed `RWF_NOWAIT` read has already submitted the I/O, which takes 17 µs and is the roofline of buffered reads there.
Everything above it is wakeups.

Wrong guess: that io_uring was needed. A retry after a timer is as cheap, needs no second implementation for containers
that forbid io_uring, and keeps the page cache. It adds 1 to 2 ms of latency, so the first 2,000 misses per second still
wait on threads. Those also give the bulk I/O pacer its samples of foreground latency.

## Result

One node with 150,000 synthetic 1536-d points in two shards served 600 searches/s, while its files were evicted from the
page cache every 100 ms. Three alternating runs had no error, recall 0.98 to 0.99, and 21.5 I/Os of 6.4 KiB per search.

| | Searches per CPU-second, cached | Evicted | CPU µs per miss |
| --- | --- | --- | --- |
| `875074b` | 1,046, 938, 934 | 377, 371, 403 | 79, 76, 66 |
| `0eac621`, built without link-time optimization | 911, 838, 875 | 613, 493, 527 | 25, 39, 35 |

There a batch has about ten records, so most of that gain is the single wait per batch. The gain of the timer was
measured only by the C program. At 35 µs, 17,000 misses per second take 0.6 of a core.

## Limits

- A result needs two I/Os, because its vector and its payload are in different files. With neither cached,
  16,000 IOPS on 120 nodes allow 77,000 searches/s at 25 reads each.
- The kernel can block the submission while the device's queue is full. The longest one in the C program took 4.5 ms,
  for a reason that was not determined.
- A cached read costs about 5 µs, mostly in cache misses of the kernel's lookup. A memory mapping would avoid them, but
  a page fault would block the executor. It was not built.

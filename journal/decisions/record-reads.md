# Waiting for records that are not cached

## Problem

At the real size, nearly every vector that a search rescores misses the page cache. Each miss was tried with `RWF_NOWAIT` and then
repeated on an I/O thread, which costs three wakeups. The target is 80% of the cached rate at 16,000 IOPS per node.

## Decision

This rebuilds one half of a [withdrawn design](../not-shipped/record-reads.md). The failed attempt has already submitted the I/O. So
`read_file_ranges` attempts all ranges of a batch, lets one thread wait for the last miss, and attempts the others again. After three
such waits, all remaining ranges get a thread, which bounds the delay on a device that reorders requests or a kernel that submits nothing.

The same change makes a cached read cheaper: it boxes no future, zeroes no buffer, allocates no reference count and updates no access time.

## Results

One node had 200,000 384-d points on a throttled disk with 16,000 IOPS. It served 400 unfiltered searches per second, drawn uniformly from
6,000 queries. With `--page-cache-mib 100`, a search read 10 pages from the disk. The three nodes ran at the same time on six CPUs of a
machine with a load average of 100. No request failed, and recall was 0.99.

| | Searches per CPU-second, three windows | Of the cached rate | p50, ms |
| --- | --- | --- | --- |
| Cached | 1,653, 1,358, 1,589 | | 3.7 to 4.4 |
| One thread per miss | 772, 779, 851 | 47% to 57% | 6.3 to 6.4 |
| One thread per batch | 1,064, 987, 1,075 | 64% to 73% | 4.2 to 5.1 |

**That misses the target.** A page still costs about 30 µs instead of 55 to 65. Submitting a buffered read took 17 µs in the earlier
measurement, which bounds this node at about 79%. The binaries of the last two rows also differ in prefetches that affect no single shard.

## Costs and what was not built

- The bulk scheduler sees one foreground read per batch instead of one per miss, so it finds the disk saturated later. Its effect on a
  rebuild was not measured.
- The simulator's files start no read in advance, so they wait for all ranges in parallel, as before. A host test covers the other path.
- **Retrying after a timer** would save the remaining wakeups for 1 to 2 ms of latency. The I/O threads now take 3.4% of the profile.
- **Mapping the files** would save most of the 8% that cached reads spend in the kernel's page lookups. A page fault would block an executor
  thread, and a read error would be a signal.

# Huge pages for the program text

## Problem

The program text is 50 MB. A thread that wakes for one message runs through the transport, TLS and tokio, and its profile is flat: the cost is in cache and TLB
misses, and a virtual machine's page walks are two-dimensional. An [earlier attempt](wakeups.md#what-did-not-work) copied the text to anonymous huge pages, and lost because
processes no longer shared it.

## Options

Builds without link-time optimization, on four CPUs of a busy machine. "Side by side" means two clusters at once, of which the first was 2.6% cheaper with equal binaries.

| Option | CPU time per search |
| --- | --- |
| Align the segments to 2 MiB, and collapse the text in the page cache (chosen) | 24 processes, alternating: 14.2 and 13.3 ms against 17.5 and 14.6. Six nodes, side by side: 4% to 5% less, so about 2%. |
| Collapse the heap too | Six nodes, side by side: 2% to 3% less, so nothing, for twice the memory. |
| jemalloc's `metadata_thp`, `cache_oblivious:false` and rarer cache collections | 3% less in one window, and 11% more in an overloaded one. |

Wrong guess: that the heap has huge pages because of `thp:always`. After a load, 4 of a node's 110 MB did. jemalloc returns freed ranges, which splits them.

`MADV_COLLAPSE` needs Linux 6.1, and a kernel and file system that allow huge pages in the page cache of an executable. Elsewhere it fails, and nothing changes. Its first call fails
on a freshly written file. The whole text becomes resident, once per machine, and counts toward the resident size of each process.

# Publishing shard maps and tables: RCU, epochs or reference counts

## Problem

Every request reads the shard map and the node's shard table. A restore uses one replica for 25
minutes, and a configuration change must not wait for it. The question is how a new version is
published, and when the old version and its replicas may be freed.

## What the sources say

| Source | Mechanism | Assumption |
| --- | --- | --- |
| Linux, `Documentation/RCU/rcu.rst` | Unlink, wait for a grace period, free. A grace period ends when every CPU has passed a context switch, user mode or the idle loop. | Readers do not block. SRCU lets them, but its grace period still waits for every earlier reader. |
| `crossbeam-epoch` 0.9, crate documentation | Garbage carries the epoch of its removal. | A pinned thread suspends the collection of everything removed after it pinned, not only of what it reads. |
| RocksDB, the `SuperVersion` declaration | One reference count covers the memtables and the file set. | None on the reader's duration. |
| `arc-swap` 1, `docs/limitations` | `load` borrows through a per-thread slot. | A thread has 8 fast slots, and guards are not meant to cross an `.await`. |

The first half of RCU, copy and publish with one pointer store, fits. The second half does not:
liveshard's readers cross `.await` points, change threads, and sometimes last minutes.

## Measurements

The prototype's benchmark was run again on a 32-core AMD EPYC at a load average of 23. These are
single runs; the prototype's figure is in parentheses.

| Mechanism | ns per read, 16 threads | With one 2 s reader and a writer |
| --- | --- | --- |
| tokio `RwLock` | 3,818 (3,137) | Slowest read 1.90 s |
| parking_lot `RwLock` | 1,064 (827) | Slowest read 1.90 s |
| crossbeam-epoch | 55 (16 to 50) | 180 of 180 retired versions not reclaimed |
| seize | 12 (10) | 180 of 180 not reclaimed |
| `ArcSwap::load` | 20 (16) | Not measured: a guard must not be held that long |
| `ArcSwap::load_full` | 880 (746) | Slowest read 7 µs, publication 12 µs, 1 of 180 not reclaimed |
| `arc_swap::Cache` | 1.3 | Not measured: an idle thread keeps its version indefinitely |

Both locks show the lock convoy. Both epoch schemes would let one restore keep every retired
replica, 192 GB each, on disk.

## Decision

`ArcSwap` publishes the map, the table and each replica's view, and reference counts reclaim them.
A long operation owns an `Arc` of one replica or checkpoint, never a table. The last owner may be a
search, so `Drop` only enqueues the files for paced deletion.

The prototype's conclusion holds, with one qualification: the 20 ns figure is not what a request
pays. A request crosses `.await`, so it clones the `Arc` of each replica that it reads, and a
contended clone costs what `load_full` does. 880 ns is the worst case, with 16 threads doing nothing
else; a node of the full deployment clones one or two replicas per search.

# A queue of writes before the log

It replaces the write half of [overload.md](overload.md), and the admission of [flush-back-pressure.md](flush-back-pressure.md).

## Problem

An independent, model-run test used three nodes of 2 GiB with disks of 10 MiB/s.

- Nine minutes after a burst of 70 s, every write and search still timed out. A write outlived its client, but its admission slot
  did not, and only successes counted as evidence of overload.
- Four upload workers delayed searches for up to 33 s. A leader admitted writes up to the very limit at which replicas stop applying,
  and saw only its own memtables.

## Design

A backlog in the log can be neither refused nor bypassed by reads. So it now forms in front of the log, in one queue per shard.

| Part | Rule | Why |
| --- | --- | --- |
| Window | The [estimated cost](../bugs/writes/small-writes-with-a-high-cost.md) of a shard's unapplied writes doubles while they take under 200 ms more than the fastest one, and halves otherwise | A fixed 4 MiB for 64 shards would be 25 s of a 10 MiB/s disk. One window per node would let a blocked shard hold all others. |
| Memtables | A write waits at 3/4 of the limit, on the leader and on a quorum. Followers send reports while they are above it | The last quarter is for entries that other leaders have admitted. Waiting for all voters would let one slow disk fail writes. |
| Overload | The queue has not been empty for 2 s, and holds more than it passes in a second, and more than 16 writes | The wait in this queue excludes failovers and a transfer's intended delays, so neither needs a special case. |
| Refusal | The leader tells the coordinator of each further write to refuse that shard for the excess wait | If 64 leaders each refused half of their parts, no write to all shards would succeed. |

Deletions have a queue of their own, with only the window. A write by filter first searches, so it keeps the controller of reads, whose slot it now holds until it ends.

## Results

Real processes, debug build, single runs on a machine with a load average near 100:

| Scenario | 0.3.0, as reported by the test above | Now |
| --- | --- | --- |
| 15 MiB/s for 70 s: searches | All time out after 25 s | No failure; worst 497 ms |
| Its writes | 429, and then only timeouts | 429 with a median of 3 ms; 44 of 8,600 timed out |
| Then 2.5 MiB/s | All time out nine minutes later | Failures only in the first window of 10 s; then a p99 of 24 to 103 ms |
| Four upload workers: slowest search | 33 s | 1.04 s; the median is 3 ms |

A second run had 103 timeouts, and its last refusal came 10 to 20 s after the burst. Both runs of the upload had a search p99 of 1.02 s.
In a third, the slow searches that were inspected all went through one node, and took the 1 s after which a read is repeated elsewhere. That node had handed over a
leadership 8 s earlier, so it is probably the follower that the quorum rule lets fall behind, even with equal disks. Routing by lag must cover that case.

Simulated disks of 2 MiB/s, at twice the rate of 12 closed loops, with a client timeout of 5 s:

| Shards | Successful writes/s before | Now |
| --- | --- | --- |
| 1 | 24.3 of 28.5 | 28.5 of 30.0 |
| 12 | Not measured | 60.6 of 52.0 |

## What failed

The first version measured the rate over 2 s, and granted a new burst whenever the queue had been empty. Flushes free memory in steps, so
the queue emptied every few seconds. At five times the capacity, it then admitted 300 writes at once, and most of them timed out. The rate is now
that of 10 s, and an overload within that period grants no burst.

The window first compared the whole latency with 200 ms. An independent, model-run test put a round trip of 220 ms between three idle nodes, which
kept the window at its minimum. These are the successes and refusals of closed loops on one shard, in single runs of 12 s:

| Workers | 0.3.0 | Whole latency | Latency above the minimum |
| --- | --- | --- | --- |
| 48, with 200 kB per write | 737, 0 | 134, 265 | 727, 0 |
| 200, with 100 bytes | 3,058, 0 | 1,540, 1,289 | 3,078, 0 |

## Limits

- A latency that [rises](../bugs/writes/window-after-a-latency-rise.md) to over 1.2 s still shrinks the window to two large writes, or 32 small ones.
- The first 2 s of an overload are admitted whole. At five times the capacity, they took 10 s to drain.
- Each coordinator still sends one write per notice, which lasts at most 2 s. With very many coordinators and a stopped flush, only the timeout
  of 20 s bounds the queue. At cluster version 3 there are no notices or reports between nodes.
- A queue in the network, or in a coordinator's executor, shows only once it slows the commits.
- **Reads kept their controller,** until [read-queue-wait.md](read-queue-wait.md). They wait in executors, on disks, in frames and in the network, and none of these queues shows the others. Refusing
  on the replica has the same flaw as for writes. No version by queue time was built.

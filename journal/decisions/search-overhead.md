# The cost of a wide search outside its scans

## Problem

On 120 machines, a search took 22 ms of server CPU time and 147 to 166 kB, against targets of 13 ms and 65 kB. A prototype needed 10 to 13 µs per part with full frames.

"Wide" below is 32 processes with one replica of 32 shards each, 110,000 1536-d points, and no filter and the four filters in equal shares. It has no barriers and no writes.
Builds had no link-time optimization unless stated. The machine had 2 to 18 runnable threads per core, so variants ran at the same time: on the even and the odd nodes of one
cluster, or as two clusters. Equal variants then differed by up to 7%. Recall@10 was 0.993 or more, no answer was wrong, and no request failed unless stated.

## Where the time goes

A wide search took 8.3 ms at 500 searches/s through one coordinator. Shares of the samples:

| Coordinator, 2.1 ms | Share | Serving nodes, 6.2 ms | Share |
| --- | --- | --- | --- |
| Sending frames: TLS and TCP | 24% | Scans, with the compilation of the filter | 34% |
| Receiving frames, and the executor | 15% | Reading vectors and payloads | 6% |
| Encoding and decoding parts | 7% | Sending and receiving frames | 12% |
| gRPC | 11% | The executor, mostly context switches | 13% |
| Planning and merging | 8% | The control thread | 14% |
| Its own part | 4% | Decoding parts, and loading views | 7% |
| The rest: futures, routing and tables of calls | 31% | The rest | 14% |

Wrong guess: that work per part dominates. **What is paid per frame and per wakeup is about 40% of both sides,** and only fuller frames remove it. The work per part is flat: outside the
kernel and the index, only `memmove` and `realloc` reached 1% of a server on the 120 machines. Request scopes, memory charges, histograms and clock reads each have under 1%.

## Changes

| Change | Its gain |
| --- | --- |
| A `CallGroup` wakes a search for the last response of a round, or for a failure. The local part's future is boxed, so that a remote part's no longer has its 6 kB. | A coordinator took 3% to 13% less in three windows. |
| The `CallGroup` alone | A simulated search of 16 nodes is polled at most 4 times in the median, instead of 20. A coordinator took 2.5% less, which is within the noise: on a busy machine, responses already arrive together. |
| `realloc` copies blocks of up to 20 KiB. jemalloc's own looks up the old size, and two cache misses were 75% of its time. | It had 1.5% of the samples. |
| The watchdog stays armed while wakeups are under 0.5 ms apart. | Its system calls had 0.8%. |
| A batch's calls are decoded in place, a direct write skips the send buffer, and reads return to the start of the receive buffer. | The copies had about 1%. |

The last three rows were not measured alone. With one binary and temporary switches, they saved 1.4% on serving nodes. All switches together saved 3% there and 4.5% on coordinators, in
two windows for each assignment of the nodes. They left the boxing and the decoding in place on.

A group delays no hedge: a part's timer polls its call, which then sees its response. The router gets the time of the arrival, but counts a part as pending until its round ends.

## Barriers behind scans

On saturated machines, the mean barrier took 114 to 302 ms. Barrier messages share the connections of reads, and three rules of the [executor](foreground-executor.md) put those tasks behind scans:

- A task that was woken during its poll was queued as a long one. That is common for a busy connection.
- One preempted poll made a task long, and the reader of a frame can exceed the threshold of 150 µs anyway.
- Short tasks got 0.5 ms per long poll, which is a quarter of the time beside polls of 1.5 ms.

Peer connections now run on `Executor::Messages`, whose tasks are always short. Other tasks keep their class when they yield, and become long after four long polls in eight.

The first version ("Keep the tasks of peer connections ahead of scans") only raised the time slice to 5 ms. Many long tasks poll briefly, so they could get under 1% of the time. One of six windows
at twice the capacity had 3,109 client timeouts, which that would explain. "Give long tasks a third of the time, not one poll per time slice" divides the time instead.

Two clusters of six nodes shared two CPUs per node, at 3,000 searches/s with writes, which is about their capacity. They swapped variants after two windows of 10 s.
"Old" is a switch that imitated the earlier rules.

| Rules | Mean barrier, ms | Mean commit, ms | Refused requests | Packets per search |
| --- | --- | --- | --- | --- |
| Old | 14.2, 12.5, 13.2, 18.1 | 18.2, 13.9, 15.5, 21.6 | 1,299, 0, 1,495, 0 | 11.4 to 12.5 |
| New | 10.1, 10.0, 10.3, 18.9 | 13.8, 11.2, 12.9, 22.1 | 0, 0, 4,556, 1,674 | 12.4 to 13.6 |

Prompt answers batch less, so they cost 4% to 12% more packets at saturation. At twice the capacity, the first version completed fewer searches in five of six pairs of windows; the second was not run there.
Below saturation, three nodes showed no difference. The stage `read_barrier` still includes the wait of the part's own task once its barrier has passed.

**The executor does not leave CPUs idle.** On the saturated machine with the least steal, the server ran for 2.1 to 2.2 s per second, and its threads waited 1.8 to 1.9 s for a CPU. That is about four threads that never sleep.
The median machine was idle because it waited for that replica set.

## Beside release 0.4.0

CPU µs per search, with link-time optimization, side by side in three windows of 6 s. gRPC has the filters and writes, and REST searches for stored vectors in two windows.
"After" is the main branch with these changes, except the two of the buffers, and with other work.

| Nodes, shards, points | 0.4.0 | Before | 0.4.0 | After | REST: 0.4.0 | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 1, 200,000 | 1,046, 1,044, 1,030 | 992, 965, 1,000 | 818, 946, 994 | 741, 885, 965 | 815, 825 | 845, 890 |
| 3, 3, 200,000 | 1,632, 1,686, 1,683 | 1,660, 1,701, 1,697 | 1,718, 1,615, 1,619 | 1,562, 1,544, 1,504 | 1,655, 1,660 | 1,445, 1,545 |
| 6, 64, 400,000 without writes; then 250,000 | 3,546, 3,588, 3,664 | 4,016, 3,572, 3,693 | 3,555, 3,586, 3,529 | 3,338, 3,344, 3,211 | 3,475, 3,750 | 3,340, 3,560 |
| 24, 8, 100,000 | | | 8,230, 5,950, 5,917 | 5,208, 5,316, 5,671 | 6,185, 6,250 | 5,125, 5,325 |

All vectors have 384 dimensions. On 24 nodes, the recall was 0.98 against 0.99, so part of that gain is a lower probe budget.

Six nodes had **not** become slower since 0.4.0, apart from the first window, and no function had gained more than 0.5% of the profile. So the [memory charges](memory-backstop.md) cost these searches about 2% at most.
The losses of 5% and 14% in [displaced-searches.md](displaced-searches.md) are those of a larger first probe budget on eight nodes. The losses of the two earlier releases were not bisected.
About half of a search of six nodes is the scan of 32 small shards per node, and a tenth is reading records.

## Not built

| Option | Why not |
| --- | --- |
| Encoding a request once for all parts | Encoding is 3% of a coordinator, and under 1% of a search. postcard cannot embed encoded bytes, so the transport would need a second form of calls. |
| One hedge timer per round | Clearing timers is 0.4% of a coordinator. |
| Decrypting in the receive buffer | The copies of the TLS reader are about 2% of a serving node. It needs a record layer of our own. |
| Fewer bytes | 13 second-phase vectors take 80 kB and 40 projected queries 32 kB, so **65 kB is out of reach with [exact scores](../bugs/search/rounded-query-scores.md).** Packing the exponents would save about 10 kB. The tunnel's time follows its packets: 108 to 145 µs each, at 0.5 to 0.9 kB. |

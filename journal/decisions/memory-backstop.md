# Memory that others cause, and a backstop that needs no estimate

## Problem

Six scripts got a node killed in plain use, although it had [one account](memory-account.md). Peers' proposals, connections and the backlogs of
splits were in no share. Some estimate has been wrong in every release, so the next omission must cost refusals instead of the process.

## Charging what is already allocated

A received proposal or an open connection cannot wait for memory, so neither `WorkingMemory` nor a request's scope fits. Only the last option was built.

| Option | Result |
| --- | --- |
| The small pool of the request budget | A dozen large proposals would refuse the node's searches. |
| Its large pool | Under a bulk load, every node fills that pool with its own clients' requests, which wait for other leaders. All would refuse each other. |
| A guaranteed share each | It must come from the requests or the memtables of every node, also of one that never needs it. |
| `MemoryConsumer`: each use borrows up to a quarter of the requests' share (chosen) | The request budget shrinks only by what is in use. A charge is three atomic operations, and reads no file. |

A consumer is admitted while the others of its kind are within the limit, whatever its own size. With a test of the sum, a steady flow of small proposals would
starve a large one forever.

## The backstop

A thread measures the available memory every 20 ms to 1 s, more often the less there is.

| Measured as available | Effect |
| --- | --- |
| Under 10/64 or 512 MiB | The allocator returns its free pages after each measurement, and new memory gets no huge pages |
| Under 5/64 or 256 MiB | The node refuses writes and uploads, runs one client's read at a time, and closes idle connections. Its leaders accept only deletions, its peers' leaders no new points, and an undecided split fails |

An earlier decision rejected refusals by the resident set, because a deletion returns little to the kernel, and so they might never end. That is still true. So reads
continue one at a time, and the threshold is far above the limit of the points, which decides in ordinary operation.

Another program can cause these refusals, on a node without a cgroup limit. The machine then has under 256 MiB available, and the node is usually the kernel's first victim.

## Freed parts of huge pages

They stay charged until the kernel splits the page, and `anon` omits them. The anonymous LRU lists include them, but counting those was rejected: the kernel splits only
under pressure, and a node that refuses writes causes none, so its refusals would not end. Instead, a shortage turns huge pages off, as a limit under 1 GiB does. That
stops the growth of this memory before the limit, and does not measure it. No kill by it was reproduced on a node of 1 GiB or more.

## Measurements

Debug builds, on a machine with four runnable threads per core. One node served four clients. The figures are microseconds of CPU time per request, as median and range.

| Runs | Build | Search | Upsert of 10 points | Payload update of 10 points |
| --- | --- | --- | --- | --- |
| 8, alternating | Before | 140 (114 to 181) | 486 (379 to 608) | 453 (380 to 496) |
| | After | 168 (159 to 241) | 522 (430 to 747) | 484 (340 to 690) |
| 6, side by side | Before | 162 (137 to 195) | 441 (355 to 616) | 459 (386 to 483) |
| | After | 164 (148 to 182) | 494 (434 to 607) | 456 (304 to 498) |

The noise exceeds the differences, so a cost of up to 20% is neither shown nor excluded. A quiet machine must repeat this. The measuring thread takes 0.05% of a core on a node of 2 GiB.

`mixed_load_under_a_small_memory_limit_ends_no_node` sends about 1,300 requests of eleven kinds from 24 workers to three nodes of 384 MiB. No node was killed with seeds 1 to 5.
In one run of seed 1, 5% of the requests got 429 and 3% got 507.

The goal was an account within 15% of the measured memory, and it was missed. After the load, a node's memory exceeded its charges by up to 77 MiB, which is 20% of the limit, and by 115 MiB
for some seconds. The test asserts 25%.

A later run with jemalloc's profiler and statistics found the cause. The last profile of a node had 150 MiB of live allocations, and the charges were 146 to 152 MiB. The nodes
held 77 to 81 MiB more. Partly used slabs took 30 to 35 MiB, because the leaves of an index die in another order than they were allocated. Free pages and the allocator's metadata
took 26 to 56 MiB. So the estimates are right, and the gap is the allocator's. After scattered overwrites beside slow reads, the slabs alone wasted 80 MiB.

A factor on the points would close the gap in this test, but take a sixth of the capacity of nodes that have no such waste. A charge of the measured waste
would not fall after a deletion, so its refusals might not end. Neither was built, and the limit of the test is unchanged.

## Limits

- Admitted work finishes, so one request or job that allocates more than 5/64 beyond its estimate can still end a node. So can a peer's read, which is never refused.
- One oversized payload, file or merge is charged, but nothing refuses it. Only the backstop covers it.
- The Chinese dictionary counts toward the points once it is loaded, so the load itself can end a full node of under about 512 MiB. A charge in advance would take
  70 MiB from every node with a multilingual index, and a `qdrant/bm25` document needs no index. (Test: `chinese_dictionary_is_charged_once_it_is_loaded`.)
- Uploads of the log archive and validations of uploads borrow their memory. The former are bounded by a constant, and the latter by the measured memory.

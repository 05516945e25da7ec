# The first reads of a new replica

## Problem

In `replace-rack-capped`, the second of the cutovers had a search p99 of 51 and 42 ms in two runs, against 16 and 12 ms before the drain.
Each new node then got a third of its shards' searches at once. It read 6 to 10 MiB/s, instead of 1, and was still opening its other replicas.
Before that, it had read its index files back from the disk, because the vectors that were copied after them had evicted them.

## Options

| Option | Assessment |
| --- | --- |
| Read the pages that the source has cached | Not built. It would add up to half of the copied bytes here, and needs a new message. |
| Keep only those pages while copying | Not built. The kernel evicts whole folios, and hot vectors are scattered. |
| Mirror searches to the learner | Not built. It doubles the parts that a coordinator sends for the shard. |
| **Copy small files last** | The indexes and payloads are cached when the replica opens. It costs no I/O. |
| **Raise the replica's share over 3 s** | The other two replicas serve up to 1.5 times their searches meanwhile, so the ramp is short. |

Each coordinator notes when its reads last saw the running transfer, so the ramp needs no message and no field in the map. It defers all
shards of a group together, because a group that two nodes serve can return other candidates ([stable-pages.md](stable-pages.md)). A deferred
replica is used if no other is responsive.

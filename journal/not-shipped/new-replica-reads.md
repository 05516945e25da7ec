# The first reads of a new replica

**Not shipped.** The commit "Raise the share of a new replica's reads gradually" built the last two options, and
"Give a new replica its full share of the reads again" reverted it. [replica-warm-up.md](../decisions/replica-warm-up.md) has what was built instead.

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
shards of a group together, because a group that two nodes serve can return other candidates ([stable-pages.md](../decisions/stable-pages.md)). A deferred
replica is used if no other is responsive.

## Result

`replace-rack-capped` on an idle machine with 32 vCPUs. No request failed in any run.

| | Search p99 of the worst second, ms | p99 ratio | Other shards (G3) | Bandwidth |
| --- | --- | --- | --- | --- |
| Before, two runs | 51, 42 | 2.26, 2.16 | 1.53, 1.80 | 77%, 80% |
| With both options, three runs | 468, 246, 619 | 3.18 (of a disturbed steady window), 12.8, 25.3 | 11.8, 7.1, 23.2 | 77%, 82%, 80% |

A wrong guess: that the other two replicas could serve the difference. All 20 shards cut over within a second, and the drained replicas stop
serving then. The busiest old node used 85% to 96% of its CPU in the last sample before the transfers ended, against 74% to 78% without the ramp.
Copying small files last did not stop the target from reading its disk before the cutover either.

The two builds also differ in the disk cost model, in admission and in the search path, and the revert was not measured. The ramp is
therefore the likely cause, not a confirmed one. A ramp needs the old replica to keep serving until it ends, or cutovers that are spread in time.

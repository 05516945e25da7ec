# After a forced name change, an isolated node used the old collection

**Found by** independent, model-run tests of suspected bugs and of reads.

**Symptom.** With `force=true`, the majority rebound an alias and recreated a collection. The isolated node that had
the only replica acknowledged writes for 2 s, which were lost, and served old reads without a limit. Beside hung disks,
the same requests failed after 120 to 180 s, however often they were repeated.

**Causes.** `force` ignored every failed fence, although a shard that does not respond can have a quorum beyond a
partition. The fence had no timeout, so it outlasted the 30 s after which the controller aborts a rebind.

**Fix.** Fences end after 20 s. `force` then needs evidence that the old name cannot be served. Either removals have
left the shard without a majority, also in the configuration that its running transfer would produce. Or every member
confirms that its disk has the map with the pending rebind, so that no stale coordinator exists. The second kind keeps
a collection deletable whose shard is blocked on running nodes. Otherwise the request gets 503 with the peers to repair or
remove. If a skipped shard is recovered later, its leader commits the fence of an alias change.

A node that is removed by force while it runs in isolation cannot be told from a dead one, and still served its own
clients until [a later fix](removed-node-serves-old-name.md).

**Tests.** `testing/fault-tests/tests/stale_maps/forced_rebinds.rs`. The two tests of refusals failed before the fix.
The third shows that `force` still works.

**Cost.** A forced change beside dead nodes needs their removal first. The confirmation is a new message, so below
cluster version 3 only removals count.

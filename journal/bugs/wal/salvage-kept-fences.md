# A salvaged WAL kept its fences

**Found by** an independent, model-run test of `--salvage-corrupt-wal`, which caused it. It was never released.

**How it showed.** A node stopped in order, an entry of a replicated shard was damaged, and the node salvaged its WAL for another
shard. It then continued with a lagging voter, without the voter that had the acknowledged writes. They were lost.

**Cause.** The salvage was treated like an old disk. But an image has all entries from before its fence, and the salvaged log had the
newest hard state with only a prefix of them.

**Fix.** A salvage keeps each replica's term and vote, and removes its fences and stop records.

**Test.** `salvaged_replica_does_not_rely_on_the_fence_of_its_stop`.

**Cost.** After a salvage, replicas wait for all other voters.

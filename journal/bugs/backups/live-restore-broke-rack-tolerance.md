# A restore into a live shard left two of four replicas in one rack

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** A shard snapshot was restored through a node without a replica. The shard then had four replicas in
three racks for good, and the failure of that node's rack made it unavailable.

**Cause.** The restore always submitted a `replicate_shard`, which raises the shard's replica count and pins it.

**Fix.** If the addition would make the shard depend on one rack, the new replica replaces the one in that rack. Otherwise it
replaces an unreachable replica, if there is one. Neither pins the shard. In all other cases the restore still adds a replica, as
documented.

**Test.** `seeded_replica_replaces_the_one_in_its_rack`, which fails without the fix.

**Cost.** A program that drops the old replica after such a restore must first check that it still exists.

## Regression: the restore was refused during a rebuild

**Found by** an independent, model-run test of this fix. The restore got status 400, "Transfer 3 already changes the
replica of shard 0 on peer 3".

**Cause.** It selected the dead replica for replacement, although the rebuild was already replacing it.

**Fix.** The restore is planned for the replica set that the undecided transfers will produce.

**Test.** `a_replica_that_is_seeded_during_a_rebuild_preserves_rack_tolerance`.

**Limit.** A request cannot replace a replica that does not exist yet. If the receiver shares a rack with a transfer's
target, and both would make the shard depend on that rack, the restore is refused with a message that names the target.

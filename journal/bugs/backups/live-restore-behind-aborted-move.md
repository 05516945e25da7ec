# A live restore behind an aborted move made its shard depend on one rack

**Found by** an independent, model-run test of [an earlier fix](live-restore-broke-rack-tolerance.md). The replicas ended in
racks a, b, c and a, and writes failed without rack a.

**Cause.** The restore was planned for the replica set after the undecided transfers, and assumed that all succeed.

**Fix.** It is refused if it would create a critical rack after the abort of any of them. Rebuilds are exempt, because the
controller repeats them.

**Test.** `a_seeded_replica_is_refused_if_its_rack_tolerance_depends_on_a_move`, which failed before the fix.

**Cost.** Such a request gets status 400 until that transfer is decided.

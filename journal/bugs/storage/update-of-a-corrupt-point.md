# An update of one corrupt point blocked its shard

**Found by** an independent, model-run test of suspected bugs.

**Symptom.** After a payload update of a corrupt point in an only replica, all requests to the shard failed, also after a restart.

**Cause.** The entry was logged before its input was read, and the apply loop waited for a repair that could not happen.

**Fix.** A sole voter reads the records that a write needs before it proposes the write, and answers 500 if that fails for 1 s.

**Rejected by reasoning.** Skipping the entry when it applies. A replay cannot tell whether the entry was acknowledged, so it would
silently lose the changes of the intact points in that entry.

**Cost.** With one replica, each write but an upsert is decoded twice and reads its inputs twice. A shard still blocks if the damage
follows the check, as before a replay, or if all of several replicas have lost the same record.

**Test.** `only_replica_refuses_the_update_of_a_corrupt_point_and_heals_after_its_deletion` fails without the fix.

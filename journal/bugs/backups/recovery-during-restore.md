# A restore erased writes that were acknowledged after a recovery of its shard

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The empty replica of a restore's target was moved, lost and recreated with `recover shard`. An upsert got 200,
and was gone when the restore completed.

**Cause.** The recovery founded an unsealed group, and the driver remembered that it had sealed the shard.

**Fix.** Coordinators [refuse such a write](writes-during-restores.md), because every map with the new group has the restore.
For coordinators of earlier releases, the driver also seals again whenever a shard's founders change, and aborts if that group was written.

**Test.** `shard_that_is_recreated_during_its_restore_is_sealed_again`, whose last assertion failed without the new seal.

**Cost.** None. One race remains while releases are mixed: a recovery and an old coordinator's write both between the
driver's last check and its command.

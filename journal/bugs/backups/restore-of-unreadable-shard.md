# Restoring a shard whose replica could not open never ended

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a corrupt manifest in the only replica, a shard restore had no response after 360 s.

**Cause.** Seeding waited up to 24 hours for the existing replica. The driver retried its seal for as long as the nodes sent heartbeats.

**Fix.** A restore first reads its existing target, and gets 503 with the remedy if that fails. The driver aborts a restore
that it cannot seal for 5 minutes.

**Test.** `restore_of_a_shard_without_open_replicas_is_refused`, which failed before the fix. The driver's limit has no test.

**Cost.** A restore no longer waits more than about 10 s for a target that is unavailable at the time of the request.

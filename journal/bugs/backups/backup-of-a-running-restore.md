# A backup of a collection that was being restored was complete and empty

**Found by** an independent, model-run test of backups, which saw it once. The simulator shows it every time.

**Symptom.** A backup or a snapshot of the target of a running restore succeeded with 0 points.

**Cause.** A capture links the checkpoints of the shard's current group. Until the restore completes, that is the sealed,
empty one. A restore that completed during a capture could also leave some shards empty and others restored, under the
indexes from before it.

**Fix.** A capture fails with 503 if a restore of one of its shards runs, or has completed since the request read the
collection. It checks before the links, and again with a linearizable map after them. Waiting was rejected, because a
restore can take hours and a request with `wait=false` could not report a later failure.

**Tests.** `testing/fault-tests/tests/snapshots/restore_captures.rs`. All three failed before the fix.

**Cost.** One metadata read per capture. A coordinator of an earlier release keeps the bug.

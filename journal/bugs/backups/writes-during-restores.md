# A restore undid acknowledged writes by filter

**Found by** independent, model-run tests of backups and of client histories.

**Symptom.** During a restore, a delete or payload change by filter got 200, and the restored points did not have it.
A write by id directly after a restore request with `wait=false` succeeded, and aborted the restore.

**Causes.** A seal refuses only log entries. A write by filter found nothing in the empty shard, and proposed none. An
update by id on several shards first reads its points, and so answered 404. The request returned before the driver
had sealed the shards, and a new collection was writable between its creation and the restore's beginning.

**Fix.** A coordinator refuses a write with 503, before any read or entry, if the map has a restore of one of its shards.
The restore raises the shards' minimum map version before it seals them, so no coordinator can overlook it. A request
with `wait=false` does both before it returns. From cluster version 3, one command creates the collection and begins
the restore. A first version awaited the seals in that case too, and failed `restore_completes_after_power_loss_at_each_step`,
where the empty replicas cannot open. The wait is needless there, because no map has the collection without the restore.

The report suggested that replicas refuse the search for matches. That would not cover the 404 or replicas of an
earlier release, and a refusal by several shards is reported as 504.

**Tests.** `testing/fault-tests/tests/snapshots/restore_writes.rs`. All three failed before the fix.

**Cost.** One more log entry per shard, and a metadata read for each refused write. A request with `wait=false` waits for
an existing target's leaders, and fails after 60 s without one. A mistaken restore into a written target that has no points refuses
writes until it is aborted. A coordinator that still runs an earlier release keeps the bug.

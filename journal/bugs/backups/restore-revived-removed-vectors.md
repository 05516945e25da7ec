# The restore of a lost shard revived the vectors of a removed name

**Found by** an independent, model-run test on real processes.

**How it showed.** After a backup, the name `text` was removed and added again for another model. A lost shard was recreated and restored from
that backup, with status 200. Its 99 points had the old model's vectors under the new name.

**Cause.** A restore compared only names and parameters, and then gave the manifest the collection's current schema version. That version is
the only thing that tells a column from its successor.

**Fix.** If the snapshot is of the same collection and cluster, and a name was added after its schema version, the manifest keeps that version.
The shard is then like a survivor that has missed the change: it serves nothing until it has logged the current schema, which removes the column.
Payloads and other vectors are restored. A refusal would have withheld those too.

Below cluster version 5 that restore is aborted with its cause. A founder of an earlier release would keep the column, and the replicas would differ.

**Limit.** A snapshot of another collection has no comparable versions. Its vectors are restored under their names, as the user has asked.

**Cost.** One more log entry in that case.

**Test.** `restore_of_a_lost_shard_omits_the_vectors_of_a_replaced_name`.

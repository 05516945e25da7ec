# Full disks refused all backups

Found by an independent, model-run test of the admission of disk space, which caused it.

**Symptom.** If all replicas of a shard were below their reserve, snapshots and backups got 503 for lack of 348 bytes. An operator
could not take a backup before deleting data.

**Cause.** A capture wrote its manifest like a part of an upload, which must leave the reserve free. By reading, that refusal also
deleted the node's files of the shards that it had already captured.

**Fix.** The manifest is written without admission. All other files of a capture are hard links.

**Test.** `stores/low_disk_refuses_backups.py` in `tests/known_issues`. **Cost.** A manifest per shard can take space from the reserve.

# One faulty replica failed or hung all backups and snapshots

**Found by** an independent, model-run test of backups. With one corrupt byte on one of three replicas, 18 of 18 requests
failed, and no repair began. With one hung or full disk, none returned within 100 s.

**Cause.** A capture tried the replicas in a fixed order, waited 30 minutes for each, and never revised its choice. Reads
of the hard links bypassed the replica's detection of corruption.

**Fix.** A capture prefers healthy nodes, and a call ends once the holder's disk counts as hung. A replica without space for
its checkpoint refuses after 5 s. After a failed read or upload, the request starts again and avoids that node. From cluster
version 3, the node also verifies its replica's file, which starts the repair.

**Tests.** `corrupt_replica_is_avoided_and_repaired`, `replica_with_a_hung_disk_is_avoided`,
`replica_with_a_full_disk_is_avoided` and `backup_outlasts_the_crash_of_an_uploading_node`. All failed before the fix.

**Cost.** One new peer request. A stored plan never changes, so a repeated backup has a new name and repeats its uploads.

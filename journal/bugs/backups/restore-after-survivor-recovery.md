# A shard restore after a recovery from a survivor restored nothing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of three nodes missed 1,000 points, which a backup had. The other two were lost. After `recover shard`, the
restore of that shard returned 200, and the shard had no points.

**Cause.** A recovery from a survivor keeps the founders, so the snapshot counted as one of the live group, and only seeded a replica.

**First fix, incomplete.** A shard counted as recreated if it had lost half of the snapshot's replicas and had fewer points. Lost
overwrites do not change the count, and an only replica keeps its id on an old disk or beside corrupt files. All three still got 200.

**Fix.** A snapshot seeds a replica only on evidence that the shard has its writes. The shard must retain a majority of the snapshot's
replicas, which no recovery does. If the snapshot had one replica, a live log must also have committed the snapshot's last id.
Any other shard takes the contents if it was never written, and the request gets status 400 otherwise. A shard with a corrupt replica
and no intact one gets 503.

A WAL salvage was a wrong guess, by reading: a snapshot is a durable checkpoint of its replica, and a salvage keeps the last checkpoint.

| Rejected option, by reasoning | Reason |
| --- | --- |
| Only look for the snapshot's log id in the live log | The survivor can reuse the term that the lost nodes elected, so equal ids can be different entries. |
| Compare the point versions | The survivor reuses them, and a lost point cannot be told from a deleted one. |
| Record each recovery in the map | It needs a new map format, the cluster version cannot rise beside lost nodes, and nothing records an undetected old disk. |

**Tests.** `shard_that_was_recovered_from_an_unwritten_survivor_takes_the_contents_of_its_backup` and
`shard_that_was_recovered_with_fewer_points_than_its_backup_refuses_the_restore`. These failed after the first fix:
`shard_that_was_recovered_without_the_overwrites_of_its_backup_refuses_the_restore`,
`only_replica_on_an_old_disk_refuses_only_the_restore_of_a_later_backup` and `corrupt_only_replica_refuses_the_restore`.

**Cost.** A snapshot seeds no replica of a shard that has since replaced half of its replicas. Neither does that of an only replica once the log
has purged its term, which takes an election and a checkpoint. `replicate_shard` or a new snapshot adds the replica. The manifest must be readable
unless the shard still has all of at least three founders.

**Remaining.** An only replica on an old disk can elect the snapshot's term again. Once it has logged as many entries in that term, the ids
are equal, and the restore gets 200. Telling the two apart needs a random id for each term in the log and the checkpoint.
`only_replica_that_reuses_the_log_id_of_its_backup_refuses_the_restore` is an expected failure.

**Superseded** by [snapshot-hashes.md](../../decisions/snapshot-hashes.md).

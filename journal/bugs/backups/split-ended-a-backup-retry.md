# A backup that overlapped a split was not repeated

**Found by** an independent, model-run test on real processes.

**How it showed.** A node failed while it uploaded a backup from before a split. The backup disappeared, and with `wait=false` only the log said so.
A capture that outlasted the old shards got 404 for a collection that existed.

**Cause.** Each attempt used the `Collection` that the request had resolved, which was the retired parent. For the same reason, a retry failed after a change of
the vector names, and missed a new index.

**Fix.** `Failover` reads the visible collection of the same lineage before each further attempt. New shards are also a reason for one. The snapshot of one shard
does not follow a split, because its shard id would name another hash range. Nor does a scheduled backup, because the schedule takes one of the new shards.

**Cost.** The repeated backup shares almost no file with its failed attempt.

**Tests.** `backup_is_repeated_on_the_new_shards_after_the_crash_of_an_uploading_node` and
`snapshot_is_repeated_on_the_new_shards_if_its_capture_outlasts_the_old_ones`.

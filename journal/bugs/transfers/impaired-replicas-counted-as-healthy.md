# A corrupt, full or starting replica counted as healthy

**Found by** an independent, model-run test of transfers, on real processes.

**How it showed.** With one of three replicas under repair, `replication_factor: 1` deleted the two intact ones, and
two acknowledged points were lost. Beside a full disk, a decrease chose a working replica and never ended. `status` said
`Healthy` in both cases. It also exited with 0 for a shard whose second replica was on a node that had not opened its WAL.

**Cause.** A report had one bit per replica, which ignored damage and disk space. A missing report counted as
healthy. The choice of a surplus replica did not read the reports at all.

**Fix.** `ReplicaCondition` is the one definition for the planner, the overview and the metrics.

- The surplus replica is the one in the worst condition, unless an operator's drop can start.
- A drop starts only if a majority of the remaining replicas is working, and is aborted when that ends.
- The controller's reports are up to 3 s old, and a drop takes milliseconds. The shard's leader therefore repeats the
  check with fresh reports before it submits the completion.
- A node that restarted with a full disk never became ready, because its replicas could not catch up. The new test
  found that. It is now ready after 10 s.

**Failed attempt.** At first, a drop just after a collection's creation waited for the next round of reports, which
failed a test of F20. The controller now asks nodes with a starting replica every 200 ms.

**Rejected.** The report suggested clearing the existing bit. Two corrupt replicas would then make a shard that serves
every request `Unavailable`, and that state points operators to `recover`. Only cluster versions 1 and 2, whose report
has no other field, work that way.

**Tests.** `fault-tests/tests/recovery/replica_health.rs`, whose four tests fail without the fix, and
`shard-map/tests/shard_map/replica_health.rs`.

**Cost.** A new report in cluster version 3, and one round of reports per drop. A shard is `Degraded` in more cases.

**Limit.** Damage counts once a read or the scrub has met it in the current process. A drop does not verify the files
of the remaining replicas.

## Regression: a saturated network made shards `Unavailable`

**Found by** an independent, model-run test of this fix. With large upserts on 100 Mbit/s, all writes succeeded, but
4% to 5% of the overviews had an unavailable shard, and the controller marked a transfer as blocked.

**Cause.** Reports share a connection with log entries, and one that took over 1 s counted as replicas that cannot vote.

**Fix.** `Observations::timed_out_node_ids` lists the nodes that answer heartbeats and whose report timed out. Their
replicas defer drops and make a shard `Degraded`, but count as voters.

**Test.** `report_timeouts_degrade_a_shard_and_defer_its_drops`.

**Cost.** A shard whose nodes exchange only heartbeats is reported as `Degraded`. Reports can still time out.

## Regression: a corrupt replica counted as intact

**Found by** the same test, by reading.

**Cause.** In cluster version 3, a corrupt replica is operational. Two checks used that property to decide that a
node's own files are dispensable: the rejoin after WAL corruption, and the early deletion of `outdated/`.

**Fix.** Both use `is_reported_intact`, which excludes corrupt replicas.

**Tests.** `node_with_a_corrupt_wal_keeps_its_files_beside_a_corrupt_replica` and
`a_corrupt_replica_is_not_reported_as_intact`. The deletion of `outdated/` has no test of its own for this case.

**Cost.** Neither proceeds until the corrupt replica is repaired.

## Regression: full disks allowed no drop

**Found by** an independent, model-run test of this fix. With three disks below a quarter of their reserve, a lower factor never took
effect, and `drop_replica` answered that no majority was live.

**Cause.** A full replica never counted toward the remaining majority, and the answer had a fixed text.

**Fix.** It counts if the dropped replica is itself full, corrupt or recovering. The answer has the planner's reason.

**Test.** `lower_replication_factor_drops_a_replica_if_all_disks_are_full`.

**Cost.** Such a drop takes a second round of reports.

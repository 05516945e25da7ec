# Second review of the tests that changed with cluster version 5

This is a model-run review, by a model that wrote none of the changes. It compares tests at 276886ef with release 0.4.0 (436c8657), or with their first version.
It follows [the first review](review-of-the-tests-for-cluster-version-5.md).

## Weaker, and restored

| Test | What was lost | Result |
| --- | --- | --- |
| Four scripts in `splits/`, deleted by 3c0a3d00 | Their simulated replacements have no real file system. | They are fixed bugs now. Two wait longer for success, 60 and 120 s instead of 30 and 40 s. |
| `long_replay_fills_disk`, `shard_restore_awaits_other_shard`, `maintenance_blocks_rack_repair`, `bulk_load_refused_at_once` | The real disk, sockets or command line. | Likewise. Two wait 60 and 90 s instead of 25 and 30 s. |
| `standing_backlog_does_not_raise_the_base_latency` | It checked only a private field, and no longer the backlog. | It checks both. The first bound of 16 writes fails, at 23: the window can double before a slow write ends. The bound is twice the 12 writes that meet the target delay, and half of the 48 writers. |
| `slow_reads_beside_overwrites_restart_until_their_views_fit` | 4d531018 raised its memory from 32 to 40 MiB, and with it the bound on its views. | It passes with 32 MiB, which it has again. |
| `tie_after_a_removal_acknowledges_no_parameter_update` | It submits the command itself, so no test sent concurrent removals to 11 nodes. | `concurrent_removals_create_no_tie` does. |

Each of the eight scripts passed at least 7 of 7 runs, on four shared CPUs at a load average of 50 to 100. Each showed its bug on release 0.4.0.

## As strict

| Test | Why |
| --- | --- |
| `slow_machines.rs` | The slow node must get a part in the last search of each busy host. The bound of 4 to 7 latencies now applies to every coordinator. That of 2 to 3.5 went with the early hedge, as the first review says. |
| `recovery/map_forks.rs` | The same steps, moved into two functions, and two more tests. |
| `probe_budgets.rs` | Release 0.4.0's test still runs at version 4, with a recall of 0.965 instead of 0.95. At version 5, `insufficient_budget_rises_*` sets its first budget by hand, with the same assertions. `lowered_budget_serves_hard_queries_*` covers the calibrated one, at 0.96 without a write. |
| `random_faults.rs` | Three expected failures became scripts, which must pass. One of them, `status_names_a_remedy_*`, does not run the remedy that it requires. Its seed, 9274, is among those of a full run. |
| `random/mod.rs` | Below seed 2,000,000, the scenario and its draws are unchanged. The three checks that now run concurrently exclude each other in those seeds. |
| `faulty_store.rs` | It moved. Its old faults are unchanged, and the restart moved to `connect_faulty_store`. |
| Other tests of `stale_maps/descriptions.rs` | More assertions, and one more version. |
| `recovery/restrictions.rs` | Stricter: the move that avoided a bug is gone. |
| `large_writes.rs` | One bound rose by the two mirrors of the WAL. One expected failure must pass. |
| `dataset.rs` of `liveshard-index` | The same seed and batches. |
| `sparse_queries.rs` | Stricter: the old case is the first of six. |
| Random schedules of Raft, with `group.rs` | The old fault mixes have the same draws, at most one old disk, and no removed member. |
| `upgrade.rs` | Stricter: each test runs from two releases. |
| `collections_are_refused_once_their_replicas_do_not_fit_on_a_peer` | 28 shards instead of 36 follow the higher charge of a replica. It expects the same number of refusals. |
| `snapshots_block_other_backups`, deleted | It passed whenever a loaded machine did not reach the limit in time. Two tests of the map count instead. It still passes, 3 of 3. |
| `bulk_deletion_blocks_searches`, deleted | It compared wall-clock durations. `log_holds_two_unapplied_writes_*` counts the entries, for seven kinds of write. It still passes, 3 of 3. |
| `unlock_after_filtered_pass_loses_change` | It was deleted, and is back with `--accept-data-loss`. |

## A script that demanded too much

The script that found [the cycling rebuild](../transfers/rebuild-repeated-on-full-nodes.md) waited for `Healthy`. The only node with memory is in the rack of another
replica, and `docs/operations.md` defines such a shard as `Degraded`. So the script was wrong.

Its port, `transfers/rebuild_repeats_on_full_nodes`, requires three unimpaired replicas, all points, and at most three transfers until 30 s after the rebuild. A node whose report is
late may be tried, so it does not require one. Its rebuild delay is 15 s instead of 5 s, since its 18 nodes share four CPUs. It passed 5 of 5 runs. On release 0.4.0, 26 transfers rebuilt nothing.

## Later changes

| Test | Verdict |
| --- | --- |
| `payload_for_too_many_listed_points_*` (b6426df5) | As strict. It waits until its setup is applied, and has the same assertions. |
| `deepest_accepted_update_leaves_a_parseable_payload` (49a5b20c) | Stricter. It follows the new limit, and still applies the deepest update of release 0.4.0. |
| `handover_logs_no_queued_payload_update_without_admission`, new | It asserts that each request for a handover succeeds, but not that the leader changes. |

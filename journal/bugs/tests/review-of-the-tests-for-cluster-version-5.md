# Review of the tests that changed with cluster version 5

This is a model-run review, by a model that wrote none of the changes. It compares each changed or deleted test at 82ae0831 with its version in
release 0.4.0 (436c8657). The review only read code. The results under "Weaker", and the runs under "New tests", are from a later change. Changes to imports and to constructors of harnesses have no row.

## Weaker

| Test | What was lost | Result |
| --- | --- | --- |
| `reads_on_a_distant_link_replace_no_leader` | It runs only at version 4. At version 5, `slow_leader_yields_once_*` covers 30 ms, but not 60 or 120 ms. | Restored. `reads_on_a_distant_link_cause_at_most_one_handover` runs all three latencies at `LATEST`, and allows one new term. It cannot tell that handover from one failover. Both tests now read the term before the links slow down. |
| `machine_with_long_round_trips_gets_parts_only_once_the_others_are_busy` | The slow node must get one part in 920 searches instead of 23. The first warm-up lasts 10 s instead of 5 s. | Restored. It has one `WARMUP_DURATION`, and counts only the last search of each busy host. Those 23 searches give the slow node 7 parts. |
| `hard_queries_raise_the_budget_by_a_bounded_factor_and_only_with_a_write` | It moved from version 4 to 5, so the trainer's own publication after a write, which version 4 still uses, lost this test. The bound `2 * first_count` became the server's first budget, so it holds for any `MAX_SAMPLED_FACTOR`. Its recall bounds are stricter. | Restored. The same steps and bounds run at versions 4 and 5, and `count` is at most `6 * first_count` (8 becomes 48 at version 5). The steps of release 0.4.0 no longer apply at version 4: a first attempt with them failed, because a codebook now starts with the largest budget at both versions. The unchanged assertion `recall > first_recall` depends on the schedule: of seeds 1 to 5, it fails for seed 2 at version 5 (0.971, then 0.968). |
| `tie_after_a_removal_acknowledges_no_parameter_update` | Its precondition also accepts a pending majority change, although only a committed removal makes the tie. | Restored. Its removal must return `Ok`, and the map must have and count 10 nodes. |
| `concurrent_removals_leave_no_node_majority_with_outdated_parameters` | No removal has to commit, and the last assertion holds whenever the update is refused. The old precondition is unreachable by design. | Restored. A majority change must be pending, no removal may return `Ok`, and the map must still have and count all 12 nodes after the update. |
| `fast_network_and_unmeasured_node_change_no_weight`, deleted | `MIN_COST` has its role. The new unit tests all use zero round trips. | Restored as `round_trips_of_a_fast_network_give_similar_costs`: round trips of 100 and 350 µs give costs within a factor of 1.4. |
| `status_reports_a_node_whose_points_fill_its_memory` (seed 11534) | The scripted test accepts the word "memory" anywhere in the overview's debug output, such as in a field name. It is still an expected failure. | Restored with [the fix](../transfers/rebuild-repeated-on-full-nodes.md), as planned: assert the field of the full node. |

## Weaker because the behavior was removed

| Test | What was lost |
| --- | --- |
| `last_part_of_a_search_is_hedged_early_unless_its_coordinator_is_busy` | Early hedges are deleted. At an idle coordinator, a stalled part may cost 4 to 7 normal latencies instead of 2 to 3.5. The busy case is unchanged in `stalled_part_is_hedged_after_a_few_normal_latencies`. |
| `an_idle_node_gets_less_than_half_of_the_reads_and_few_if_it_is_slow` | Nothing caps the share of the cheapest replica at 47%. It can get all reads until its cost rises, and no unit test has one cheap replica beside two costly ones. |

## As strict

| Test | Change |
| --- | --- |
| `status_names_a_remedy_after_a_crash_during_a_voter_change` | Seed 9274 became a script with 12 delays, which must pass. It accepts any remedy without running it, and the seed no longer runs. |
| `status_proposes_no_recovery_that_is_refused` | Seed 8233 became `survivor_that_ignores_the_founder_receives_the_recovered_map`, an expected failure for the same cause. |
| `restores_to_a_time_have_exactly_the_earlier_writes`, and the other random seeds | Only seeds from 2,000,000 on have another scenario. No test used them before. |
| `training_with_little_memory_uses_a_smaller_sample_and_keeps_the_recall` | The memory falls after the upserts, but still before the training. |
| `results_do_not_change_once_the_collection_is_green` | Its wait became a function with the same timeout. |
| `large_filter_is_logged_only_for_points_that_change_during_the_write` | The bound rose by exactly the two mirrors. At the author's 1,765,657 of 1,800,000 bytes, a third copy fails it. |
| Users of `damage_marked_batch` | They damage the mirror too. A new test destroys only one copy. |
| Users of `restart_behind_former_leader` | Stricter: the move that avoided a bug is gone. |
| `outage_of_the_store_during_a_cutover_is_a_reported_gap` | Stricter: `*_leaves_no_gap` restores every state. `archive_faults.rs` still asserts `needs_backup` after a gap. |
| `stale_node_describes_no_outdated_parameter` | It also runs at version 3. |
| Users of the `idf` reference in `snapshots/sparse_vectors.rs` | The reference omits empty vectors, as version 5 does. The rule of version 4 has no reference now. |
| `measure_searches_on_machines_with_stolen_time` | It no longer reports the deleted CPU gauge. It never had a bound. |
| Recall tests of `crates/index` | The same data and bounds, under the rules of version 5. Those of version 4 rely on `distant_filters.rs` and on the comparison with release 0.4.0. |
| `serialized_plan_of_any_length_replaces_the_query` | A new argument. |
| `query_far_from_all_centroids_continues_with_the_converging_round` | A new argument. |
| `lazy_filter_finds_common_matches_and_gives_up_on_rare_ones` | The filter has a new field, with its exact selectivity. |
| `noise_of_a_hundredth_of_a_term_does_not_lower_the_recall` | Stricter: it is the first of six cases. |
| Random schedules of Raft | The three old fault mixes keep their voter counts, probabilities and random draws. |
| `idle_segment_extends_a_chain` | The same chain. The interface returns the last id instead of the path. |
| `missing_segment_ends_a_chain` | The same chains, and a case with a cursor. |
| `replay_takes_the_first_fork_*` | Renamed to `*_first_leaf_*`, with the same chain and a case with a cursor. |
| `cycle_of_names_is_a_gap` | Its empty list of windows implies the two dropped assertions. No test has a cycle under a cursor. |
| `segment_has_its_golden_path_and_bytes` | One more kind of segment. |
| `schedule_commands_and_their_result_have_their_golden_bytes` | A new field, and the same bytes. |
| `replica_of_a_missing_collection_is_kept_after_an_unrecorded_gap` | It marks its replica as tracked, so that it still depends on the gap. |
| `quarantined_files_are_deleted_after_a_disk_error_at_startup` | A new callback. |
| `feed_has_no_gap_and_ends_at_its_limit` | Its successor checks the order, the end and the release under the node's limit. |
| `young_connections_are_not_closed_at_the_memory_limit` | The same limit of 300. |
| `delayed_writes_are_bounded_in_size_and_number` | The same 8 GiB. |
| Users of `compute_headroom` | The same expected values through a new interface. |
| `coordinators_are_divided_evenly_and_few_move_to_relieve_a_busy_node` | Its successor has the same bounds at equal costs, and the same rule for who moves. |
| `coordinator_leaves_a_slow_node_at_the_next_snapshot_and_returns_later` | Snapshots are deleted. `part_costs.rs` and `replica_choice.rs` test the departure and the return. |
| `busy_or_slow_nodes_get_fewer_reads` | Replaced by `other_reads_avoid_a_costly_node_and_one_with_pending_reads`. |
| `slow_machine_gets_reads_only_as_the_nearest_one_becomes_busy` | It tested only deleted weights. |
| `caller_is_accepted_only_with_a_common_version` | The versions rose by one. |
| `caller_names_the_versions_of_an_incompatible_callee` | Likewise. |
| `no_request_fails_during_a_rolling_upgrade` | Stricter: from 0.3.0 and from 0.4.0. |
| `mixed_releases_return_the_same_hits` | Likewise. |
| `filtered_passes_read_only_matches_unless_points_were_deleted` | The same counts with `--keep-lock`, and a full comparison after them. |
| `interrupted_filtered_pass_can_be_repeated` | Likewise. |
| `filter_that_misses_a_new_point_fails_and_keeps_the_lock` | It has `--keep-lock`. Without that flag the point is now copied, which a new test asserts. |
| `test_bm25_documents_are_ranked` | Exact scores for three counted vectors instead of four. |
| `test_grouped_formula_of_a_fusion_keeps_its_value` | Stricter: two more cases and one more assertion. |
| `test_data_directory_has_all_content` | Only the new fixture has another collection. |
| `test_backup_is_restored` | It selects the backup by its collection. |
| `test_newer_backup_is_refused` | It changes the first of the plans. |
| `test_migration_resumes` | Only the new fixture is unlocked first, because its lock names a former port. So no test resumes under a lock of 0.4.0. |
| `known_old_founder.py` | A new parameter, off by default. |
| `old_loopback_founder.py` | Stricter: it must pass. `old_founder_with_old_settings.py` is the remaining expected failure. |
| `rejoin_deletes_forked_writes.py` | It gets its fork by rolling `--join` back. The assertions are unchanged. |
| `old_cluster_version_serves.py` | It has the new operator step, and asserts that nothing changes before it. |
| `consecutive_removals_beside_old_release.py` | It has the new operator step. The assertions are unchanged. |
| `removed_old_release_keeps_serving.py` | It expects version 5, within the same timeout. |
| `upgrade_refuses_seeding.py` | It names release 0.3.0, which it used before. |
| `orphan_is_not_exported.py` | It damages the mirror too. |

## New tests

A search for new Rust tests without an assertion found only tests whose helpers assert. Most new tests use the simulator's clock.
The bodies of the new simulator files were only sampled.

| Test | Risk |
| --- | --- |
| `mixed_load_under_a_small_memory_limit_ends_no_node` | Its load passes even if every request is refused or takes over 30 s, as on a loaded machine. Require one success per kind of write. |
| `payload_updates_stay_within_a_memory_limit_that_was_set_before_the_start` | It also passes if all four updates are refused. A client's error or a slow start fails it on a loaded machine. Not changed. On a loaded machine it passed on four CPUs in 25 s, and failed on one shared CPU at a lowered priority: a shard lost its leader, and three updates got 504. Accepting or retrying a 504 would weaken it. |
| `removal_counts_replica_without_files.py` | Fixed sleeps of 3 and 5 s set its trigger, and nothing checks that the log was purged. On a loaded machine it can pass without the trigger. |
| `uncommitted_entry_of_a_passive_voter_blocks_no_election` | It asserts that the drain times out, but not that the leader logged it. A drain now first needs the node majority. |
| `test_concurrent_requests_stop_at_the_limits` | It expects exactly two successes, and can get one if a write outlasts the 10 s of `DRAIN_TIMEOUT`. Changed: after a round of 10 s or more, it sends one more write, and still expects exactly two successes in all. That branch was run with a threshold of 0, not with a real stall. |
| `recall_holds_under_a_probe_budget` | Its four seeds are a selection. Seeds 14 and 316 are expected failures. |

## Promises in `docs/guarantees.md`

No statement of a guarantee was weakened, and the limits for removals, old disks, founders and WAL entries are narrower. These changes still reduce what is promised:

| Change | Effect |
| --- | --- |
| New undecidable case: a recovered copy at a member's address | The original nodes exit. It takes the place of the case of a stopped upgrade, and has no test. |
| "An empty node at the lost node's address joins without this check" | It states an open loss, which `old_disk_beside_an_emptied_one_answers_no_read` shows. The old limit for two lost disks already allowed it. |
| A forced removal after a reboot can need a recovery | Less availability, for the detection of an old disk. |
| A founder with peers does not start without another node in `--join` | Less availability, for the same reason. |

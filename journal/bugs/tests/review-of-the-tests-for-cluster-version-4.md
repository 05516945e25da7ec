# Review of the tests that changed with cluster version 4

A model that wrote none of the changes compared each changed or deleted test with its version in release 0.3.0. It then disabled
28 parts of fixes through an environment variable in an uncommitted build.

## Findings

| Test | Finding | Action |
| --- | --- | --- |
| `upgrade_ignores_witnessed_stop.py`, deleted | **Its loss is back** if the "dead" member of a stopped upgrade is a partitioned process of 0.2.0, and an upgraded node returns from its image with 0.2.0. The two counted 50 of 100 points and acknowledged writes. With that member really stopped, nothing served. | Stated as an undecidable case: release 0.3.0 waited for that member, which an upgrade beside a dead one cannot do. |
| `deletion_by_filter_keeps_*` | It no longer covered a collection that was restored below version 3. | The original test is back, on a failpoint. |
| `relocation_bounds_the_log_*` | Its crashes no longer covered the batches of 0.2.0. | A second run changes the format halfway. |
| `real_misses_after_overwrites_*` | Its workload was tuned until it passed. | [Replaced](weakened-recall-test.md). |
| `version_below_the_minimum_rises_before_any_other_change` | It passes without the leader's guard, because no other command is pending. Only a script checked that a node refuses clients. | Two tests in `minimum_version.rs`. |
| `training_replaces_a_forged_rotation_*` | It passes without the training for an inconsistent codebook, because that forgery also causes drift. | A test forges only the origin. |
| Removed nodes that still run | Only `recover metadata` had a test of their exit. | One for `recover without-peer`. |
| Four refused resharding operations | No test. | Added. |
| `recoveries_of_one_map_share_none_*` | Weaker by design: the ids of two founders were disjoint by construction, and now are so with high probability. | None. |
| Random simulation | It skips four checks fewer. No seed upgrades a map of version 1 or 2 that has data; only the fixtures and two scripts do. No operator uses `--assume-current-disk`. | None. |

The other changes are as strict as before, including the replacements for a damaged WAL entry, outdated recovered metadata and a single close
match. The other deleted tests exercised only deleted code, or a rolling upgrade from 0.2.0. A script without a verdict now fails instead of being skipped.

## Seen to fail without their fix

| Disabled | Failing tests |
| --- | --- |
| Verification of codebooks, or the scan under an inconsistent one | `forged_rotation_does_not_lower_recall_*` (0.555), `codebook_with_a_forged_derived_field_*` |
| Scans for sparse queries | `queries_of_few_terms_keep_their_recall` (0.864) |
| The proof of ancestry, or keeping a replica without an origin | `replica_of_a_missing_collection_is_kept_*` |
| Deleting the replicas of a deleted collection | `outdated_files_of_a_deleted_collection_*`, `late_node_deletes_a_replica_of_a_deleted_collection` |
| Only its tombstone | Neither of those, but `replica_that_the_recovered_map_lacks_*` |
| The wait for a majority, or the record of a shard recovery | `retired_replica_is_kept_if_*` |
| Aliases and `write_consistency_factor` | `undocumented_aliases_*`, `write_consistency_above_*`, `write_consistency_factor_is_*` |
| Keeping the id of an only metadata voter | `only_metadata_voter_keeps_its_id_*`, `late_rejection_of_the_only_*`, `forked_log_is_replaced_*` |
| Its fork marker | The last two, and `voter_that_has_reused_*` |
| The minimum version of a handshake | Three tests in `protocol_versions.rs` |
| The rise to version 3 | `version_below_the_minimum_*` |
| The probes before a directory's upgrade, or that whole step | `old_cluster_version_serves.py` |
| The fence of a repeated index change | `retry_completes_the_fence_*`, although shard leaders also complete fences at version 3 |

The new tests of deletions by filter, the minimum version, the forged origin and resharding fail without their fixes too.
Not tried: `stop_of_release_0_2_0_is_no_evidence_*`, whose fix is the absence of code, and the new tests of relocation and `recover without-peer`.

[Two later changes of preconditions](preconditions-depended-on-the-schedule.md) hide no regression. Without its new setup, `return_or_removal_of_the_fenced_voter_*`
finds no metadata leader in 5 of 48 seeds, and in 3 of 48 on release 0.3.0. It no longer reaches that state.

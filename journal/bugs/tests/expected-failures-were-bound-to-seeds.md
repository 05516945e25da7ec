# Expected failures were bound to seeds

**Found by** a model-run review of the tests.

**How it showed.** Three open bugs had only a seed of the random fault test, and a fourth had no test. Any change of the
schedule could hide them, and would then fail CI with "test did not panic".

**Fix.** Each seed was replayed on 514a9d9c, where all four still fail, and its state was rebuilt as a scripted test in
`recovery/lasting_outages.rs`. All four began as expected failures.

| Seed | Cause | Scripted test |
| --- | --- | --- |
| 9274 | The leader logs the final configuration of a voter change that removes it. No other voter has that entry, one is replaced by an empty disk, and the rest elect nobody. No replica waits for a report, so `status` has no remedy | `status_names_a_remedy_after_a_crash_during_a_voter_change` |
| 8233 | A survivor has a marker in `metadata/ignored-peers/` for the founder of the recovered group. It fetches no map from it, and can verify that peer only through the lost metadata group | `survivor_that_ignores_the_founder_receives_the_recovered_map` |
| 13774 | The flood only made a disk slow. A rebooted replica loaded for 3 s, during which its witness was rolled back and left its id. The third replica needed a checkpoint. The replica waits for the witness, whose replacement is refused because the shard has no running majority | `confirmed_disk_serves_after_its_witness_is_rolled_back` |
| 11534 | The overview has no field for a node's memory | `status_reports_a_node_whose_points_fill_its_memory` |

**A wrong guess.** The first script for 9274 only swept the time of the crash over 12 ms, and found a leader or a remedy every
time. It fails once the new voter stops before the decision, and the lost voter's host starts with an empty disk.

**Limit.** The test of 8233 writes the marker itself, instead of abandoning a removal.

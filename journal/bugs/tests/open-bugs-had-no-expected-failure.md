# Open bugs had no expected failure, and scripts could hide a fix

**Found by** a model-run review of the known issues. Most entries had no test, three bugs had no entry, and each script could pass or repeat its setup without failing CI.

## Expected failures

The entries now name their tests. An expected failure also "passes" for a wrong reason, or for one schedule only. So each simulated one ran with five seeds, and most without their trigger.

| Attempt | Result |
| --- | --- |
| Pages after a change of replicas | The bug shows, but in only 0 to 4 of 120 pages, depending on the seed. The test was dropped. The tenth page of the other two cases changes for 6 to 13 and for 91 to 95 queries. |
| A distant filter at version 4 | It has a recall of at least 0.996 among 200,000 vectors, so it needs the million of its report. A deep ranking shows the old rules instead, at 0.88. |
| `estimated_recall` beside an unindexed filter | With the calibrated budget, the recall was 1.0. With a budget set by hand, it is 0.97 and the estimate stays above 0.99. |
| Reads during a move on disks of 1 to 10 MiB/s | Their p99 rose by at most a tenth, so that test must pass. The simulator has no CPU time, which the measured cases need. |
| Small reads during a move on a slow network | No effect, because the simulator lets single packets pass. The p99 of reads of 5 kB rises from 9 to over 200 ms. |
| The loss of a rack, with the CPU model of `search_capacity.rs` | Three nodes serve 1,500 searches/s. Two fail 14 to 39% of them, and none up to 1,300/s. |
| A power loss after an aborted transfer | It had only been inferred from the code. It shows once the new failpoint `cluster.submit_restrictions` delays the command. |
| A drain during a split reports no replicas, and `remove` fails | It no longer shows, at any of three stages: both count the same replicas. `node_that_a_drain_reports_as_empty_during_a_split_can_be_removed` must pass. |
| An old shard is not rebuilt after the decision of a split | True, and no bug: its children are, as `split_and_rebuild_finish_when_a_node_dies_at_any_step` shows. |

These parts of entries still have no test: the differences that need a Qdrant server, an archived entry that exhausts the memory, a disk's limit on requests, late collection changes after the loss of a rack, and the other rules below version 5.

## Strict scripts

The scripts of `deterministic_scripts.toml` run once, and must show their bugs. Each did in at least 10 of 10 runs, on four shared CPUs at a load average of 50 to 100.
`old_founder_with_old_settings` depended on a start within 3 s, and now keeps its partition until the founder is ready.

| Unchanged | Why |
| --- | --- |
| `orderly_restart_without_metadata_quorum` | It showed its bug in 15 of 15 runs, but needs a metadata commit within the timeout of a stop. |
| `removed_voter_confirms_old_disk` | It passed 10 of 10 runs. Sleeps set its trigger, and [select one of two outcomes](script-expected-service-without-a-majority.md). |
| The scripts that fill the memory | Their outcome depends on the allocator and on the timing of flushes. |
| The other fixed bugs | Ten runs cannot exclude a failure rate of 1% per script, which would fail half of all CI runs. |

# A metadata recovery reused the versions and ids of a skip

**Found by** an independent, model-run test of the metadata fixes.

**How it showed.** A node was down while the voters skipped versions. They were then lost, and it ran `recover metadata` and acknowledged
a collection. When a lost node returned, the survivor adopted its map, and the collection was gone.

**Cause.** A skip and a recovery both added 10^9. The lost node had the higher version, and an id that did not count as removed.

**Fix.** A recovery adds 10^12. It stores a checkpoint and logs no command, so no replay changes.

**Test.** `recovery_reuses_no_version_or_id_of_a_missed_skip`, and `histories/recovery_reuses_skipped_versions.py`.

**Cost.** Ids have 13 digits after a recovery. They stay below 2^53 for 9,000 recoveries.

A recovery on a node that had missed another *recovery* [still collided with it](second-recovery-reused-ids.md). That fix has raised the cost.

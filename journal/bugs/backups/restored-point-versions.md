# The version of a restored point fell with its next write

**Found by** an independent, model-run test of suspected bugs. The manual had stated it as a limit.

**Symptom.** A point had version 101 after a restore, and 2 after the next write.

**Cause.** A version is a log index, and a restored group starts a new log.

**Fix.** A restored group adds the highest restored version to its log indexes, in versions and operation ids. Each founder
computes that offset from the same points, and checkpoints carry it to later replicas. The snapshot's own log index would
not do: a shard that an earlier release restored has versions above it. The map records the first restore of cluster
version 3, so that all founders choose the same rule even if the version rises during a restore.

**Tests.** `versions_keep_rising_after_a_restore`, which failed before the fix.
`deletion_by_filter_keeps_a_point_that_changes_to_its_restored_version` needs a repeated version, and now runs in cluster version 2.

**Cost.** Restored groups write version 2 of the checkpoint state. Groups that were restored earlier keep their numbering.

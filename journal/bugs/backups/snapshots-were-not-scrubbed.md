# Snapshots were not scrubbed

**Found by** a model-run review of the documents, and then shown in simulation: after a move, a flipped bit made a
snapshot unreadable, although the replicas had the same file intact.

**Cause.** The scrub read only the files of open replicas, and so only the part of a snapshot that one still linked.

**Fix.** A second loop reads each local snapshot once per interval, and overwrites corrupt chunks from the shard's
replicas. A file that no replica has any more is an only copy, so it is reported in the log and cannot be repaired.

An independent, model-run test then found that appended bytes stayed, because they are in no chunk. The scrub now truncates
them. It still only reports a corrupt manifest, which the replicas replace at their next flush.

**Tests.** `scrub_repairs_a_snapshot_from_the_replicas` and `scrub_removes_appended_bytes_from_a_snapshot_file`.

**Cost.** A file is read once more per interval for each snapshot that links it, at the lowest I/O priority.

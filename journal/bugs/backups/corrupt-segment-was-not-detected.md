# Only a restore found a corrupt segment

**Found by** the author of the archive, and reproduced by an independent, model-run test. `backup verify` returned `valid`, and the time
stayed in a window.

**Cause.** Nothing else read the segments.

**Fix.** The verification of a scheduled backup reads the segments until the next backup. Two corrupt reads write a marker beside the
segment, which then counts as missing, so the schedule takes a backup. A verification removes the marker of an intact segment.

**Cost.** A verification also reads the log, on one node. Nothing reads the segments periodically, as for the files of old backups.

**Tests.** `verification_finds_a_corrupt_segment_and_the_schedule_ends_its_gap`.

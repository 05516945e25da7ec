# A scheduled backup blocked the deletions of release 0.3.0

**Found by** an independent, model-run test. Beside another cluster's scheduled backup, `DELETE /backups/NAME` of 0.3.0 got 500 and removed no file.

**Cause.** A deletion reads every plan of the store. A plan with a tagged field has format version 2, which 0.3.0 refuses. By reading, 0.4.0 likewise refuses a plan with an analyzer of cluster version 5.

**Fix.** Both releases ignore the bytes after a positional plan. From cluster version 5, such a plan comes first, with the list of files, and the tagged one follows without that list. An earlier
release sees a scheduled backup as a manual one. If it cannot decode the index, it gets one without manifests, which it refuses to restore.

| Option | Result |
| --- | --- |
| Another prefix for new plans | An earlier release would delete the files that they share with its own backups. |
| A second object with the new fields | Two writes per plan, and earlier releases would leave it behind. |
| The positional plan for every index | Not possible for one that 0.4.0 introduced. 0.4.0 restores it only from format version 2, and 0.3.0 reads only version 1. |

**Cost.** Release 0.4.0 cannot restore to a time from a scheduled backup of cluster version 5. It does not know the segments and stamps of that version either. Backups with a vector kind or an index of 0.4.0 still block 0.3.0.

**Tests.** `earlier_releases_decode_the_files_of_a_plan_of_cluster_version_5`, and `backups/schedule_blocks_old_deletions.py` with the real release.

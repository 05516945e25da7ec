# A scheduled backup blocks the deletions of release 0.3.0 (open)

**Found by** an independent, model-run test. Beside another cluster's scheduled backup, `DELETE /backups/NAME` of 0.3.0 gets 500 and removes no file.

**Cause.** A deletion reads every plan of the store. A plan with a tagged field has format version 2, which 0.3.0 refuses. 0.4.0 likewise refused a plan with an analyzer of cluster version 5.

**Attempt.** Both releases ignore the bytes after a positional plan. So such a plan came first, with the list of files, and the tagged one followed. With that, the deletion of the real 0.3.0 succeeded. It was withdrawn for scheduled backups:
0.4.0 reads the link to the archive only from format version 2, and a standby of that release got 500 for a restore to a time. 0.3.0 reads only version 1, and both read the same object.

| Other option, rejected by reasoning | Result |
| --- | --- |
| Another prefix for new plans | An earlier release would delete the files that they share with its own backups, and 0.4.0 would not find them. |
| A second object with the new fields | 0.4.0 does not read it. |

**Fixed part.** That form remains for a plan with an index of cluster version 5, which no earlier release can restore anyway. They now see its files, and an index without manifests.

**Tests.** `earlier_releases_decode_the_files_of_a_plan_of_cluster_version_5`. `backups/schedule_blocks_old_deletions.py` shows the open case.

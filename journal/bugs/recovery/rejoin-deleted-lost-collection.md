# A rejoin deleted the last copies of a collection that a metadata recovery had lost

**Found by** an independent, model-run check of the fix in [outdated-files-deleted-after-recovery.md](outdated-files-deleted-after-recovery.md).

**Symptom.** A collection was created while the third node was down. Both of its nodes got a corrupt WAL, and `recover metadata` ran on the
third. Both then rejoined, and deleted their replicas, although the manual promises `orphaned/`.

**Cause.** The check before the deletion of `outdated/` examined only the shards of the current map.

**Fix.** The files are also kept if a recovery follows their map and the current map lacks one of their shards. Without a complete map
of their own, they are kept if the cluster has ever been recovered.

**Test.** `removals/rejoin_deletes_lost_collection.py`.

**Cost.** After a metadata recovery, an operator must delete the files of a rejoined node more often.

**Remaining.** A recovery by 0.2.0 has the same version gap as the replacement of a metadata voter, so it does not count. If a first start has
overwritten the node's map, the files are still deleted: `removals/rejoin_after_recovery_by_old_release.py`. Not tried: counting every gap,
which would keep the files after most rejoins, or storing no map in a start that fails.

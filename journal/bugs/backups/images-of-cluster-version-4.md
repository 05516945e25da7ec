# Disk images of cluster version 4 hid a second history

**Found by** an independent, model-run test. After a return to images from before the upgrade, a restore to a lost time had 200 of 400 points, or one shard of each history. An idle staging copy of such
images made `latest` from the store alone return the images' data.

**Cause.** Only cluster version 5 recorded a restart in the archive, and the first round of an image precedes the rise. An idle shard then covered all times.

**Fix.** A leader of this release uploads its `resume` segment at version 4 too. Release 0.4.0 already reads past one. If another node must upload for it, the segment is omitted.

| Rejected by reasoning | Why |
| --- | --- |
| A `resume` segment at the rise | An idle original beside an upgraded copy would then restore the copy's data. |
| A refusal of each idle leaf beside a committed sibling | An idle original could no longer restore its own times beside a copy. |

**What remains.** If release 0.4.0 itself runs on the images, then until this release restarts their leaders, the archive is that of an idle original beside a copy. `backups/old_release_on_images_restores_other_time` shows it.

**Test.** `return_to_old_disks_of_cluster_version_4_leaves_a_gap_without_a_write`.

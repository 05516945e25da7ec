# The backup store

## Problem

Backups share files, and deleting one must never damage another. That includes a backup that is
running, perhaps in another cluster, and a deleting process that pauses before its last request.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| One object per hash, with a lock or a grace period | A paused deleter can remove an object that a later backup uses. |
| A lock in the shard map | The store outlives the cluster, and clusters share it. |
| A server-side copy of all shared files | Saves the upload, but not the storage. |
| One key per uploader and hash, plans and tombstones | Chosen. |

A key that has become garbage is never used again, so a delayed removal is harmless. The comment in
`crates/backup/src/store.rs` gives the ordering argument. The costs are one permanent empty object
per deleted backup, and a full upload if the parent is deleted just before the plan is written.

`object_store` follows HTTP redirects and has no option against it, so the server supplies its own
HTTP client (F25).

## Measurements

200,000 points of 256 dimensions, 4 shards, 3 replicas, 4 nodes. A full backup has 266 MB. A
development build ran on a shared machine with a load average above 100.

Share of the bytes uploaded by three successive backups, each after 2,000 random points received
new vectors and payloads:

| Run | First | Second | Third |
|---|---|---|---|
| 1, SeaweedFS | 1.0% | 1.1% | 1.1% |
| 2, SeaweedFS | **10.7%** | 1.0% | 1.3% |
| 3, directory | 1.0% | 1.1% | 1.2% |
| 4 and 5, directory, with deferred merges | 1.0% | 1.1% | 1.1% |

The outlier did not recur in run 3, which listed the uploaded files, so its cause is inferred. Its
extra 26 MB match the index files of two shards, and the merge policy let 500 new rows trigger the
rewrite of all of them. A checkpoint now rewrites at most 8 times its new rows, until a table has
more than 8 small files. Two runs do not prove the gain. A merge, a compaction or a new codebook
between two backups can still exceed 10%.

In runs 1 and 2, a further backup ran during upserts, deletes and searches (about 900 and 1,000
points/s), with no failed request. The cluster was killed and its disks were deleted. Three new
nodes restored it in 3.0 s and 3.9 s, already indexed. No write acknowledged before the backup was
missing, and no deleted point returned. The new cluster's first backup uploaded 0.02%.

## Rebuilds from a backup

`rebuild_takes_its_bulk_from_a_backup` checks in simulation that replicas supply under 35% of the
chunks. The effect on latency and duration was not measured. `--rebuild-from-backup` is therefore
off by default: a store can be slower than a peer, and may charge for downloads.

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

Sizes of tens of terabytes are in [large backups](large-backups.md).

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
more than 8 small files. Two runs do not prove the gain, and
[a longer series](#110-successive-increments) shows that single backups still exceed 10%.

In runs 1 and 2, a further backup ran during upserts, deletes and searches (about 900 and 1,000
points/s), with no failed request. The cluster was killed and its disks were deleted. Three new
nodes restored it in 3.0 s and 3.9 s, already indexed. No write acknowledged before the backup was
missing, and no deleted point returned. The new cluster's first backup uploaded 0.02%.

## 110 successive increments

`crates/storage/tests/storage/increments.rs` simulates one such shard at 1/10 scale, and counts the new
bytes of each checkpoint after 1% of the points, chosen at random, were replaced.

| Policy | Mean | Maximum | At 10% or more | Mean stored size |
|---|---|---|---|---|
| Deferred merges (kept) | 3.7% | 15.4% | 7, first the 26th | 7.97 MB |
| Index files of at most 1/8 of the rows | 3.7% | 17.6% | 7 | 8.02 MB |
| The same, and compaction of the worst extent when 1/6 of the log is dead | 3.2% | 10.9% | 1 | 8.20 MB |
| The same, and record files from 2 MiB instead of 4 MiB | 3.2% | 10.2% | 1 | 8.21 MB |

So the main cause is compaction, not index files: uniform updates take all extents to their garbage
limit at about the same time. A limit on the whole log spreads that work, but retains more garbage.
No variant met the target for every backup, so none was kept.

## Rebuilds from a backup

`rebuild_takes_its_bulk_from_a_backup` checks in simulation that replicas supply under 35% of the
chunks. The effect on latency and duration was not measured. `--rebuild-from-backup` is therefore
off by default: a store can be slower than a peer, and may charge for downloads.

# Checkpoints and restores in the disk account

It extends [disk-space-admission.md](disk-space-admission.md).

| Problem | Rule | Rejected |
| --- | --- | --- |
| The account knew unflushed records, but not the point and index files of the next checkpoint. A text index can be many times its payloads, so the checkpoint had to omit it. | Each replica reserves half the resident size of its unsaved rows, until their checkpoint is written. | Preallocated files: they are named by their content, and shared with snapshots. |
| A checkpoint of deletions waited for the space to rewrite a mostly obsolete file, so nothing was freed. | After two failures below a quarter of the reserve, it skips all optional rewrites. It also omits an index whose unshared files are over half obsolete, which a later checkpoint writes into the freed space. | Counting obsolete rows as free space [failed before](../bugs/disk-space/obsolete-index-rows-blocked-checkpoints.md), because it also omitted the files that snapshots keep. |
| One full disk aborted a restore. | A founder without space reports that, and the driver completes with a majority. The founder later copies its replica, like one that was down. | A majority per shard: three nodes that each fit two thirds of the shards would all end up full. A node that refuses one shard counts for none. |

The reports need cluster version 4. Below it, a full disk still aborts the restore. So does a lack of memory at any version, because a voter copies its replica whatever its size.

## Still open

- The WAL stalls if another program takes each byte that the node frees. Only checkpoints into preallocated files would end that.
- A restart forgets the files of an omitted index that a snapshot keeps. That needs a manifest that lists a partial index.

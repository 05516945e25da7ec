# The last copy of a recreated shard was deleted from `outdated/`

**Found by** a model-run reading of the code, and confirmed on five server processes.

**How it showed.** Both nodes of a shard had a corrupt WAL and intact checkpoints. `recover shard` recreated the shard empty. A node that
then rejoined moved its files to `outdated/`, and deleted them at once.

**Cause.** The files were deleted once no shard had a replica on a removed node. A recovery meets that condition without a rebuild.

**Fix.** Before either deletion, after the rebuilds or for their space, the node compares the founders of its former shards in the quarantined
`shard-map` with the current ones. If they differ, it moves the directory to `orphaned/`. Without a readable
`shard-map`, it does so if any shard has a single founder, as a recreated one has.

| Rejected option, by reasoning | Reason |
| --- | --- |
| Compare with the map of the join | The recovery can precede the join. |
| Keep the files unless a majority of the former replicas remains | Ordinary moves and rebuilds would leave a node's whole data on its disk. |

**Tests.** `outdated_files_are_kept_after_their_shard_is_recreated_empty` and `removals/rejoin_deletes_last_copy.py`.

**Cost.** An operator must delete the directory, and a rebuild that needs its space waits for that. A disk that predates the restore
of one of its shards is kept too. No command reads the kept files.

**Remaining.** The map does not record a recovery from a survivor, so the files are then deleted, even with writes that the survivor lacked.
`outdated_files_are_kept_after_a_recovery_from_a_lagging_survivor` is an expected failure.

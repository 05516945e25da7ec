# The last copy of a recreated shard was deleted from `outdated/`

**Found by** a model-run reading of the code, and confirmed on five server processes.

**How it showed.** Both nodes of a shard had a corrupt WAL and intact checkpoints. `recover shard` recreated the shard empty. A node that
then rejoined moved its files to `outdated/`, and deleted them at once.

**Cause.** The files were deleted once no shard had a replica on a removed node. A recovery meets that condition without a rebuild.

**First fix, incomplete.** The node kept the files if the founders of one of its former shards had changed. A recovery from a survivor
keeps the founders, so the files were still deleted, even with writes that the survivor lacked.

**Fix.** Each recovery keeps at most half of the voters. Before either deletion, after the rebuilds or for their space, each former shard must
therefore still have a majority of its former voters. Those are the voters in the map of the join if the old replica still voted there, and
else those in the quarantined `shard-map`. Without a readable `shard-map`, each other shard needs a majority of at least two founders.
Otherwise the directory moves to `orphaned/`.

A first version trusted any readable `shard-map`, and its test still lost the files: the start before the rejoin had replaced the damaged
map with one that lacked the replica. Rejecting only older maps failed too. A map that does not list every replica directory now counts as unreadable.

| Rejected option, by reasoning | Reason |
| --- | --- |
| Compare only with the map of the join | The recovery can precede the join. |
| Compare only with the quarantined map | A disk image from before another node's rebuild would be kept, and could block its own rebuild. |
| Record each recovery in the map | It needs a new command and a second map format within cluster version 3, and misses all earlier recoveries. |

**Tests.** `outdated_files_are_kept_after_their_shard_is_recreated_empty` and `removals/rejoin_deletes_last_copy.py`. These failed after the first fix:
`outdated_files_are_kept_after_a_recovery_from_a_lagging_survivor`,
`outdated_files_without_a_readable_map_are_kept_after_a_recovery_from_a_survivor` and
`outdated_files_of_a_recovered_shard_are_not_deleted_for_another_rebuild`.
`outdated_files_are_not_deleted_early_without_an_intact_majority` and `old_disk_is_deleted_although_another_replica_was_rebuilt_since`
cover unchanged behavior.

**Cost.** An operator must delete the directory, and a rebuild that needs its space waits for that. The files are also kept if a restore,
moves or rebuilds have replaced half of a shard's voters, which one replacement does for a shard of two. If the quarantined map lacks a
replica, as after a rebuild that preceded the start, any shard with one founder or without most of its founders keeps them. No command reads the kept files.

**Open regression.** An independent, model-run check found that the files are kept needlessly if a collection was deleted while the node was
down, and any shard has one founder. The stored map then lacks a replica, and a replica's id does not name its shard. On a disk that is
more than half full, the rebuild waits, and the log names the remedy. The fix stays, because the loss was worse. No narrower rule was tried.
`removals/outdated_files_block_rebuild.py` is an expected failure.

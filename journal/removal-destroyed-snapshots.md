# The removal of a drained node destroyed snapshots

**Found by** a model-run review of the documents, and then shown in simulation: the removal succeeded without
`force`, although the node had the only copy of a listed snapshot's files.

**Cause.** A drain moves replicas only, and a removal counted only replicas.

**Fix.** `ShardMap::check_holder_removal` refuses the removal while the node holds files of a published snapshot or a
running restore. The map does not know the holders of an unpublished snapshot, so a creation checks them after
its publication, and fails if one has left. Moving the files in a drain was not built.

**Tests.** `drained_node_is_not_removed_while_it_holds_a_snapshot` and
`snapshot_fails_if_its_holder_is_removed_before_its_publication`.

**Cost.** The operator must delete such snapshots before the removal, or force it.

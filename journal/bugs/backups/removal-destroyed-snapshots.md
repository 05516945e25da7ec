# The removal of a drained node destroyed snapshots

**Found by** a model-run review of the documents, and then shown in simulation: the removal succeeded without
`force`, although the node had the only copy of a listed snapshot's files.

**Cause.** A drain moves replicas only, and a removal counted only replicas.

**Fix.** `ShardMap::check_holder_removal` refuses the removal while the node holds files of a published snapshot or a
running restore. The map does not know the holders of an unpublished snapshot, so a creation checks them after
its publication, and fails if one has left. Moving the files in a drain was not built.

At first only the coordinator of the removal made that check. An independent, model-run test paused it after the check,
published a snapshot, and lost it. From cluster version 3, `Command::Guarded` repeats the check when the removal applies.
Below that version the race remains, because older nodes apply the command unconditionally.

**Tests.** `drained_node_is_not_removed_while_it_holds_a_snapshot`,
`removal_command_is_refused_if_a_snapshot_was_published_after_its_check` and
`snapshot_fails_if_its_holder_is_removed_before_its_publication`.

**Cost.** The operator must delete such snapshots before the removal, or force it.

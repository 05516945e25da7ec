# A late node kept retired replicas

**Found by** reading: it was the recorded cost of [the version skip](../membership/down-node-forks-map.md). An independent, model-run test showed it
on real processes after the automatic replacement of a disk, and also on nodes that were up.

**Symptom.** A node was down during a skip, and its replicas were rebuilt elsewhere. It moved them to `orphaned/`, where they took
space until an operator deleted them.

**Cause.** The first garbage collection after a gap in the versions kept every retired replica, because it may be an only copy.

**Fix.** The node compares the new map with its last one before the skip. It deletes a replica if a majority of that replica's group
still votes, and the shard had no transfer. Each write of the group is then on a current replica. It also deletes a replica that was
already retired before the skip. A recovery still keeps all.

That was not enough: `replaced_disk_orphans_retired_replicas.py` still failed in two of three runs with a skip, probably because
the replaced disk was in the same groups. The node therefore also deletes such a replica if the map has a replica from before the skip
that its earlier map lacks. That map is then no lost version. Test: `late_node_whose_map_predates_a_surviving_replica_keeps_no_retired_one`.

**Rejected.** Recording the last replica id before the skip, and deleting all up to it. A move can start before the lost versions and
complete in them. Its target then has such an id, and the only copy.

**Tests.** `late_node_deletes_a_replica_that_was_rebuilt_elsewhere` and `replica_that_was_retired_just_before_a_skip_is_deleted` failed before the fix.
`late_node_keeps_an_only_replica_that_moved_to_it_in_lost_versions` covers the opposite case.

**Cost.** One more map in memory after a skip.

**Not fixed.** Without that evidence, the node keeps the replicas of a deleted collection. The map has no record of deletions, so it can look the same if the
creation was lost, and then these are the only copies. `late_node_deletes_a_replica_of_a_deleted_collection` shows it as an expected
failure. The node also keeps a replica if half of its group has changed, or if it restarts between storing the map and the deletion.

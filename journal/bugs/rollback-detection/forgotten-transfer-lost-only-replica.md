# A forgotten transfer cost a node its only replicas

**Found by** an independent, model-run test of the fix in [rejected-stamp-lost-only-replica.md](rejected-stamp-lost-only-replica.md), on three real nodes.

**How it showed.** A node's WAL lost the records of a changed replication factor. After a rise, the node gave up its id, and
with it the only replicas of another collection. After a fall to 1, the remaining replica waited for its dropped peers for good.

**Cause.** Two checks in the supervisor treated a log that contradicts the map as an old disk, whatever else the node held. A
log with dropped voters had no check at all, and retired replicas send no report.

**Fix.** With an only replica, each contradiction is a truncation that the operator accepts. A replica that has forgotten added
voters stays passive, and learns them from their reports. One without a log is copied again, and runs the old-disk check. One
that has forgotten a drop takes the map's voters as a decision. A detected truncation also overrides `--assume-current-disk`.

The test of the drop failed after that fix, and showed a third cause. A rejected stamp was judged by the map of the old disk, in
which the replica still had peers. The node now first fetches the newest map of its peers.

**Tests.** `only_replica_survives_forgotten_transfers_of_other_shards` and
`only_replica_continues_after_forgetting_the_drop_of_its_peers`.

**Cost.** A rejoin begins after one map fetch. The node is passive meanwhile.

# A node with a truncated WAL gave up its only replicas

**Found by** an independent, model-run test of the fix in [damaged-wal-end.md](../wal/damaged-wal-end.md), on three real nodes.

**How it showed.** A node's WAL lost records of a replicated collection. After the advised deletion of `wal-summary`, the node
gave up its id, and with it the only replica of another collection.

**Cause.** Its peers knew a later log position and rejected its stamp. A rejected node kept its id only for a replica that had
already passed the old-disk check, and a sole voter passes it only after the peers have accepted the stamp.

**Fix.** A rejected node with an only replica writes `wal-truncated`, and waives no voter. Once the operator deletes the file, its
other replicas catch up under the same id, and the only replicas serve. Each repeated rejection is judged by the newest map, so a
node whose old map was wrong about an only replica still rejoins. An only replica with a running transfer also waits for its
cancellation, because the target may have applied the lost entries.

The first version did not count a replica in a transfer as an only replica. A review of the scheduler showed that a transfer can
start while the node waits, which would have made it rejoin.

The same test suspected that the automatic removal of `wal-truncated` left the flag in memory set. The code confirmed that; no
failure was reproduced. Both ways to remove the file now end in one state change.

**Tests.** `only_replica_continues_although_peers_know_a_later_stamp` and `only_replica_waits_for_the_cancellation_of_its_transfer`.

**Cost and limits.** The node's replicated shards also wait for the operator. It still gives up its id if it is the only
metadata voter and all its only replicas are in transfers. See [late-rejection-lost-only-replica.md](late-rejection-lost-only-replica.md) for a rejection after a waiver.

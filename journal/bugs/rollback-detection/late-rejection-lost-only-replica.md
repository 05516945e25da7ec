# A late rejection of an old disk cost a node its only replicas

**Found by** the fix in [rejected-stamp-lost-only-replica.md](rejected-stamp-lost-only-replica.md), which listed it as a limit.

**How it showed.** A node started from an old disk while the only peer that knew a later stamp was down. When that peer returned, the
node moved its files to `outdated/`. Its join was then refused for good, because a shard had no majority without its former id.

**Cause.** After a waiver, every rejection meant a rejoin: a running group cannot return to the old-disk check.

**Fix.** A node with an only replica stops its groups, writes the rejection into `wal-truncated`, and restarts under its id. The next
process begins as a rejected one, whatever its sequence, so all replicas repeat the check and the only replicas wait for the operator.

It still rejoins if the newest map shows that an active sole voter is no only replica. That one may have applied entries that its
shard lacks. Any other replica committed only with a peer, which keeps those entries after a rejoin too.

**Rejected by reasoning.** `recover shard` from `outdated/`. The refused node is no member, so no command reaches it, and the
writes after the last checkpoint would need a second replay path.

**Test.** `only_replica_survives_a_rejection_that_arrives_after_it_has_served` fails without the fix. Its first version had three
nodes, and never reached the waiver while the witness, a metadata voter, was down.

**Cost and limits.** One restart, and all shards of the node wait for the operator. The only replica has served its old state until the
rejection. A node that is also the only metadata voter still gives up its id.

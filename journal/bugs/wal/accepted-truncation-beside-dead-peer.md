# Accepting a truncated WAL had no effect beside a dead peer

**Found by** an independent, model-run test of the fix in [rejected-stamp-lost-only-replica.md](../rollback-detection/rejected-stamp-lost-only-replica.md), on two real nodes.

**How it showed.** The peer that had rejected the stamp died before the operator deleted `wal-truncated`. The node stayed
passive, and the forced removal of that peer timed out.

**Cause.** Only a further verdict ended a rejection. By reading, three nodes had a second cause: a node that catches up waived
no voter, not even a removed one, so the metadata group could not commit the removal.

**Fix.** Each tick evaluates a pending rejection again. After the operator's acceptance, the usual evidence waives a voter.

**Test.** `acceptance_and_forced_removal_end_the_wait_beside_a_dead_peer`, with two and three nodes.

**Cost.** The acceptance and a removal together lose the writes that only the lost records and the removed node had.

# `status` did not name the transfer that kept an only replica waiting

**Found by** seed 11117 of the random simulation.

**How it showed.** The operator accepted the truncated WAL of a node with only replicas, as `status` proposed. Their shards stayed
`Unavailable`, and `status` named no remedy.

**Cause.** Such a replica also waits for the cancellation of its transfer, whose target may have the lost writes. Only the node's log said so.

**Fix.** The node reports each such transfer with its log damage, and `status` proposes `liveshard transfers cancel` with the risk.

**Test.** `only_replica_waits_for_the_cancellation_of_its_transfer`.

**Cost.** One more variant in a response that earlier releases never receive.

# A node without its disk was ready before its replicas were rebuilt

**Found by** an independent, model-run test of suspected bugs.

**How it showed.** The first node of a rolling restart returned with an empty disk and was ready after 0.1 s. The stop of the second
took the majority of every shard.

**Cause.** Readiness considered only the replicas of the new peer id. [readiness.md](../../decisions/readiness.md) had chosen that, to keep a coordinator in service.

**Fix.** Before its first readiness, a process waits until no shard and no metadata vote is on a predecessor. It stops waiting
after 10 s in which none of the remaining ones can be rebuilt.

The map does not record whom a join has replaced. The predecessors are therefore all removed nodes that still had a replica or a
vote in the map of the join, which the identity file keeps. That also covers a restart during the rebuild, a forced removal
before the join, and a replacement at another address.

**Tests.** `node_that_lost_its_disk_is_ready_once_the_next_one_may_stop` and
`node_that_lost_its_disk_does_not_wait_for_a_rebuild_without_a_majority`.

**Cost.** A load balancer omits the node for the whole rebuild. So it does for an additional node that joins during such a rebuild.

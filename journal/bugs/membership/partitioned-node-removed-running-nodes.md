# A partitioned node removed running nodes

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** `remove --force` through a node in the last second of its partition removed a running node with an only replica.
`recover shard` through a node whose links returned one after another removed all three nodes of a healthy shard, and recreated it empty.

**Cause.** The answering node took its own view for the loss of those nodes, and the commands for lost nodes have no guard.
`recover metadata` compared the survivors' views, but only before inspections that can take seconds.

**Fix.** A node counts as lost only if its address answers no probe, a majority of the metadata voters answers, and none of them
reaches it (`cluster/src/liveness.rs`). Otherwise a removal is guarded or refused, and a shard's recovery is refused.
`recover metadata` has no such majority. It probes the addresses and asks the survivors again just before it stores the new map.

**A first fix was too weak.** [It asked the reachable voters](../network/forced-removal-beside-failed-link.md), and an isolated node reaches none.

**Tests.** `recovery/partitioned_coordinators.rs`, one for each command. `failed_forced_removal_is_not_completed_by_a_voter_with_a_current_disk`
expected a 504 from an isolated voter. It now expects that refusal, and gets its 504 while a second voter answers for a while.

**Cost.** Up to 1 s for the probe of a silent address. Without a majority of the voters, a forced removal gets 503 and is not announced.

**Limit.** A node that stays cut off from all the others cannot be told from a lost one, and an isolated survivor cannot tell that the
others run. The operator must still stop them.

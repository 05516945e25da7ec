# A forced removal was judged by the cached map

**Found by** an independent, model-run test on real processes.

**How it showed.** Three nodes lost power within 200 ms of the creation of a collection with one replica. The two others returned, and `status` proposed
`remove --force` for its holder. In 8 of 10 runs the node was removed, and in four of those the request had got 400.

**Cause.** The creation was only in the survivors' metadata logs. The guard at the commit did refuse the removal, but each voter that had relied on
the announcement then submitted it without a guard.

**Fix.** Without a quorum, `RemovalRisks` asks the reachable voters for the maps that their whole logs produce, and checks all of them and the cached one. It needs
the answers of a majority, which has every committed command. Earlier releases answer through `InspectLogs`. The announcement now carries the guard, and so does its
marker file, so a voter submits the same command as the requester. A refused removal is abandoned as a refused join is: the node's maps stay ignored, and the leader skips versions.

**Cost.** One replay of the metadata log per voter, for each `status` during such an outage. A waiting voter of an earlier release still completes a removal
without the guard, so a refusal at the commit then gets 504 instead of 400.

**Tests.** `only_replica_that_no_cached_map_has_prevents_a_removal`, `waiting_voters_do_not_complete_a_removal_that_its_guard_refuses`.

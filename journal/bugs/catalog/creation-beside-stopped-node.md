# A collection that was created during a restart tolerated no failure

**Found by** an independent, model-run test of suspected bugs.

**How it showed.** A collection was created while one of three nodes was stopped. That node returned and was ready. The next one
lost its disk, and the shard needed `recover shard`.

**Cause.** Placement used only reachable nodes. The third replica needed a whole transfer, for which readiness does not wait.

**Fix.** If the reachable nodes are fewer than the replication factor, and their number is even, every shard also gets a founding
replica on one unreachable node. It votes once it has caught up, and its node is not ready before.

Beside an odd number, an absent voter would cost a tolerated failure until it returns: three running voters of four tolerate none.
A node that the node majority does not count gets no replica, because that would make a dead node count.

**Test.** `collection_that_is_created_during_a_restart_tolerates_the_next_one`.

**Cost.** The shard retains its log for the absent voter, and a node that never returns needs `remove --force`.

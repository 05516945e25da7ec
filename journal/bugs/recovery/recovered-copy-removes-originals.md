# A recovered copy of a data directory made the running originals exit

**Found by** an independent, model-run check of the fix for [duplicate node ids](../membership/duplicate-node-ids.md).

**How it showed.** A copy of peer 3 starts in isolation at another address, and `recover metadata` runs on it. The isolation
ends. At the next restart of the original peer 3, peers 1 and 2 exited as removed.

**Cause.** While peer 3 was down, its peers took the copy for the moved node. They adopted its map, whose version is higher by
1,000,000,000.

**Fix.** A node ignores a member that announces both a new address and a recovery that the node does not know. Making the copy
exit was rejected by reasoning: a recovered original that meets a stale copy sees the same, and must keep running.

**Test.** `recovered_copy_removes_no_node_of_the_original_cluster`.

**Cost.** A node that a real recovery has removed no longer learns that from a survivor whose address has changed. The survivors
still refuse it.

**Limit.** By reading, a node that later joins the recovered copy has an unknown id, and the originals believe it.

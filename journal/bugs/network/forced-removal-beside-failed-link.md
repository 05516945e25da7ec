# A forced removal through a node with a failed link took the last copy

**Found by** a model's reading of the code, and confirmed in the simulator.

**How it showed.** A node held the only copy of a shard, and ran. `remove --force` through a node that could not reach it, and had no
relay, removed it. Through any other node, the request was refused.

**Cause.** The answering node alone decided whether the target was lost, and a lost node is removed without a guard.

**Fix.** That node also asks the reachable metadata voters. If one still reaches the target after 1 s, the removal is guarded.
The request is the one that `recover metadata` sends, so every release answers it.

**Test.** `forced_removal_through_a_node_with_a_failed_link_keeps_the_last_copy`.

**Cost.** One call to each voter per forced removal, whose response has the map. A voter that does not answer delays it by 1 s.

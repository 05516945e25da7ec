# A rack with under half of the nodes had the node majority

**Found by** an independent, model-run test of racks, as a regression of [the new count](empty-nodes-took-the-node-majority.md).

**How it showed.** Eleven nodes were in racks of 5, 3 and 3. Two nodes of the smaller racks returned after their replicas had been
rebuilt. The failure of the first rack then stopped all writes, although six nodes were running.

**Cause.** The returned nodes were empty and did not count, so the first rack had five of nine.

**Fix.** If a rack is critical, the controller also counts reachable, active nodes of other racks, until none is. It adds no node if
that cannot succeed, or if the nodes with data would be no majority. The failure of all added nodes therefore stops no write.
An added node stops counting once it is unreachable, draining or unneeded. Each change takes the usual two steps.

**Rejected.** Counting every returned node would let empty nodes take the majority again. Moving replicas back copies data after every
outage, and does not help a cluster with few shards.

**Tests.** `writes_continue_after_a_smaller_rack_fails_beside_returned_nodes` fails without the fix.
`spare_nodes_count_only_while_a_rack_would_be_critical` checks the planner.

**Cost.** Two map versions when an added node fails or returns. In a split, the larger rack alone now refuses writes.

**A related observation.** Four of nine nodes were once seen to acknowledge writes 2 to 3 s after a split, and no script was kept.
Two causes are possible: [the lease](minority-acknowledged-writes.md), which no longer admits a write, or at least one empty node on the other side.

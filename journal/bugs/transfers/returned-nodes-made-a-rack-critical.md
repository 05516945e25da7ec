# A rack with under half of the nodes had the node majority

**Found by** an independent, model-run test of racks, as a regression of [the new count](../membership/empty-nodes-took-the-node-majority.md).

**How it showed.** Eleven nodes were in racks of 5, 3 and 3. Two nodes of the smaller racks returned after their replicas had been
rebuilt. The failure of the first rack then stopped all writes, although six nodes were running.

**Cause.** The returned nodes were empty and did not count, so the first rack had five of nine.

**Fix.** If a rack is critical, the controller also counts reachable, active nodes of other racks, until none is. It adds no node if
that cannot succeed, or if the nodes with data would be no majority. The failure of all added nodes therefore stops no write.
An added node stops counting once it is unreachable, draining or unneeded. Each change takes the usual two steps.

**Rejected.** Counting every returned node would let empty nodes take the majority again. Moving replicas back copies data after every
outage, and does not help a cluster with few shards.

**Tests.** `writes_continue_after_a_smaller_rack_fails_beside_returned_nodes` fails without the fix.
`spare_nodes_count_only_to_prevent_a_critical_rack_or_a_tie` checks the planner.

**Cost.** Two map versions when an added node fails or returns. In a split, the larger rack alone now refuses writes.

## Four of nine nodes had the majority

Four of nine nodes were once seen to acknowledge writes 2 to 3 s after a split. The first fix left that open. Once
[the lease](../membership/minority-acknowledged-writes.md) was gone, `reads_writes_and_failover_continue_without_a_metadata_quorum` failed and showed
a cause: one node was empty, so eight counted, and four with three metadata voters won the tie against five running nodes.

One more empty node now counts if the count is even, unless it makes a rack critical. Its failure matters only together with half of
the other nodes, and the rest is then a minority of the cluster. With two or more uncounted nodes, fewer than half of the processes can still
be the node majority. Otherwise empty nodes could take it.

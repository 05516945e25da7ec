# A second cluster of several nodes kept serving

**Found by** an independent, model-run test of consensus.

**How it showed.** Two of five nodes list only each other in `--join`, lose their disks, and start during a partition. They
found a cluster. Fifteen seconds after the partition, they were ready and answered 404 for an existing collection.

**Cause.** A second member made the cluster count as changed, and the conflict of such a cluster was only reported.

**Fix.** A node whose cluster has never had a collection refuses requests while another cluster lists its address. If its
cluster has had one, it fails `/readyz` while the other has a quorum, whatever its own size.

**Test.** `second_cluster_of_several_nodes_stops_serving_the_clients_of_the_first`.

**Cost.** An operator must empty these nodes, because only a sole member can prove that no change is in flight. A forgotten
node of an obsolete cluster can stop a new one on the same addresses until it is stopped; the error names it.

# A stopped upgrade took a partitioned member for a dead one

**Found by** a review, and on real processes by an independent, model-run test.

**How it showed.** Two of three nodes of 0.2.0 were upgraded while the third ran behind a partition. One of the two then returned to 0.2.0 on its image, and
formed a majority with the third. They counted 50 of 100 points, and acknowledged 50 others that were later lost.

**Cause.** The first start checked only the members that answered. The manual called the case undecidable, but a wait decides it.

**Fix.** A node changes its data directory only when every member has probed it with this release in the last 10 s, or is named in `--stopped-peers`. A peer that answers as a
member has passed that wait, and ends it too. So one node needs the flag, a dead member can return later, and moved nodes need only reach each other through `--join`.

**Rejected by reasoning.** The metadata leader could wait before it raises the cluster version, and `remove --force` would then need no new flag. But the upgraded nodes
would already hold elections. If one of them went back to its image, its majority would reuse their terms, and a later upgrade could overwrite its writes.
The dead member could not return, either.

**Cost.** An upgrade from cluster version 1 or 2 beside a dead member needs the flag. A waiting node answers no `status`; its log has the flag with the ids. A wrong confirmation still has the old effect.

**Tests.** `removals/old_cluster_version_serves.py` requires the wait and unchanged directories before it confirms. `test_formats.py` upgrades nodes that have all moved.

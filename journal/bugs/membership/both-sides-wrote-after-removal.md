# Both sides of a partition wrote after a removal

**Found by** an independent, model-run test on real processes.

**How it showed.** Seven nodes were split into three voters and four others just before the commit of a removal. The three won a tie of six, and the four were a majority of seven. Each side
acknowledged 3 of 3 writes, in 4 of 4 runs.

**Cause.** `RemoveNode` changed the counted nodes at once.

**Fix.** The metadata leader first has the controller stop counting the node, through the existing joint change, and proposes the removal only after that has completed. The controller counts no
leaving node. No command changes, so it works at every cluster version once the leader is upgraded. Never letting a tie win after a removal would have stopped the writes of even clusters for good.

**Cost.** Two more commits, and a map write on a node majority, per removal. A removal whose remaining nodes have no reachable majority now fails with 503. A lost node that a failed removal has uncounted counts
again when it returns.

**Test.** `partition_during_a_removal_leaves_one_node_majority` splits the network at 13 instants.

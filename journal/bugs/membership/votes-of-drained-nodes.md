# Drained nodes kept the metadata majority

Found by an independent, model-run test of the operator's tools, at 77f82b0.

**Symptom.** After `drain 1 2 3` in a cluster of five, stopping those nodes stopped all writes, and their own removal.

**Cause.** The planner preferred other voters, but derived their number from all nodes.

**Fix.** The group shrinks until at most one voter is drained, and `drain` waits up to 20 s for that, or prints a warning.
Excluding all drained nodes would have left one voter after a drain of one node in three.

**Test.** `at_most_one_drained_node_keeps_its_vote`. **Cost.** Fewer voters while several nodes are drained.

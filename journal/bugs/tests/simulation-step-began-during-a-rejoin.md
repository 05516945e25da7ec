# A step of the random simulation began while a drained node rejoined

**Found by** seed 786 of a sweep. The defect was in the test.

**How it showed.** The harness panicked with "the node has joined the cluster".

**Cause.** The convergence check covers the running hosts. It passed just after a drained node had exited, and the next step
asked for the id of that host's new process.

**Fix.** Between steps, the check is repeated until it has covered all hosts. No other run changes its schedule.

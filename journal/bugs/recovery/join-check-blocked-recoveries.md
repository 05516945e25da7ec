# The check of a replacing join blocked two recoveries

**Found by** an independent, model-run check of [that fix](../membership/join-evicts-needed-node.md).

**How it showed.** After a power loss of all nodes, a join was refused for good:

- Two of five voters were lost. One started empty, and the forced removal of the other failed with 504.
- One of the surviving nodes still ran release 0.1.0.

**Cause.** The survivors reported their wait for the dead voter even during its removal, which in turn needed the join to be
accepted. Release 0.1.0 cannot report its waits, so its replicas never counted.

**Fix.** A voter omits its wait for a node whose removal is being announced. A node of release 0.1.0 that answers counts as
waiting only for the replaced node, because its waits end after a timeout. Neither has a cost.

**Tests.** `join_and_forced_removal_of_two_lost_voters_end_the_wait_together`. The simulator cannot run release 0.1.0, so the
second case was checked only with real processes.

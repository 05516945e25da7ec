# A second orderly reboot recorded no witnessed stop

**The fix below was withdrawn** with the witnessed stop, which [lost writes](removed-witness-of-three.md). The bug is open.

**Found by** an independent, model-run test of consensus.

**How it showed.** One of three nodes was long dead. Another rebooted in order twice within `--rebuild-delay`, and then waited for it.

**Cause.** A stop is witnessed only beside a peer that has been down for that delay. A process that had never heard the peer
measured from its own start.

**Fix.** In a cluster of three, a node answers each stamp announcement with the downtime of the third node. A process uses that
report until it hears the node itself, and passes it on, so the two live nodes can reboot in any order.

The downtime selects the witness, and is no evidence about a disk, so the fence model is unchanged. Counting every unheard peer as dead
would need no message. But a restarted process would then depend on its witness beside a peer that was only restarting.

**Test.** `hosts_reboot_repeatedly_within_the_rebuild_delay_beside_a_dead_one`.

**Cost.** The message `replication.downtime`, from cluster version 3.

**Remaining.** The downtime restarts at zero if both live processes end together. A replica that is still loading at the second stop
records none, and its first one is used up.

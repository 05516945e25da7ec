# An obsolete stamp rejected a repaired disk

**Found by** seed 6122 of the random simulation.

**How it showed.** A node with an old disk caught up under its id, and then received an only replica. Less than a second later, all nodes
lost power. A peer rejected its current disk, so it waited for an operator to accept a loss, and the metadata group waited with it.

**Cause.** The peer had dropped the stamp from before the rollback only in memory. It saves its stamps every two seconds.

**Fix.** A peer saves them as soon as it drops one.

**Test.** `repaired_disk_is_accepted_after_a_power_loss_of_its_witness`.

**Not fixed.** A crash before the catch-up has ended, or during that save, has the same effect. The wait is safe: the node cannot tell
it from a second rollback. Ending it would need a stamp that names the repaired process, which is a change of the peer protocol.

**Cost.** One more file write on each peer for each repaired disk.

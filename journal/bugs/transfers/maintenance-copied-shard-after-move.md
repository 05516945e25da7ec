# A node in maintenance copied a shard whose leader had moved

**Found by** an independent, model-run test of transfers, on real processes.

**How it showed.** A stopped node missed one small write, and the preferred leader's replica was moved. The node then
installed a checkpoint of the whole shard.

**Cause.** The new replica became the leader, and its log began at its checkpoint. Only the third replica had the entry.

**Fix.** A copied replica that leads, and whose log may not reach a stopped node in maintenance, hands over to the oldest
replica that has caught up. The leadership returns to a newer replica only after that node has caught up or left maintenance.

**Test.** `reboot_during_maintenance_copies_no_shard_after_a_move_of_the_leader`, which fails without the fix.

**Cost.** Leaders can be spread unevenly during maintenance.

**Limit.** The node still copies the shard if all other replicas were replaced meanwhile, or if it returns in the half second
before the handover.

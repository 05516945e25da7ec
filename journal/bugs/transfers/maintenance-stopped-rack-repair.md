# Maintenance stopped the rack repair

**Found by** an independent, model-run test of the runbooks.

**How it showed.** Rack `a` was still in maintenance when rack `c` failed and was replaced. Half of the shards kept their majority in `a`, the rack that was marked for
a reboot. No transfer ran, and `rebalance` reported success.

**Cause.** The balancer excluded nodes in maintenance from all moves. The choice of a rebuild's target ignored maintenance.

**Fix.** A move that separates racks may use any active, reachable node, at either end. Among the targets of equally good racks, a rebuild prefers one that is not in maintenance.

**Tests.** `racks_are_separated_from_and_to_nodes_in_maintenance` and `rebuild_adds_no_second_replica_to_a_rack_in_maintenance`.

**Cost.** A node may be rebooted during such a move. The copy then continues from another replica, or waits for its target.

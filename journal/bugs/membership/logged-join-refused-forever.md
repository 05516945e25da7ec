# A join that was logged but not cached was refused forever

**Found by** two seeds of the random simulation.

**How it showed.** A node with an empty disk joins, and all nodes lose power just after the commit. The voters then waited for
its predecessor without an end, and refused the repeated join.

**Cause.** A waiting voter judges a join by its unapplied log, which already had that join. The predicted map showed the new
node as a later owner of its own address.

**Fix.** The prediction stops before the entry that adds the joining node. It has no cost.

**Test.** `join_that_is_logged_but_not_cached_completes_after_a_power_loss_of_all_nodes`.

# A drop waited for a verification that nobody ran

**Found by** seed 3377 of the random simulation.

**How it showed.** A node was removed by force just after the drop of its replica had begun. That drop never ended, and it blocked
every other transfer of its shard.

**Cause.** The replicas stop verifying their files once the dropped replica's node is removed. The leader had decided before that to
wait for them, and kept polling.

**Fix.** The leader's wait ends with the first map in which the drop needs no verification.

**Test.** `drop_ends_if_its_node_is_removed_during_the_verification`.

**Cost.** None known.

# An empty node cannot join after an upgrade that no cached map has

**Found by** seed 8675 of the random simulation.

**How it showed.** Three nodes lost power 40 ms after the cluster version rose, and one then lost its disk. Its join was refused,
so the others kept waiting for its predecessor. Nothing was lost.

**Cause.** A joining node must have observed the map that raised the version, which proves that its release supports it. Only the
metadata logs had that map, and they apply nothing without a quorum.

**Not fixed.** `status` proposes `remove --force`, which ends the wait. Two fixes were considered, and neither was built. Three voters
must not rely on a refused join, because the replaced disk may return. A join that states the supported version needs a new message.

**Tests.** `empty_node_ends_the_wait_after_an_uncached_upgrade`, an expected failure, and
`proposed_removal_ends_the_wait_after_an_uncached_upgrade`.

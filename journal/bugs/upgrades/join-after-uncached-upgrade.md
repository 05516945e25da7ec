# An empty node cannot join after an upgrade that no cached map has

**Found by** seed 8675 of the random simulation.

**How it showed.** Three nodes lost power 40 ms after the cluster version rose, and one then lost its disk. Its join was refused,
so the others kept waiting for its predecessor. Nothing was lost.

**Cause.** A joining node must have observed the map that raised the version, which proves that its release supports it. Only the
metadata logs had that map, and they apply nothing without a quorum.

**Rejected by reasoning.** Three voters must not rely on a refused join, because the replaced disk may return. A join that states the supported version needs a new message.

**Fix.** Every handshake already states that version. If only the log has the upgrade, the admitting member connects to the joining address. If a joining process answers
and supports the logged cluster version, the join counts as having observed the upgrade, as it does [an uncached registration](../membership/join-behind-its-own-registration.md).

**Safety.** The rule protects only against a release that cannot decode the map, and the handshake tests that directly. All checks of the replaced disk are unchanged.

**Tests.** `empty_node_ends_the_wait_after_an_uncached_upgrade`, which was an expected failure. In `proposed_removal_ends_the_wait_after_an_uncached_upgrade`, the empty node now stays down until the
removal, since there would be no wait otherwise. The simulator has one release, so no test shows the refusal of an older one.

**Cost.** One more connection for such a join.

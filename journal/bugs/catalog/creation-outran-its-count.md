# A split just after a creation left neither side the node majority

**Found by** `a_minority_refuses_changes_even_with_the_metadata_quorum`, once [undetected-wal-damage.md](../wal/undetected-wal-damage.md) had changed its timing.

**How it showed.** A collection was created on seven nodes, of which five had counted. Three were cut off just after the
acknowledgement. The other four refused writes too.

**Cause.** The creation waited for the new count only in its own node's map. The four lacked the version that ends the change, and
still required a majority of the old count.

**Fix.** A creation that changes the count also waits until the reachable peers have that version, within the same 2.5 s.

**Test.** That test fails without the fix.

**Cost.** A few round trips for such a creation. A split during the change, before the acknowledgement, can still leave neither side the majority.

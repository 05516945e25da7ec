# A forgotten drop erased the evidence of a truncation

**Found by** a model-run reading of the fix in [forgotten-transfer-lost-only-replica.md](forgotten-transfer-lost-only-replica.md), and then shown in the simulator.

**How it showed.** An only replica returned with an old disk on which it still had peers. It stored the map's decision while the
write of `wal-truncated` was pending. After a crash, its log would agree with the map, and it could serve the old state unasked.

**Cause.** The truncation was only reported in memory before the decision was applied.

**Fix.** The decision waits until the marker is durable. A replica that has forgotten added voters stays passive, and one without
a log has no state to serve, so those cases are unchanged.

**Test.** `crash_before_the_marker_is_durable_does_not_hide_a_forgotten_drop` fails without the fix.

**Cost.** One file write precedes the decision. The replica was waiting for the operator anyway.

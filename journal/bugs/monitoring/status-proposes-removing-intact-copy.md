# `status` proposes the removal of the only intact copy

**Found by** an independent, model-run check of the fix in [waiting-replica-hid-corruption.md](../storage/waiting-replica-hid-corruption.md). **Open:** no fix was tried.

**Symptom.** In the same state, `status` says to start the absent node, or else to remove it, and names only old disks as the risk.
After the removal the points are unreadable. The node's files remain.

**Cause, by reading.** `operator/disk_waits.rs` counts each reachable replica, including corrupt ones.

**Test.** `histories/status_proposes_removing_intact_copy.py`.

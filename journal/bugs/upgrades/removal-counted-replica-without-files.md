# A removal counted a replica of 0.3.0 that had no files

**Found by** an independent, model-run test on real processes.

**How it showed.** After a power loss during an upgrade, a node of 0.3.0 had lost its replica's directory. `status` proposed the removal of the only node with 16,000 points, which succeeded. 2 of 2 runs.

**Cause.** That release reports such a replica as `recovering`, like one that waits for a voter. Later releases do so after an open error that is no corruption.

**Fix.** A `recovering` replica counts only if its node lists it as open in `InspectSurvivor`, which every supported release answers. The reported size cannot
tell them apart, because an empty replica that waits must count.

**Cost.** One more call per waiting node, whose response includes the map.

**What remains.** A node of 0.3.0 that coordinates or leads a removal applies its own checks.

**Test.** `tests/known_issues/removals/removal_counts_replica_without_files.py`, because the simulator runs only this release.

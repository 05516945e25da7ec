# Two checks were skipped at cluster version 3

**Found by** a model-run review of the fixes that need cluster version 4.

**How it showed.** Concurrent drops could pass `min_active`, and a node without a metadata quorum could describe parameters that an acknowledged update had replaced.

**Cause.** The first check needs a command of version 4, and the second was tied to that version although it only sends a message.

**Fix.** Version 3 refuses a `min_active` above 1. A description asks upgraded peers as at version 4, and compares the map version in the heartbeat of the others.

**Cost.** Such a drop waits for the end of the upgrade. A peer of 0.3.0 with any newer map does not confirm a description.

**What remains.** A coordinator of 0.3.0 ignores `min_active`, confirms no description, and acknowledges an update before a node majority has it.

**Tests.** `version_3_refuses_a_drop_with_min_active`, `stale_node_describes_no_outdated_parameter_at_version_3`.

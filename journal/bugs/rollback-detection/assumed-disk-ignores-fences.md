# `--assume-current-disk` violated a recorded fence

**Found by** an independent, model-run test of consensus.

**How it showed.** A node stops in order and is imaged. It starts from its current disk with the flag, without a metadata
quorum, and acknowledges 90 points. Restored from the image and started without the flag, it served 10 of 100.

**Cause.** The flag discarded the stored fences before the shard map had released them, so the map still vouched for the image.

**Fix.** The flag only replaces the boot record. Stored fences hold, and so does the witnessed stop of a three-node cluster.

The flag had been the only way to continue after the death of that witness. `status` now names the witness, and the metadata
replica accepts the announcement of its removal although its disk is current.

**Tests.** `assumed_disk_enforces_its_recorded_fence`. The witnessed stop was [later withdrawn](removed-witness-of-three.md), with its test.

**Cost.** After a run without the flag, a start with it may need a metadata quorum or the witness.

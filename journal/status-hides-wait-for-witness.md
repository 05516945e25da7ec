# `status` counts a shard that waits for its witness as available

**Found by** an independent, model-run check of upgrades from 0.2.0. **Open:** no fix was tried.

**Symptom.** No shard served, and `status` printed `Degraded` and 0 unavailable shards. Its `Waiting:` line named a remedy that works.

**Cause, by reading.** A replica with a stop that 0.2.0 stored joins no quorum, but the health report counts it toward the majority.

**Test.** `tests/known_issues/histories/status_hides_wait_for_witness.py`.

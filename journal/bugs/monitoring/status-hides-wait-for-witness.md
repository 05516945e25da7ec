# `status` counts a shard that waits for its witness as available

**Found by** an independent, model-run check of upgrades from 0.2.0.

**Symptom.** No shard served, and `status` printed `Degraded` and 0 unavailable shards. Its `Waiting:` line named a remedy that works.

**Cause.** A replica with a stop that 0.2.0 stored joins no quorum, but the health report counted it toward the majority.

**Fix.** It reports itself as recovering, like a replica that waits for a voter. The planner and the check of a join no longer count it as working either.

**Tests.** `stop_of_release_0_2_0_waits_for_its_witness_or_for_its_removal` and
`tests/known_issues/histories/status_hides_wait_for_witness.py`.

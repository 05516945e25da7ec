# A forced removal counted replicas with undiscovered damage

**Found by** an independent, model-run test on real processes.

**How it showed.** One node was killed, and the same payload was damaged on the other two. `remove --force` returned 200 within 30 ms, and the point got 500 from then on. 4 of 4 runs.

**Cause.** A replica counted unless a read or the scrub had found damage. The removal of a running node had the same check.

**Fix.** Both wait until a majority of each shard has verified its files; see [the decision](../../decisions/verified-copies.md), which also has the cost.

**Tests.** `damage_that_no_read_has_found_prevents_a_removal`, `repeated_removal_finds_the_verification_that_it_has_started`.

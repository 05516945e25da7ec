# An interrupted pass allowed a plain `--unlock` of a filtered copy

**Found by** an independent, model-run test of [an earlier fix](filtered-pass-unlocked-an-unequal-copy.md).

**How it showed.** A filtered pass with `--keep-lock` missed a change. The pass over all points that followed was interrupted, and `migrate --unlock` then exited
with 0, although that point was stale.

**Cause.** Each pass reset `Marker::is_filtered_copy` at its start. A full pass that ended incomplete reset it too.

**Fix.** A pass keeps the flag of the target's marker, and only a full pass that succeeds clears it.

**Test.** `unlock_needs_consent_after_an_interrupted_pass_that_follows_a_filtered_one`.

# A committed metadata command could stop every voter

**Found by** a model-run code review. No command is known that triggers it.

**Cause.** `apply_command` panicked on a violated invariant. It runs after the commit, so one unforeseen pair of operations would have
stopped every voter, again at each restart.

**Fix.** It rejects the command with `Error::Internal`, which is deterministic and has no partial effect, since the next map is a copy.
A metadata recovery does the same. Builds that unwind, which are those of the tests, still panic: a random test would otherwise
take the violation for an ordinary rejection. A voter of an earlier release still stops.

**Test.** `command_that_violates_an_invariant_is_rejected`.

# The scrub skipped files that were due while their node was down

**Found by** a review of [corruption-repair.md](../../decisions/corruption-repair.md).

**Symptom.** A node that is down at the same time in each interval never verified some of its files.

**Cause.** The schedule began at the start of the process. It also passed over replicas that were not open yet.

**Fix.** The files `replica-scrub` and `snapshot-scrub` store a cursor per replica and snapshot. One that lags advances at 16 times
the speed of the clock.

**Cost.** Up to two small writes per minute, and more scrub reads after a downtime.

**Test.** `scrub_verifies_the_files_that_were_due_while_the_node_was_down` fails without the fix.

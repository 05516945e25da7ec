# `status` kept proposing a pending removal first

**Found by** an independent, model-run test on real processes.

**How it showed.** Six nodes lost power, and two metadata voters never returned. The runbook runs the first command, which stayed the same removal after its 504. 3 of 3 runs.

**Cause.** Only voters learn of a pending removal, and stop reporting that wait. A node without a vote kept reporting it, and waits were sorted by peer id.

**Fix.** The peers for which a voter waits come first, because no removal commits before those waits end. It needs no message, so it also works beside earlier releases.

**Test.** `first_command_is_not_the_removal_that_the_voters_have_accepted`.

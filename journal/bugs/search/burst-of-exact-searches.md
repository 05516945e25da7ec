# A burst of exact searches ended a node

**Found by** `under_a_memory_limit_each_request_succeeds_or_is_refused_with_its_limit`, when CI ran it on six busy CPUs.

**Symptom.** A node of 2 GiB was killed within a second after 3,010 exact searches had expired.

**Cause.** Each running scan holds a batch of up to 1 MiB that no budget counts. Run alone, two such bursts raised the nodes from 90 MiB to
between 660 and 960 MiB. That this caused the kill is inferred from those figures and the timing.

**Fix.** A node runs 64 exact searches at a time, and the others wait. The work in `not-shipped/request-isolation.md` had this limit. It was
first taken for speed work, and not ported.

**Failed attempt.** As ported, the coordinator took the permit before admission and before the read barrier. The two bursts then peaked at
150 MiB, but an independent check found two new bugs. An overload got no 429, so 0 of 3,281 searches succeeded. And searches that waited for one long
write held all permits, also against other collections. The serving node now takes the permit after the barrier
(`exact_searches_that_wait_for_a_write_block_none_of_another_collection`).

**Cost.** A short exact search can wait behind 64 long ones. The batches are still outside the budget, and other scans have no such limit.

**Test.** `burst_of_exact_searches_runs_a_few_at_a_time` fails without the fix.

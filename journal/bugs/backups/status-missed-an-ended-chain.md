# `status` showed no gap between the end of a chain and the start of the next

**Found by** `outage_beyond_the_budget_of_the_wal_is_a_reported_gap`, when another change shifted its timing: `needs_backup` was false during a gap.

**Cause.** `needs_backup` compared the chains only if every shard reported one. A shard has none for up to 250 ms after its chain has ended.

**Fix.** It is also true if a leader reports no chain, or if the schedule has recorded that no backup leads to the cursors.

**Cost.** None.

**Test.** The same one, unchanged.

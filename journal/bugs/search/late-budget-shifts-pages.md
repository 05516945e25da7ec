# A probe budget shifted the pages of a green collection seconds after its last write

**Found by** an independent, model-run test on eight nodes.

**Symptom.** Between two pages, the budget fell from 24 to 8 lists, and the first page of 3 to 6 of 300 queries changed.

**Cause.** The trainer published a calibrated budget at its first check after a write: up to 4 s later, or after a running calibration.

**Failed attempt.** The status was `yellow` from the write until the publication. The script still failed: its first pages preceded the publication, and its first
look at the status followed it. A client cannot use a warning that lasts a second.

**Rejected without a build.**

- Publishing only during sustained writes narrows the window, but a collection with few writes would never get its budget.
- A log index per shard, from which a group uses the next budget, needs a new map field and a new effort. A write while that map spreads still shifts pages later.

**Fix.** From cluster version 5, the trainer offers the budget to all nodes at each check. The coordinator of the next successful write publishes it before it responds,
so the change is concurrent with a write. An offer names the budgets that it replaces, so a stale one is void. At version 4 the trainer publishes as before.

**Cost.** One write per node and offer waits for a metadata commit, for at most 500 ms. Without a metadata leader, that repeats every 10 s. A pending budget costs one small call per node every 10 s.

**Limits.** Another node uses the budget once it has received that map, normally within milliseconds. A command whose wait timed out can commit after the response.

**Test.** `results_do_not_change_after_the_write_that_publishes_a_budget`.

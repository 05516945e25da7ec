# An overload limit outlasted an idle period

**Found by** the model-run overload measurements on 36 nodes; see [overload.md](../../decisions/overload.md).

**Symptom.** Two loads below the capacity, 5 and 11 s after an overload, had 372 and 27 refusals.

**Cause.** Only a request ends a measuring interval. The idle time therefore belonged to the last interval of the overload,
which had refusals, and did not count as recovery.

**Fix.** All refusals of an interval are within its first 100 ms, so an interval that lasted 400 ms ends the limit.
An overload that resumes after such a pause has to be detected again, which takes about a second.

The work in `not-shipped/` fixed this by replacing the whole controller. Its replacement could stay in overload after a start,
so only the rule was taken from it.

**Test.** `limit_ends_during_an_idle_period` admits 348 of 800 requests without the fix, and all with it.

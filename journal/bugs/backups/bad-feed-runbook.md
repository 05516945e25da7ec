# The runbook for a bad feed restored the wrong time, and wrote to the wrong point

**Found by** an independent, model-run test. A restore to 3 s before the event of a 12 s deletion lacked most points. The repair command
turned the id 11400714819323198485 into 11400714819323200000, and printed `ok`.

**Cause.** The event had the end of the last deletion of its shape. jq 1.6 converts every number to a double.

**Fix.** The event has the start of the first deletion, and its message the end of the last. The command uses Python.

**Cost.** A recurring deletion stays at its first time in the list of events.

**Tests.** `test_event_of_deletions_has_the_start_of_the_first` and `test_repair_of_a_bad_feed_keeps_large_integers`.

# A deletion beside tied clocks hid the last writes from `latest`

**Found by** an independent, model-run test of the fix for [a wrong clock after a restart](restarted-node-adopts-wrong-clock.md), which had caused it.

**How it showed.** Two nodes restart beside a dead third, with clocks that differ by 300 ms. They acknowledge 10 writes, and then the deletion of the collection.
A restore to `latest` returned 200 with 3 of 13 points.

**Cause.** Nothing is archived during a tie. `flush_archive` used the later clock, waited 5 s for progress, and only logged a warning.

**Fix.** It requires the cluster's time, so the deletion of a collection with a schedule, or of the schedule, gets status 503 during a tie.

**Cost.** Those two requests are unavailable until a clock is corrected or a missing node starts.

**Test.** `tied_clocks_refuse_the_deletion_of_a_collection_or_of_its_schedule`.

# A filtered pass failed while points were added

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Beside an insertion every 5 ms, 29 of 30 passes with a correct filter failed. The pass in the pause therefore had to start from the first copy.

**Cause.** A point that arrived after the scan of the matches was missing in the list of ids, and counted as unselected without a test against the filter.

**Fix.** One scroll with `has_id` and the negated filter returns the missing points that exist and do not match. Only those fail the pass, and the others are copied.
A positive test would need a second read to tell an unselected point from one that was deleted meanwhile.

**Test.** `match_that_is_inserted_after_the_scan_is_copied`, which fails with release 0.4.0.

**Cost.** One scroll per batch with missing points. It has one condition more than the filter, with up to `--batch-size` ids, which the source's strict mode must allow.

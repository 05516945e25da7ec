# A retention that was raised during a backup did not stop the expiry

**Found by** an independent, model-run test. `status` showed the new retention, and the end of the running backup deleted backups under the
old one.

**Cause.** The pass used the schedule that it had read before the backup. A review of the other deletions also found that the expiry of
segments trusted one listing of `plans/`.

**Fix.** Each deletion reads the linearizable map first. A backup exists if either `plans/` or `completed/` lists it.

**Cost.** One metadata read per pass and deletion.

**Tests.** `retention_that_is_raised_during_a_backup_applies_to_its_expiry` and `listing_that_misses_the_plans_deletes_no_segment`.

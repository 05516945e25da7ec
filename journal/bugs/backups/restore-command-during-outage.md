# `liveshard restore` failed during a metadata outage, although the restore completed

**Found by** an independent, model-run test of the fixes for indexes and restores. It was a regression of
[requiring a quorum for lists](../catalog/outdated-catalog-answers.md).

**Symptom.** After 12 s without a metadata quorum, the command exited with 1. The restore then completed.

**Cause.** The command polls `GET /restores`, and gave up after the 4 s of an ordinary request's retries.

**Fix.** It retries temporary errors for 5 minutes. Its error then says that the restore may still be running.

**Test.** `listing_outlasts_the_retries_of_an_ordinary_request`, which fails without the retries.

**Cost.** The command notices the loss of its node only after 5 minutes.

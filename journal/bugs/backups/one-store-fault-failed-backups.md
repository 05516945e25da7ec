# One lost response or unreadable summary failed backups

**Found by** an independent, model-run test. A lost response to CompleteMultipartUpload, a cut listing or `400 RequestTimeout` deleted a
backup with all its uploads. EIO on one old summary failed every listing, backup and restore to a time.

**Cause.** Retries ended at the head of a response and excluded status 400. `NoSuchUpload` looked like a deletion. Only a missing or corrupt
summary was replaced with its plan.

**Fix.** Listings are read within the retries, and `RequestTimeout` is retried. A completion that finds no upload checks the object's size.
Any failed read of a summary reads the plan, whose error names the backup.

**Cost.** None.

**Tests.** `listing_is_repeated_after_an_interrupted_body_or_a_request_timeout` and `unreadable_summary_blocks_no_listing`. The lost
completion was tested only against a mock of S3 outside the project.

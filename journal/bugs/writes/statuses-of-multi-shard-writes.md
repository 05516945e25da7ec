# A refused write to several shards got status 504

Independent, model-run tests of storage and of client histories upserted batches onto full disks. Every shard refused its
part, and the response was 504 instead of 507. Clients took it for a timeout, and the metrics for a server error.

**Cause.** The coordinator reported almost every error of a write with several log entries as an unknown outcome, whether
or not a part had been applied. That also hid 503 and 422. It reported only the first error, so a 429 could hide another
shard's unknown outcome.

**Fix.**

| Outcomes of the parts | Status |
| --- | --- |
| One is unknown | 504 |
| None was applied | That of the first error |
| Some were applied, and the first error is 404, 422, 429, 500 or 507 | The same, and the message says that parts may have been applied |
| Some were applied, and the first error is another | 504, because 503 and 400 promise that nothing changed |

**Cost.** A client must read the message to know whether a 422 or 507 followed a partial write, as it had to for 404 and 429.

**Tests.** `batch_on_full_disks_fails_with_disk_full` and `batch_that_no_shard_receives_fails_with_unavailable` in
`testing/fault-tests/tests/partial_writes.rs`, and `test_full_disks` in `tests/python/test_statuses.py`.

# A batch with operations by filter got the wrong status

**Found by** a model's reading of the [check of payload limits](payload-limits-across-shards.md).

**Symptoms.** A batch deleted a point by filter, and then updated its vector with an `update_filter`. It got 200 instead of 404.
Other updates of that id got 404, and a later operation beyond a payload limit got 422, after the first parts had applied.

**Cause.** The coordinator checked ids against the points before the batch, and limits only for each shard's first step.

**Fix.** The effect of a batch on a point depends on no other point, so one replica can run the whole batch on a view, point
by point. It evaluates the points that the batch names, and those that match one of its filters now; no other point can
change. It reads only those that are near a limit, or whose update follows a delete by filter.

A read point is tested against every filter, and a batch may have 100,000. Above 100, only the first step is checked, as
before. A conditional vector update therefore checks its ids again after a write by filter, so that it gets 404 in any batch.

**Not fixed.** A concurrent request can still cause 404 or 422 after a part has applied, and so can the limit of rewritten
vectors in a later step. The message says so. Excluding the race needs locks across shards.

**Tests.** `testing/fault-tests/tests/mixed_batches.rs`. Three failed before the fix, and the fourth shows that valid batches
pass. `test_payload_limit` expected the partial write, and now expects that nothing changed.

**Cost.** From cluster version 3, such a batch takes one or two more reads per shard, and one more search for its filters if
it sets payloads by filter. The time was not measured.

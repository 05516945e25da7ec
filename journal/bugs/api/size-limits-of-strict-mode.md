# The size limits of strict mode failed healthy shards, and missed concurrent writes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With 200 of 1,000,000,000 allowed points and one shard without a quorum, every upsert got 503. Separately, concurrent requests
through one node stored 6,000 points at a limit of 1,000, and 5 indexes at a limit of 2.

**Cause.** Each write measured all shards if the last size was a second old, and returned that read's error. A measurement replaced the sum of the
admitted writes, although it lacked those in flight. The index count was read before the proposal.

**Fix.** `SizeTracker` adds to a measurement every write that had not finished at its start, runs one measurement at a time, and keeps its estimate if
one fails. Only a write that the estimate refuses waits for the unfinished ones, and needs a measurement. A node runs the index creations of a limited
collection in turn.

A size per shard, refreshed by a background task, was not built. It would keep the writes of other nodes visible during an outage, but needs another read operation.

**Tests.** `test_size_limit_admits_writes_beside_an_unavailable_shard` and `test_concurrent_requests_stop_at_the_limits`, which fail with release 0.4.0.

**Cost.** Near a limit, the writes through one node run nearly in turn. During an outage, each node can add up to the remaining room, or the whole limit if it has never measured.

**Not fixed.** Index creations through different nodes can pass the count. Only a check when the command is applied would prevent it, which changes a logged command's effect.

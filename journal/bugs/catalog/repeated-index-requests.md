# Index requests that changed nothing kept writes and lookups from ending

**Found by** an independent, model-run test of the fixes for indexes and restores. It was a regression of [the index fence](stale-payload-schema.md).

**Symptom.** Beside 20 repeated index requests per second, an upsert of 30,000 points had not ended after 15 s, and had logged
1.4 GB. A slow query with a lookup got 503.

**Causes.** Each request fenced at its own version. A refused write was planned again, during which its map became stale
again. The binding of every name included that version.

**Fix.** A request that changes nothing fences at the recorded version of the latest change. A refused write keeps its plan
unless its collection or the schema of its filters has changed. Only an alias has the version in its binding.

**Test.** `request_that_changes_no_index_refuses_no_map`, which failed before the fix.

**Cost.** Below cluster version 3 no version is recorded, so each index request still restarts the reads that it overtakes.

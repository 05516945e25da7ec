# A drop, a cancellation and a drain's plan reported what did not happen

**Found by** independent, model-run tests of transfers and of suspected faults.

Each response was computed before the outcome was committed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `drop_replica` got 200 and was then aborted | The timeout of its wait, 2.5 s, counted as success. An abort takes 3 s | It waits 10 s for the decision, and then gets 504 |
| A cancellation listed a transfer that completed | `CancelTransfers` skips decided transfers, and the response came from an earlier map | `CancelUndecidedTransfers` fails instead, and the request is planned again |
| `drain --dry-run` showed 0 transfers for a node with replicas | They wait for an unreachable target in the best rack, so the forecast ended at once | If replicas remain, the forecast continues as if those nodes were lost |

**Cost.** A drop that waits behind a long copy now gets 504 instead of 200. The cancellation is fixed only from cluster version 3.

**Tests.** The three of `fault-tests/tests/catalog/outcomes.rs` fail without their fixes.

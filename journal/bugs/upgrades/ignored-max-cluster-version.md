# `--max-cluster-version` was silently ignored in a join

**Found by** a model-run test of operator input.

**Symptom.** A node with `--max-cluster-version=1` joined a cluster of version 3 without a message, although it could not return to release 0.1.0.

**Cause.** The flag applies only to founding and to proposals of a higher version. A cluster version never falls.

**Fix.** The node logs a warning with both versions at each start, and the flag's documentation says so. That has no cost.

**Rejected.** A refusal would not make a downgrade possible, and an outdated template would then keep a replacement node out of a degraded cluster.

**Test.** `ineffective_max_cluster_version_is_reported`.

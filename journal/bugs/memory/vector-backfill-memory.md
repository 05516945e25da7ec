# Filling a new vector name ended the node

**Found by** an independent, model-run test.

**Symptom.** On a node of 384 MiB whose points took 85% of their limit, `update_vectors` filled four new names. No request was refused. The kernel
killed the node three times, also during a start.

**Cause.** Only a write with an unknown id counted as an insertion. The codes of dense vectors cannot be omitted, so nothing bounded them.

**Fix.** A write is an insertion if it sets a vector that its stored point lacks. The same load gets 507 at 220 MiB of points, against a limit of 209.

**Cost.** A full node also refuses an upsert that replaces one vector name of a point with another, although it frees as much as it takes.

**Test.** `full_node_refuses_vectors_that_its_points_lack`.

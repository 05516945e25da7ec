# The test of a fall of recall became weaker

**Found by** a model's comparison of the fault tests with their earlier versions.

**Symptom.** `a_fall_of_recall_without_drift_is_reported_and_causes_a_training` no longer required a high estimate before the
fall, and covered neither Manhattan distance nor overwrites. Its precondition on the real recall had risen from 0.8 to 0.9.

**Cause.** [One fix](../search/long-vectors-after-training.md) replaced its scenario instead of adding one.
[Another](../search/recall-of-unseen-topics.md) raised the recall of the new scenario to 0.86.

**Fix.** Three tests cover the fall.

| Test | Misses |
| --- | --- |
| `a_fall_of_recall_without_drift_is_reported_and_causes_a_training` | Injected by the failpoint `node.miss_neighbors`. This is the original test, unchanged. |
| `real_misses_just_after_a_training_are_reported_and_cause_another` | Real, with a recall below 0.9. This is the replacement, renamed. |
| `real_misses_after_overwrites_lower_a_high_estimate_and_cause_a_training` | Real, with a recall below 0.8 after an estimate of at least 0.95. |

**Failed attempts.** Of 12 combinations of 50 to 600 overwritten vectors at 2.5 to 10 times the length, only 80 vectors at 5 times
gave a recall below 0.8. The others gave 0.81 to 0.98. Without the codebooks of cluster version 2, that gave 0.84.
A second search found 18 vectors at 12 times among 14 combinations, and an unrelated change of the schedule raised it to 0.814.

**A workload by construction.** Every vector of the test has 1 or -1 on the first axis. Ten long vectors along that axis, five in each
direction, are thus half of every query's neighbors. Seeds 1 to 12 gave a recall of 0.64 to 0.67, and estimates within 0.05 of it.
The guess was 0.5, but a third of the queries find those vectors in either of two placements, presumably by a scan. Eight vectors
gave 0.73. More than ten would widen the margin, but also the sampling error of the estimate.

**The estimate was right.** With 25 vectors at 10 times, it was 0.667 for a measured recall of 0.79. Over 1,000 queries and two seeds, the recall was
0.68 for stored vectors and 0.69 to 0.71 for new ones, and the estimates were 0.68 and 0.70. The test's 50 queries covered a quarter of the clusters,
and gave 0.78 to 0.79. It now sends 400. One query has a standard deviation of 0.24 there, so an estimate has one of 0.03.

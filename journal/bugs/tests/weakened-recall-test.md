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
gave a recall below 0.8. The others gave 0.81 to 0.98. So a further gain of recall will need a harder scenario.

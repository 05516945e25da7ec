# A forged codebook in a snapshot lowered recall

**Found by** a model's reading of the validation of uploads, with [the forged indexes](forged-indexes.md).

**Symptom.** An archive with a forged search effort gave a recall@10 of 0.785 just after its restore.

**Cause.** A restore adopts the codebook of its snapshot, and cannot derive it from the points.

**Fix.** Calibration only raises the effort, so a search now raises each parameter to at least its initial value. No trained
codebook is affected.

**Other fields** could still be forged. These are simulated restores of 3,000 vectors. In each array, every second value was multiplied.

| Codebook | Recall@10 after the restore | After 7 s |
| --- | --- | --- |
| Trained on other vectors, at four scales and offsets | 1.00 | 1.00 |
| Norms of the centroids times ±1,000 | 1.00 | 1.00 |
| Biases of the centroid codes times 10 | 0.97 | 0.97 |
| Scales of the centroid codes times -1,000 | 0.88 | 1.00 |
| Signs of the rotation times 10 | 0.59 | 1.00 |

The trainer checks a restored collection without waiting for a write, and replaces the last two.

**Failed attempt.** A build removed all imported postings, and completed each restore without its codebooks, so that the cluster
trained its own. The forged rotation then gave 1.00. But the restore of an intact archive also returned with status `yellow` and 0 of
3,000 vectors indexed, although a successful restore must have its indexes. Every search would scan all vectors until the training
and the indexing end, just when clients return after an outage. That protects little: whoever can forge a codebook can replace the points.

**Rejected without a build.**

- Requiring signs of ±1 only moves the forgery to another field, such as the scales. Those are rounded sums, which can depend on the CPU.
- Measuring the recall before the restore completes would remove those seconds, but a sample cannot detect a forgery of a few lists.

**Tests.** `forged_codebook_does_not_lower_recall` failed before the fix. `training_replaces_a_forged_rotation_without_any_write`
covers the repair. `forged_rotation_does_not_lower_recall_before_the_first_check` was an expected failure.

**Cost.** Three comparisons per search.

## Verification within a tolerance

The rejection above was wrong: a dependence on the CPU calls only for a tolerance. `Codebook::from_bytes` now checks that the signs are ±1 and the
axes orthonormal, and recomputes the origin, the norms, the group means and the codes with their scales and biases. The tolerance is 0.1% of the
terms of each sum, or the bound of the 8-bit rounding.

An inconsistent codebook makes each search under it exact, and causes a training. Removing it during the restore was rejected by reasoning:
uploads, backups, shard restores and transfers would each need that step. An intact archive keeps its indexes, unlike in the failed attempt.
The training repeats only after writes, so that a false mismatch could not cause a loop.

**Tests.** `forged_rotation_does_not_lower_recall_before_the_first_check` now passes. `codebook_with_a_forged_derived_field_is_inconsistent` changes
one value in each of 15 arrays, and the index tests assert that the codebooks that they train are consistent.

**Limits.** Length thresholds, tail statistics and the choice of centroids come from a sample, and cannot be recomputed. The cost of a load was not measured.

## The recall check of an inherited codebook

Forged centroids or statistics could keep the recall anywhere above 0.91, the limit that caused a training. A trainer now requires 0.95 of a codebook that it has not trained, which
includes each restored one. 256 queries must confirm a lower recall. A collection that no codebook brings to 0.95 is therefore trained once more after each change of its first shard's leader.
With a probe budget, calibration raises the budget instead. No sample detects a forgery of a few lists, but whoever can forge those can also replace their points.

**Test.** `only_an_unverified_codebook_must_reach_the_target_recall` covers the rule. No forgery with a recall between 0.91 and 0.95 was built.

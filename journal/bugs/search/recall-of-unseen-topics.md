# Recall fell below 0.95 for some kinds of query

**Found by** more seeds of the generator in `tests/index/scenario.rs`, after a model-run test had seen 0.89 under `Dot` once.

**Symptom.** Of about 130 new `Dot` collections, 7 had a kind of query between 0.905 and 0.945. Other distances failed too,
down to 0.75 under `Cosine`.

| Cause | Fix | Seed: lowest recall before, after |
| --- | --- | --- |
| The anchor of a very long vector is at distance 1 from a `Dot` query. The error bound assumed at most 0.5. | The bound uses 1. | 299: 0.905, 0.993 |
| The probed centroids score almost alike, so their order says little. | The probes grow with the square of 10 deviations over that gap. | 249: 0.910, 0.990; 286: 0.907, 0.968 |
| Length lists are probed first, so their rows make the search look converged. | Each of the ten best rows that only they found adds twice the probes. | 316: 0.938, 0.965 |
| Almost equal vectors share their code errors. | The bounds are 15% wider. | 484: 0.945, 0.975 |
| A topic that the training has not seen joins arbitrary lists. | The probes grow with the square of the best rows' distortion over twice the trained one. | 1025: 0.877, 0.990; 1042: 0.932, 0.998 |

The last three rows start from the fixes above them. A search below the default effort gets only the first fix.

**Wrong guesses.** Seed 299 looked like a lack of probes, but a scan of all codes gave 0.910. A fourth power of the gap raised
seed 1025 only to 0.93, and would slow ordinary queries.

**Seeds that chose no constant.** Of 68 collections from seed 2000 on, 6 failed before the fixes and 1 after them.

**Left open.** Seed 2050 had 0.89 for distant queries among clusters of almost equal vectors, even in a scan of all codes.
Bounds that are 50% wider give 0.995, but every search would rescore about half as many vectors again. A server's check of the
error bounds is not part of this test, and may repair some of it.
[A later fix](recall-of-almost-equal-vectors.md) widens the bounds of scans.

**Tests.** `recall_holds_for_a_topic_that_the_training_has_not_seen` and
`dot_recall_holds_beside_long_vectors_and_weakly_ordered_lists`. Each of their seeds failed before. The scenario of
`a_fall_of_recall_without_drift_is_reported_and_causes_a_training` now has a recall of 0.86, so its precondition of 0.8 became 0.9.
Its estimate must still be at most 0.9. [Other tests](../tests/weakened-recall-test.md) now restore what that lost.

**Cost.** The searches of those 68 collections took 17% more CPU time. The table has CPU µs per index search among 100,000
generated vectors of 384 dimensions in 8 shards. It is from three passes per version of a test build on an overloaded machine, not alternating,
so a factor of 1.6 is noise. Real embeddings and larger collections were not measured.

| Data | Before | After | Recall@10 |
| --- | --- | --- | --- |
| Cosine | 510, 518, 506 | 310, 310, 313 | 0.989, 0.990 |
| Euclid, full rank | 441, 424, 639 | 845, 694, 774 | 0.994, 0.996 |
| Manhattan | 571, 473, 374 | 770, 596, 596 | 0.991, 0.996 |
| Log-normal lengths, dot | 978, 814, 837 | 2,618, 3,075, 3,515 | 0.998, 0.999 |
| About 50 copies of each vector | 3,061, 2,982, 4,167 | 3,563, 3,711, 3,144 | 1.000, 1.000 |
| Rare topic of 2% | 255, 353, 285 | 319, 306, 309 | 0.953, 0.958 |

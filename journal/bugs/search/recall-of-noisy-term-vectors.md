# Term queries with noise of ±0.03 to ±0.06 had a recall of 0.86 to 0.94

**Found by** an independent, model-run review, which noted that [the rule for sparse queries](../../decisions/recall-of-sparse-queries.md) was never measured above ±0.01.

| Noise | 20,000 Cosine vectors of 512 dimensions | 30,000 Euclid vectors of 768 |
| --- | --- | --- |
| ±0.03 | 0.938 | 0.907 |
| ±0.05 | 0.857 | 0.888 |
| ±0.1 | 0.993 | 1.000 |

**Cause.** The noise alone gives a query a cosine with each centroid that exceeds the rule's limit. At ±0.1 probing does not converge, so the search scans anyway.

**Fix.** From cluster version 5, a query with a flat noise floor is tested again with only its terms. It scans if their median cosine with the centroids is well below that of random directions.

| Attempt | Result |
| --- | --- |
| A limit of 0.3, where random directions give 0.67 | 0.948 at ±0.075, where 75 of 100 queries exceeded the limit. It is now 0.5. |
| Require a gap between the noise and the terms | Some dense queries with a decaying spectrum scanned. |
| Require the noise level to be at most 3.3 times the median magnitude (chosen) | None of 2,000 such queries changed. |

**Cost.** These queries scan all codes. A query whose energy is not in few coordinates does no further work. The same data chose the constants.

**Tests.** `noise_of_up_to_a_tenth_of_a_term_does_not_lower_the_recall` and `rule_for_noisy_terms_applies_to_no_dense_query`.

# Error bounds were too narrow for a topic outside the projection

**Found by** a model that built the projection, which recorded it as a limit in [vector-projection.md](../../decisions/vector-projection.md).

**Symptom.** A new topic whose tails have the usual length, but only four dimensions, had a recall@10 of 0.87.

**Cause.** The bounds assume that two tails are as uncorrelated as those of the training sample.

**Fix.** Rescoring compares each exact score with its estimate. If the interquartile range of the errors is well above
that of the assumed distribution, the search repeats once, with its bounds and probes multiplied by that range. This also
covers other causes of narrow bounds. A repeated search can rescore the whole topic.

**Test.** `recall_holds_in_a_new_topic_whose_tails_are_correlated` fails without the repetition. Its first version, with 400
points in a tighter topic, did not.

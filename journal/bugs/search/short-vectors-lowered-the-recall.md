# A dot product among the shorter vectors had a recall of 0.93

**Found by** an independent, model-run test with 1.05 million vectors of log-normal lengths, and a filter that kept the shorter half. Release 0.4.0 has it too.

**Cause.** The longest vectors win the searches of the calibration and are always found, so stored vectors needed the minimum of 8 lists. The budget of filters is a multiple of that. It was 48, against
99 to 126 for the same directions with the cosine. A first budget of six times, instead of three, therefore changed nothing.

**Fix.** With varying lengths, the budget of filters is based on at least the count that clustered data of that size needs.

The recall rose from 0.94 to 0.979.

**Cost.** Such a collection's filtered searches start with up to four times the lists, and keep at least 80.

**Test.** `long_vectors_do_not_lower_the_first_budget_of_filters`.

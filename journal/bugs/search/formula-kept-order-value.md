# The hits of a formula kept the `order_value` of a prefetch

**Found by** an independent, model-run comparison with Qdrant.

**Symptom.** A formula over an `order_by` prefetch returned an `order_value` with each hit, although the hits were not in that order.
Qdrant returns none.

**Cause.** A formula reuses the records of its prefetches, and replaced only their scores.

**Fix.** `rank_by_formula` clears the field. Fusions are unchanged. No attempt failed, and it costs one assignment per hit.

**Test.** `formula_removes_the_order_value_of_a_prefetch`, which fails without the fix.

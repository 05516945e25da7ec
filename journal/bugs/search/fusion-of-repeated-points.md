# A fusion ranked a point by its worst position

An independent, model-run test of clients fused an `order_by` prefetch on an array of prices with `rrf`. It got the
products in reverse order.

**Cause.** `order_by` returns a point once per value. The fusion kept one score per point and prefetch, and each later
position overwrote it.

**Fix.** `rrf` and `dbsf` add the scores of all positions, as Qdrant 1.18.3 does. A formula's `$score` is that of the
first position. Keeping only the best position would also order the reported case correctly, but gives other scores than
Qdrant's. The fix costs nothing.

**Test.** `test_fusion_adds_all_positions_of_a_point` in `tests/python/test_prefetch.py`.

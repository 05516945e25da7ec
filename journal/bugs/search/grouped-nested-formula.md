# A grouped query capped a formula between another formula and a fusion

**Found by** an independent, model-run test of queries.

**Symptom.** Three groups scored 0.5, 0.1666667 and 0.1666665 instead of about 0.5, 100 and 200, and so had the reverse order.

**Cause.** [Later passes](../../decisions/grouped-prefetch-passes.md) cap fused scores. Inner stages kept no state between passes, so the outer formula capped the whole result of the inner one.

**Fix.** `ScoreCeilings` is a tree that follows chains of formulas, and only a fusion's ranking is capped. A fusion inside a fusion is not, since the outer one ranks within one pass. It costs nothing measurable.

**Test.** `test_grouped_formula_of_a_fusion_keeps_its_value`, with one and two outer formulas, fails on 0.4.0.

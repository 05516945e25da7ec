# A large group displaced all others from a prefetch

Five documents had 40 chunks each, and those of one document were nearest. A query for five groups of two, with a prefetch
of 20, returned one group. The prefetches ran once, and their limits count groups only if no group exceeds `group_size`.

| Option | Result |
| --- | --- |
| A larger multiplier for the limits | Not built: some group is always larger. |
| Qdrant's rule: at most five passes that find groups, and five that fill them | Not built: six large groups still lose one. |
| Passes until the result is complete, or a pass adds no hit | Chosen. |

Each pass uses the filter of an ordinary round, which admits only the points that can change the result. That filter replaces
the [separate condition on the key](../bugs/search/grouped-prefetch-without-keys.md). The limits of the prefetches double up to 1,024, so a
tiny prefetch does not take one pass per group. A result that the first pass completes costs what it did. An incomplete one
costs at least one more pass, and its groups are now filled with points beyond the first limit, as in Qdrant.

**Fused scores.** Ranks start at 0 in each pass, so the best hit of the fifth pass has the `rrf` score of the best hit overall.
Qdrant sorts these scores together, which puts late groups first and lets them pass a `score_threshold`. Shifting the later scores
down would make them negative. Instead, each is capped at the float below the preceding hit's score. The order is then
that of relevance, although the capped scores are almost equal.

**Wrong guess.** The cap first applied to the result of a formula that reads a fusion. A model-run comparison with a brute-force
reference found 712 wrong scores in 123 such queries, such as 0.18 for 94.26: a boost had no effect after the first pass.
The cap now applies to the formula's `$score`. [Nested formulas](../bugs/search/grouped-nested-formula.md) followed later.

**Tests.** `test_large_group_does_not_displace_other_groups` returns one group on 0.3.0.
`test_grouped_formula_of_a_fusion_keeps_its_value` fails with the first cap.

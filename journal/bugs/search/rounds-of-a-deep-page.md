# The rounds of a deep page could change its first ranking

**Found by** an independent, model-run reading of the code. It was not shown on real processes.

**Cause.** `PageMerge` makes all rankings exhaustive after five rounds, so that writes cannot starve a search. Probe rounds counted too. A hard query's deeper ranking could use up
the five, and the first ranking then ran exhaustively, with possibly other hits than on the first page.

**Fix.** From cluster version 5, the count starts over whenever a ranking advances, which each does at most three times. A search beside writes can therefore take more rounds, but still a bounded number.

**Test.** `rounds_of_a_deeper_ranking_do_not_make_the_first_one_exhaustive`.

# Wide searches of binary vectors had 36 times the documented score error

**Found by** an independent, model-run test on eight nodes.

**Symptom.** A vector of ±1 scored 0.9999641 against itself, so a search for duplicates with a `score_threshold` of 0.99999 returned nothing.

**Cause.** [The 16-bit query](../../decisions/short-query-vectors.md) assumed independent rounding errors. Equal magnitudes round alike, so the error was parallel to the query.

**Fix.** From cluster version 5, no query is rounded. Sending the full vector only if the error is parallel was rejected without a build: it keeps an error of 0.000001,
and a larger one for a stored vector that correlates with the rounding error, although the guarantees promise exact scores. At version 4 the rounding remains,
because coordinators of release 0.4.0 round, and pages must agree.

**Cost.** Two more bytes per dimension in each second-phase request. The decision measured 98 instead of 73 kB per search at 1,536 dimensions on 36 nodes, and the same CPU time. That was not measured again.

**Test.** `wide_search_of_binary_vectors_has_the_scores_of_an_exact_one`.

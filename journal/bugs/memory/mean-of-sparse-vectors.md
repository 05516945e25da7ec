# The mean of large sparse vectors ended its coordinator

**Found by** an independent, model-run test of queries.

**How it showed.** A recommendation by 560 ids, each with 65,536 indices of its own, ended a node of 2 GiB.

**Cause.** The union of the indices had no limit, and its tree took several times the memory that the lookup had reserved.

**Fix.** The examples may have 262,144 distinct indices, four times those of a stored vector. The count stops at the first example beyond that, so
the tree stays under 10 MB.

**Test.** `test_mean_of_too_many_indices_is_refused`.

# Hedges made a legal read exceed the memory limit per request

**Found by** occasional failures of `large_searches_on_a_wide_cluster_stay_within_the_memory_limit` under CPU load.

**Symptom.** A search with a result of 15 MB got 422, "needs at least 141851646 bytes", with a limit of 138936960. The same search
usually succeeded. A client does not retry after 422.

**Cause.** A coordinator reserves the memory of all parts of a read in one scope. A hedge added its part beside the slow one, and
the sum was reported as the size of the request. A cancelled part, and an output that a hedge or a retry had discarded, also
stayed reserved until the request ended.

**Fix.** A cancelled remote part and a discarded output release their memory. If a read exceeds a limit during an attempt with a
hedge, or after a retry, it releases its memory and starts again, with the slow nodes as its last choice. If that continues for
30 s, it gets 429. Exempting hedges from the limit was rejected, because their memory is real.

**Cost.** A request that is too large may run more than once before its 422. Each output is measured once more. Neither was timed.

**Remaining.** A part on the coordinator's own node shares the request's scope. If it is cancelled while it reads records, they
stay reserved until the read restarts or the request releases that step's memory.

**Test.** `hedges_do_not_make_a_legal_read_exceed_the_limit_per_request` covers the restart. The two releases have no test of
their own.

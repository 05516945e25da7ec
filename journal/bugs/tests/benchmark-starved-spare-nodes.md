# The rebuild benchmark gave spare nodes too little memory

**Found by** the runs of `replace-rack-capped` beside 0.2.0. `not-shipped/rate-controller.md` had recorded it, but the fix had not been ported.

**Symptom.** On an idle machine, 0.2.0 failed 3,995 to 5,672 requests in each of three runs, and `35152fc` 2,272 to 5,962. The cluster was still
overloaded after the transfers. A first guess, too few CPUs, was wrong: 32 gave the same result as 22.

**Cause.** A node's limit was its allocation after the ingestion plus the page cache. A spare node is empty then, so the memory of its later
replicas came out of its page cache.

**Fix.** A spare node counts with the mean allocation of the loaded nodes, whose limits are unchanged. The next six runs were on a machine
whose host took CPU time away, so they do not show how much of the overload this explains.

**Test.** `spare_node_gets_the_memory_of_a_loaded_node`.

**Cost.** Earlier figures of this scenario are not comparable.

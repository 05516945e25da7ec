# Delegated searches ended their delegate

**Found by** an independent, model-run test of reads.

**Symptom.** On 24 nodes of 512 MiB, 48 searches with results of 15 MB ended a node that had no client itself.

**Cause.** When a batch exceeded its memory, the delegate repeated each search alone, outside any scope. The chunks of a batch's
parts, and the hits that a batch returned to its clients, were not reserved either.

**Fix.** Only a search's own coordinator repeats it, in the client's scope. A delegate returns at most 1 MiB. Chunks and hits are charged on arrival.

**Cost.** A delegated search with a larger result runs twice.

**Test.** `large_searches_on_a_wide_cluster_stay_within_the_memory_limit`, on real processes.

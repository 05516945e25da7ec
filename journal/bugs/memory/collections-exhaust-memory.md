# Many collections end a node at every start

**Open. Found by** an independent, model-run test of the memory account. Release 0.4.0 has it too.

**How it showed.** 333 collections of 8 shards and 20 points each were all created on a node of 256 MiB. The kernel killed it, and again at 3 of 3 starts.

**Cause,** from reading. A nearly empty replica takes about 85 KiB, but only rows are charged. The backstop admits administration requests.

**Not yet tried.** Charge a constant per replica to the points, and refuse a creation whose nodes are full.

**Test.** `memory/collections_exhaust_memory.py`, an expected failure.

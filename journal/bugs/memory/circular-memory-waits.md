# Large reads waited for each other for 30 s

**Found by** an independent, model-run test of reads.

**Symptom.** With three searches of 15 MB on each of 24 small nodes, none ended for 26 s, and then most got 429.

**Cause.** Coordinators filled their pools and waited for parts on other nodes, whose pools were filled likewise.

**Fix.** A part that waits for memory for a random 1 to 3 s, on a node that has waiters, answers `MemoryTimeout`. Its coordinator
cancels the other parts, releases the read's memory and queues again, for up to 30 s. Separate pools for parts and coordinators
would need no timeout, but would halve the largest legal request.

**Cost.** Repeated work under memory pressure. The answer needs cluster version 3.

**Wrong guess.** The first version let a finished reservation grow again, which the queue's accounting did not allow for. The
script still exited with 0, but showed connection errors from two nodes.

**Tests.** `large_reads_that_wait_for_each_other_across_nodes_are_restarted` and `finished_reservation_can_queue_again`.

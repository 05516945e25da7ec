# Many collections ended a node at every start

**Found by** an independent, model-run test of the memory account. Release 0.4.0 has it too.

**How it showed.** 333 collections of 8 shards and 20 points each were all created on a node of 256 MiB. The kernel killed it, and again at 3 of 3 starts.

**Cause.** Only rows were charged, and the backstop admits administration requests. A debug build took these KiB per replica, in single runs:

| Collections | Empty | 5 points and 4 indexes | Peak of a restart | Charged before |
| --- | --- | --- | --- | --- |
| 16 of 64 shards | 64 | 114 | 218 | 1.6 |
| 8 of 64 shards, on three nodes | 71 | 113 | 260 | 1.6 |
| 8 of 64 shards, with 9 vectors | 71 | 182 | 382 | 5.0 |
| 300 of 1 shard | 96 | 151 | 540 | 1.6 |

The peaks include about 40 MiB of program text.

**Fix.** A replica counts toward the points with 160 KiB, and 6 KiB per vector and index that has a row. The first 12 MiB of that are free:
a first version without them made the simulated nodes of 1 MiB refuse their collections and points. Before it commits a collection, the coordinator
asks each node of the placement to reserve its replicas within the limit of the points, and answers 507 if one refuses.

A charge of 112 KiB matched a running node, but left too little for a start: with 1,248 replicas, a node of 256 MiB then peaked at about 217 MiB. With
160 KiB and 840 replicas, it peaked at 143 MiB, and at 177 MiB if each was a collection.

A test of the charges alone would not do. A creation returns before its replicas are open, and concurrent ones would all pass. So a node counts
a replica by its reservation, then by its map, and then by its charge.

**Cost.** A creation takes one more round trip, of at most 500 ms. A node with over 70 replicas that is at the limit of its points refuses every collection that is placed on it, because the
placement ignores memory. A refused creation keeps its reservations on other nodes for 10 s, and a replica counts twice while it opens.

**Limits.** A node of 256 MiB accepted about 1,250 replicas, and survived six of six starts with them, but peaked at about 217 MiB.
A node that does not answer in time refuses nothing. Below cluster version 5, only the coordinator checks its memory.

**Tests.** `collections_are_refused_once_their_replicas_do_not_fit_on_a_peer` and `memory/collections_exhaust_memory.py`.

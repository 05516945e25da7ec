# Splits bypassed the admission of replicas

**Found by** an independent, model-run test on real processes.

**How it showed.** Three splits of empty collections into 4,096 shards, or about 42 into 256, ended a node of 512 MiB in 4 of 4 runs, and in three of them both restarts too.
The creation of such collections was refused in time.

**Cause.** A node starts a task for each child as soon as the map has the split. It takes about 40 kB before the child reserves anything.

**Fix.** A split reserves its children on their nodes before it is committed, [like a creation](collections-exhaust-memory.md), and gets 507 if they do not fit. So does its dry run.
A child counts by that reservation, and then by the map, so concurrent splits and creations see each other.

With 45 splits into 256 shards, eight at a time, a node of 512 MiB accepted 7, and peaked at 234 MiB in its restart.

**Cost.** A split takes one more round trip, of at most 500 ms. A child counts twice from its load until it serves. A node at the limit of its points with over 70 replicas refuses every split.

**Limits.** Those of a creation: a node that does not answer in time refuses nothing, and below cluster version 5 only the coordinator checks its memory.
A map that already has such splits still ends the node. The points of the children are checked only when they load.

**Tests.** `splits_are_refused_once_their_children_do_not_fit_on_a_peer` and `memory/splits_exhaust_memory.py`.

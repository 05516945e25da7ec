# The G7 checker judged a write by an outdated map

**Found by** seed 148 of the random simulation, on a development commit.

**How it showed.** Nodes 1, 2 and 4 counted, and a change that added node 3 began 12 ms before a split into {1, 2} and {3, 4}. The
second half had the metadata quorum, completed the change 0.4 s later, won the tie, and acknowledged the writes that had been waiting.
The checker reported a minority's write. Nodes 1 and 2 acknowledged no write during the split, so G7 held.

**Cause.** The checker decided by the counted nodes at the start of the write, and ignored the pending change.

**Fix.** Such an acknowledgement passes only if the other side had no node majority in the newest map when the write began, the writer's
side has it in the writer's map at the response, and no node of the other side can then confirm the node majority.

**Test.** `only_one_side_writes_if_a_majority_change_completes_during_a_split` fails with the former condition. Seed 148 passes on the
same commit with the new one. Three mutations of `require_node_majority` are detected:

| Mutation | Detected by |
| --- | --- |
| It always succeeds | That test, and random seed 44 |
| It trusts the heartbeats of the last 1.9 s | That test, and random seed 44 |
| It succeeds 100 ms after a failed round | The check of the other side, in that test |

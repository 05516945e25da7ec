# Nodes without replicas, or one larger rack, took the node majority

**Found by** independent, model-run tests of transfers, consensus and upgrades, on real processes.

**How it showed.** All writes and rebuilds stopped for good, although every shard and the metadata group had a quorum, and
`status` exited with 0. The triggers were three stopped, drained nodes of six; the failure of a rack with half of the
nodes; abandoned ids of a node that lost its disk repeatedly; and two joins with an `--advertise-addr` without a port.

**Cause.** A node counted from its join. Only the controller ended that, after the node's death, and only while it had
the majority that the death had taken. A tie went to the lowest peer id, wherever it was.

**Fix.** From cluster version 3:

- A node joins uncounted. It counts once it is reachable and holds a replica or a vote, and stops when it has neither.
- A tie goes to the side with a majority of the metadata voters, old and new. Voters are spread over racks.
- The counted set now changes for running nodes, and by many at once. A side that missed such a change could keep a
  majority of the old set. A change therefore has two steps. After the first, a write needs a majority of both sets. The
  second commits once a majority of the old set has reported that map version in its heartbeats.

In every version, `status` exits with 3 without the node majority and names a remedy. It also names a rack whose failure
would take the majority, and `--advertise-addr` must be `HOST:PORT`.

**Not fixable.** If a rack has more than half of the nodes, the others observe the same silence after its failure as in a
split in which it keeps writing. G7 requires them to refuse writes in the second case.

**Tests.** `fault-tests/tests/recovery/node_majority.rs`, whose three `writes_continue_*` tests fail without the fix.
`shard-map/tests/shard_map/node_majority.rs` tries every split of 11 nodes before each step of a change. The tests of the
old count remain for version 2.

**Cost.** Two commands and a map field in cluster version 3, and two map versions whenever the counted set changes. A half
with the lowest id but without a metadata quorum no longer writes. Spare nodes no longer help to keep the majority. After a
split between the two steps, possibly neither side has it.

## A creation before the count

The fix made `test_missing_majority` fail now and then. If two of three nodes died just after the first creation, they had not begun to
count, so the founder kept the majority alone. A creation now waits up to 2.5 s until its nodes count
(`nodes_of_a_new_collection_count_once_its_creation_is_acknowledged`). A transfer's target still counts only just after its cutover.

# Two processes ran under one node id

**Found by** independent, model-run tests of consensus and of node identity.

**How it showed.**

- Copies of a cluster's data directories were started on other ports. They contacted the addresses in their stored map, were
  judged to be old disks, and replaced the running originals.
- Clones of a node that had never joined all became peer 2. Each acknowledged different writes of an only replica.

**Cause.** The handshake named only the cluster and the node id, and any announcement redirected a peer's address. The join
token was stored at the first start, and a known token was accepted from any address.

**Fix.**

- A start probes its own recorded address, and exits if another process answers there under its id. A node does the same
  before it records a new address (`cluster/src/duplicates.rs`).
- A copy may reach the other nodes and not the original. A hello therefore ends with a random token of its process. If the
  token of a reachable peer changes, the receiver asks the process that answers its heartbeats, and refuses any other
  (`transport/src/process_token.rs`). It also ignores an announced address of a reachable peer.
- The token of a join is a hash of the stored token and the advertised address.

**Failed attempts.** The first version verified every token that it had not verified before. After a connection reset, two
nodes then waited for each other's answer, which `restarted_peer_reconnects_without_waiting_for_a_lookup_or_the_backoff`
caught. It also sent no map to the refused process, which so never learned where the other one ran, and did not exit.

**Tests.** `copy_of_a_data_directory_exits_and_does_not_harm_the_original`,
`copy_that_cannot_reach_the_original_is_refused_by_the_other_nodes`, `original_exits_if_its_copy_has_taken_over` and
`copies_of_a_waiting_node_get_different_ids`.

**Cost.** One probe per start, which takes 1 s if the recorded address drops packets, and up to 11 bytes per hello. Earlier
releases ignore those bytes, and get no protection. A node that crashes during its join and returns with another address
leaves an unused id, which an operator removes.

## A test that failed in 1 of 66 runs

`test_cluster_version_1_selects_the_same_points_as_release_0_1_0` starts a second copy of an archived cluster while the first
runs. If the first had drawn the archived ports, the second attacked it. With the fix it would exit, and the test would still
fail. The Python tests therefore never listen on an archived port, which `test_archived_ports.py` checks for every archive.

The process token also shifted the random delays of `write_that_races_with_a_restore_is_never_lost`. No write was lost, but none
of its 16 runs let a write win the race, which it requires. It has four more runs without a delay.

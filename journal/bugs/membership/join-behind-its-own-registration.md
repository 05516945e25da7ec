# A join is refused for the registration of its own address

**Found by** seeds 8058 and 19363 of the random simulation at `32da209`.

**Symptom.** After all faults had ended, the metadata group had no leader for 180 s. An empty node repeated its join, and each failed with
"Peer 4 registered the address ... in map version 11, after the version 10 that the joining node observed". The other two nodes waited for an
unreachable peer to confirm their disks.

**Cause.** The empty node had joined as that peer before it lost its disk. A waiting voter judges a join by its unapplied log, which had
the earlier join, but announces its cached map, which lacked it. The rule against delayed joins therefore refused every request.

**Fix.** If only the log has the latest registration, the admitting member probes the address. If a joining process answers, the join
counts as having observed that version. It is checked and announced for each owner of the address since the cached map: the voters
wait for the cached owner, and a leader may yet overwrite a logged join. No command or message changes.

Two other fixes were rejected by reasoning. Repeating the logged join would not end a wait for the intermediate id, once the log
makes it a voter. Announcing the logged version in probes would bypass [the check of the release](../upgrades/join-after-uncached-upgrade.md).

**Tests.** `recovery/uncached_joins.rs` and `histories/join_behind_uncached_join.py`. No test shows a refusal by an earlier owner's shards alone.

**Cost.** By reading, a delayed request can replace a node that is still starting after such a logged join, if no shard needs it.

**An uncached move.** At first the refusal stayed if the uncached registration had moved a member to that address: if a leader overwrote the move, the
join would not remove the node that it had announced. Such a join now names that member as its predecessor, and so removes it in both cases, after the same checks of its shards.
Test: `empty_node_replaces_a_predecessor_whose_new_address_is_not_cached`, which did not converge before.

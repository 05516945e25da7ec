# Members served an old name from a removed node

**Found by** an independent, model-run test of reads, on real processes. The skipped wait was found by its reading.

**Symptom.** Three of five metadata voters were split from the other four of seven nodes. They removed the holder of an only replica
by force, and rebound its alias. The four kept reading and writing the former collection, although three of them were still members.

**Cause.** The [earlier fix](removed-node-serves-old-name.md) assumed that a removed node loses the node majority. It keeps the
majority of its older map while enough members have missed the removal. Besides, a change that skipped one removed and one blocked
shard returned without the wait of 1.9 s.

**Fix.** From cluster version 3, `force` skips a fence only after every member has confirmed that it has stored the coordinator's
map. That map has the pending rebind and the removals, so no member uses the old name or answers a removed node. The wait follows
the confirmation in every case.

| Rejected option | Reason |
| --- | --- |
| Require only the node majority on the side that changes the name | Each removal shrinks the majority. After two removals, three of five have it, while the other four keep four of seven. |
| Allow silent members if they and the removed nodes are no majority | It needs each map that a silent member may have. The current map records neither when a node was removed nor which nodes counted then. |
| Confirm the version of the pending rebind, as before | A removal can commit during the 20 s of the fence. |

**Tests.** `force_is_refused_while_silent_members_may_reach_a_removed_node` and
`forced_change_waits_until_a_removed_node_misses_the_node_majority` failed before the fix. A first version of the second removed an
isolated voter just before the fence's timeout, but the node was still a member then.

**Cost.** A forced change needs every member repaired or removed, also one without a replica of the collection. A member whose disk
cannot store the map counts as silent. A forced change beside a blocked shard takes 1.9 s longer.

## Not fixed

- Removed nodes that are a node majority by themselves keep serving. The metadata quorum sees the same silence whether they are
  dead or cut off, and must be able to delete a collection in the first case. They see the same silence whether that quorum is dead
  or has removed them, and must serve in the first case. Such a removal is now refused; see [guarded removals](../../decisions/guarded-removals.md).
- Below cluster version 3, the confirmation does not exist, and removals still suffice.
- By reading: after `recover shard`, the new group commits the fence, so no confirmation is requested. Lost replicas that still run
  beside a node majority are then not fenced.

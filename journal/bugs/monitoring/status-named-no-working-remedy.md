# `status` named no remedy, or one that did not work

**Found by** a new last step of the random simulation. It loses any nodes for good, as long as each shard keeps a replica, and its
operator runs only what `status` names. Before the fixes, 7 of the first 200 seeds did not recover, although the first one below was
already made.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lost majority had no command and no risk. | Only waits and the node majority had remedies. | `quorum_loss` names `recover metadata`, and then each `recover shard`. | `status_names_each_recovery_in_order` |
| With half of the nodes lost, `--assume-current-disk` changed nothing. | The flag does not replace the verdicts of half of the peers, and no removal was proposed for a node that a shard needs. | If those verdicts are impossible, `status` proposes the removal with its loss, or only the metadata recovery. | `removal_of_a_needed_peer_is_proposed_if_half_of_the_peers_are_lost` |
| After the loss of the new voters of a joint configuration, `recover metadata` answered that the group had a majority. | It counted only the old voters. | It is allowed if the new voters have no reachable majority, and a linearizable read fails. | `metadata_is_recovered_from_a_joint_configuration_whose_new_voters_are_lost` |

**Not built.** The old voters could abort a joint configuration alone, but that needs a new quorum rule: a completion in one of
their logs may have committed. It would cover only the milliseconds before the completion. The same failures just after it also
take the majority, and in both cases the group resumes when the voters return. Letting the flag replace the verdicts would remove
the check that detects a wrong assumption.

**Cost.** One more field in the overview. A `recover metadata` during a voter change can take 10 s longer.

**The simulation's exclusions.** It now also loses half of the disks or more. For a collection that was founded on a lost disk, its
operator follows `status`, instead of removing all lost nodes and deleting the collection.

## A second look at the abort of a joint configuration

It was worked out on paper, and again not built. A leader that has committed an entry of its term in the joint configuration, and whose log has no completion, could append the old
configuration and commit it with the old voters. That is safe, because every joint quorum includes an old majority. It has three costs:

- A final configuration in a log would no longer prove a committed decision, on which [the adoption of decisions](../membership/decision-only-in-removed-log.md) relies.
- The leader logs the completion at once, and can then no longer abort: the new voters may have stored it and applied the decision. In the expected failure, the log has that entry.
- A check of the new voters before the completion would pass that test, but only move the fatal instant by one round trip. From then on, the same loss is that of the group's majority.

One of three disks survives in that test, so no majority is current. `status` proposes `recover metadata`, which is accepted and loses nothing.

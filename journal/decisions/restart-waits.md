# Waits after a restart that stay

These were **found by** reading G8 and [old-disks.md](old-disks.md). Each has two runs that the waiting node cannot tell apart.

## An orderly restart without a metadata quorum

A shard is on A, B and C. B records its stop, and then A and the metadata quorum fail. B's process restarts with its boot record, and
waits for the release of its fence, although it has a majority with C. `tests/known_issues/reboots/orderly_restart_without_metadata_quorum.py`
shows it.

Suppose that B continues, and acknowledges a write with C. C dies, A and the metadata quorum return, and B returns with the image of
its stop. The map, A and that disk are then equal to those of an orderly reboot during which C died, which must need no operator. B waives
C, and the write is lost. The fence model finds this loss without `Rule::RestartedProcessEnforcesFences`.

Witnesses, as in [rack-reboot.md](../bugs/rollback-detection/rack-reboot.md), could replace the release. Every orderly reboot would then need most nodes to keep running, which the fence
in the map does not. That was not built.

## A refused join, and then a power loss

A starts without its volume, and its join is refused because it has an only replica. B loses power, and waits for A until `remove --force`.

In another run, B has an old disk, A's volume is merely unmounted, and it has the only copy of a write. The refusal is the same. Continuing
loses that write, which `refused_join_does_not_end_the_wait_for_its_predecessor` checks.

## An orderly reboot beside a dead node, with three nodes

D is dead, and B reboots in order while C keeps running. No metadata quorum can record or release a restriction of B, so only C could vouch for the stop. Suppose that a
rule lets B and C continue. They cannot tell that run from this one:

1. B stops, and its disk is copied. C is cut off, and D returns.
2. B starts, and an operator removes C with `remove --force`. A new node replaces C, and the shard acknowledges writes.
3. B returns from the copy, and reaches only C, which has heard nothing since the stop.

B and C serve without those writes, although the shard has lost one disk of three. That [happened](../bugs/rollback-detection/removed-witness-of-three.md), and
`removed_observer_of_three_nodes_confirms_no_image_after_its_replacement` checks it. If the stored stop forbids step 2, B takes it from an earlier image, and the death of C during a reboot needs a recovery.
So either the reboot waits, or a rebooted node cannot remove an unreachable one. That removal is the remedy for every power loss beside a dead node, so the wait stays.

## A metadata voter dies while others reboot

One of three voters, or two of five, reboot in order, and another dies. In the other run, the rebooted voters have started once before, committed a command with the voter that is now dead,
and returned from the images of their stops. The running voters were cut off meanwhile, and see the same in both runs. `images_from_the_stops_of_metadata_voters_are_not_accepted_twice` checks it.

## Attempts to remove these waits

None was built. Each was dropped at the history or the cost in its row.

| Attempt | Outcome |
| --- | --- |
| A process with a boot record ignores its stop, once half of its peers have stored a later WAL position | The image then needs more than half, all of which were members at the stop and have current disks. A shard's writes would depend on disks outside the shard, and removed witnesses have [lost writes](../bugs/rollback-detection/removed-witness.md) twice. |
| A new metadata leader voids all recorded stops | The quorum may only have been cut off from B, and have kept its leader. |
| No stop is recorded unless the machine reboots | SIGTERM does not say so, and a new container loses the boot record too. |
| A stopping voter hands its vote to another node | Safe, and it would end the wait with four or more nodes. But every restart would change the voters, a rolling restart would keep the group in joint configurations, and a shutdown of the cluster would leave outdated voters in most cached maps. |
| With three nodes, the running one becomes the only voter | The history above, and the shard map would have one copy. |
| A group of four voters continues with two reports | Safe, since any quorum of three has one of the two. But the metadata group has four voters only between two changes, and shards rarely have four replicas. |

## The remedies

| Wait | First command of `status` | Test |
| --- | --- | --- |
| Three or four nodes | `remove --force`. Later reboots need no operator | `proposed_removal_ends_the_wait_after_an_orderly_reboot_beside_a_dead_voter` |
| Two of five voters | `remove --force` | `proposed_removal_ends_the_wait_of_two_rebooted_metadata_voters` |
| No metadata quorum | `recover metadata`, which clears all restrictions | `proposed_recovery_ends_the_wait_after_an_orderly_restart_without_a_metadata_quorum` |

All three passed without a change, and check the clients' histories. Four other waits protected against nothing, and are gone: beside [a replica that needs a checkpoint](../bugs/membership/lagging-replica-blocked-a-replacement.md),
after [an uncached upgrade](../bugs/upgrades/join-after-uncached-upgrade.md) or [move](../bugs/membership/join-behind-its-own-registration.md), and after [a recovery](../bugs/recovery/survivor-ignored-the-founder.md).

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

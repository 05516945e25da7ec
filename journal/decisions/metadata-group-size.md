# The metadata group survives a rack and one more node

**Problem.** Five voters in three racks have two in one rack. If a third voter died while that rack rebooted, the other two had no quorum.
The rebooted voters could not tell their disks from old images, so they waited for the dead voter's report until an operator removed it.
Their shard replicas waited for the metadata group, and every search failed. The same sequence in five racks caused no outage.

| Option | Result |
| --- | --- |
| Trust the disk after a timeout | Loses acknowledged commands with an old disk |
| Quorum restrictions, as for shards | They are recorded by the metadata group itself |
| Omit the logs of passive voters from the vote floor of a voter whose disk is current | Not tried. It helps after a restart of a process, and a reboot loses that evidence |
| Enough voters that a majority keeps running | Chosen. It changes no wait and no safety argument |

**Rule.** The least of 5, 7 and 9 voters that can be placed with at most 1, 2 and 3 per rack. Without such a placement, more voters
tolerate no such failure, so the group keeps five. Draining nodes do not count, so the replacement of one of three racks ends with nine voters again.
Unreachable nodes do count, because a failure must not shrink the group. The rule needs cluster version 4, since an older controller would undo it.

**Cost.** A metadata commit waits for five disks instead of three. After a power loss of all nodes, a node that stays dead is more likely a voter,
whose removal the group then needs: 9 instead of 5 of 120 nodes.

**Tests.** `rebooted_rack_returns_beside_a_dead_voter` fails without the change, with `2 of its 5 voters are reachable`.

# A returning node undid metadata changes

**Found by** a model's reading of [the version skip](down-node-forks-map.md), and confirmed in the simulator.

**Symptom.** Voter A loses its disk, B is rolled back, and C lags. B and C continue after A's removal, and acknowledge a collection.
Then D returns with the lost versions.

- If D had joined in those versions, it kept running with its own map, which lacked the collection.
- If C had missed the announcement of the removal and then led, it adopted D's map, and the collection was gone.

**Cause.** The leader skipped the lost versions only if it ignored A itself, and another member of its map was unreachable.
That map lacked D in the first case, and C did not ignore A in the second.

**Fix.** The leader also skips while the ignored peer itself is unreachable or ahead. Before its first command of a term, it asks a
quorum of the voters which peers they ignore. A version is lost only if each voter that committed it was removed or has forgotten it,
so a quorum of the remaining voters includes one that has forgotten it.

| Rejected option | Reason |
| --- | --- |
| Refuse the maps of nodes that the own map lacks | A lagging node needs them, and D's id is given to the next node that joins. |
| Rely on an announcement only once every voter has stored it | One more dead voter would block the removal. The query needs only the quorum that the command needs. |

**Tests.** `node_that_joined_in_lost_versions_forks_no_map` and `leader_that_missed_the_announcement_forks_no_map` failed before the fix.
A first version of the second restarted C, which then waited for the dead nodes and never led. It needs a partition.

**Cost.** Ids rise by 1,000,000,000 after every removal or replacement that a waiting metadata voter has accepted, also if no other
node is down. One message, `cluster.list_ignored_peers`, and one round trip per term. Below cluster version 3, the bug remains.

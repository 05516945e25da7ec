# A survivor ignored the map of a metadata recovery

**Found by** seed 8233 of the random simulation.

**How it showed.** `recover metadata` succeeded, but one survivor kept its old map. Its `status` proposed the recovery again, which was refused because the only voter was reachable.

**Cause.** An announced removal that never committed had made the survivor [ignore the maps](../membership/abandoned-join-forks-map.md) of the node that later founded the new group.
It stopped ignoring a peer only after a linearizable read, which needs the map that it refused to fetch.

**Fix.** A node also stops ignoring a peer whose map follows a recovery and still has this node, once a quorum confirms that peer as the metadata leader.

**Safety.** The marker keeps versions that the group has lost from spreading. A recovery keeps only the nodes whose maps it has compared, and supersedes all their versions.
The recovered group may itself have lost versions that the peer has, but it then does not confirm that peer as its leader. A leader's broadcasts never were ignored.

| Rejected by reasoning | Why |
| --- | --- |
| Accept any recovered map from an ignored peer | It may have later versions that the recovered group has lost. |
| The founder sends its first map to each survivor | One lost message, or one missed later version, brings the state back. |
| The inspection of the survivors clears their markers | It also runs without `--accept-data-loss`, and the markers still decide the skip of versions. |

**Test.** `survivor_that_ignores_the_founder_receives_the_recovered_map`, which was an expected failure.

**Cost.** None known. It uses an existing request.

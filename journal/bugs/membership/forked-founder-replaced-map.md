# A forked founder replaced the map of its cluster

## Symptom

A founder on loopback started alone from a disk that predated its two peers, and committed metadata changes. The peers were at
map version 23 to 25 when the partition ended. On real processes, with 100 acknowledged points:

| Founder's version | Result |
| --- | --- |
| 163 | The founder was rejected and restarted. Both peers then fetched its map as a snapshot, and deleted their replicas. 90 points were lost. |
| 51 | Its commands failed on the peers. One rejoined the founder's fork, which removed the other. |
| Equal | Nobody noticed. The founder kept counting 17 points beside its reachable peers. |

Release 0.3.0 panicked on the peers at version 167, and they kept their files.

## Cause

A node fetched from any member with a higher version. The rule for an [inapplicable command](../../decisions/recovery-history.md) then asks the
metadata leader, but the founder answers as the leader of its own group. Its tests had only founders with a lower version.

## Fix

A map that has a node has allocated its id, and so have all later versions. A sender whose id this map has not allocated, at a version
that is not higher, thus proves a fork. The receiver exchanges no update with it. An only metadata voter also rejoins, because it
has admitted every member. Voters probe each peer once after a reconnection, since equal versions cause no other exchange.

`deletion-version` now moves to `outdated/` with the other files. A rejoined node would wait for that version of the fork.

## Rejected by reasoning

| Option | Why |
| --- | --- |
| The peers refuse a snapshot with lower ids | Commands can apply to both forks. The founder would also keep its id, and its next recovery would remove the peers. |
| The peers refuse the maps of a node whose WAL position they have rejected | The rejection came 2 s after the first fetch, and in other runs not within 25 s. |

## Wrong guess

The first fix checked only fetches, pushes and the existing probes. Its simulator test never had equal versions; a run on processes did, by chance.

## A fork with nodes of its own

That rule needs an id that the fork lacks, so it missed a fork that had admitted as many nodes. In the simulator, the intact peers then stopped serving.
Both maps give those ids to different nodes, which their random join tokens show. A hello now carries the tokens of its sender and of the 64 lowest ids.
After a mismatch, the two sides are different clusters, as after two metadata recoveries: they exchange no map, and report the conflict. Neither side rejoins,
because both may have acknowledged writes. A check of received snapshots alone was rejected, since commands carry no token.

## Test

`forked_founder_rejoins_whatever_its_map_version` in `testing/fault-tests/tests/recovery/forked_logs.rs`. It fails without the detection, and without
the move of `deletion-version`. It passes without the probe after a reconnection, which only the run on processes needed, and without the
check after the update of a probe. `fork_with_nodes_of_its_own_and_its_cluster_keep_their_maps` fails without the tokens.

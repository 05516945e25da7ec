# Each metadata recovery has a random id

## Problem

Nodes inferred the ancestry of two maps from version gaps, voter ids and addresses. Four fixes each added a case
([1](../bugs/recovery/recovered-copy-removes-originals.md), [2](../bugs/membership/joined-copy-removed-originals.md), [3](../bugs/recovery/recovery-reused-skipped-versions.md),
[4](../bugs/recovery/second-recovery-reused-ids.md)), and four failures remained:

- A disk of another recovery, at the address of a member, made the survivor exit.
- Two recoveries from one disk allocated the same ids.
- An only metadata voter whose old disk was rejected late gave up its id, and with it its only replicas.
- A node panicked if a committed command failed on its map.

## Decision

**History.** A recovery appends a random `RecoveryId` to the map, and each hello carries that list. If neither of two lists extends the
other, the nodes are in different clusters: the transport refuses member connections, and passes calls by address to separate
handlers, which report a [conflict](founding.md). The map store accepts only snapshots whose history extends its own.

A recovered copy is a descendant too, so a node still accepts a recovery only from a member's address. The history now tells it
whether a gap is a recovery or a skip.

**Ids.** The version and all ids continue at one of 3 × 10^13 values, which the recovery id selects. Two recoveries that allocate n ids
each overlap with a probability of about 2n / (3 × 10^13). Their histories separate them even then.

**Cluster version 3** cannot store a history. There, a gap counts as a recovery unless a metadata voter predates it. The upgrade to
version 4 records earlier gaps as one recovery, whose id is the map version. Two recoveries at version 3 thus diverge once both have upgraded.

**A forked log.** An only metadata voter that is rejected late writes `metadata/forked-log-<replica id>`, and restarts. That replica
then serves nothing, and the [recovery of an outdated log](../bugs/wal/accepted-truncation-lost-node.md) replaces it. The two forks may have given
one id to two objects, and a replica would then serve the files of another collection. So the voter compares the map of its log
with the maps of all nodes, and still gives up its id on such a conflict.

**An inapplicable command** discards its whole update. It proves a fork, but not which side has forked. An only metadata voter lacks a
version only on an old disk: it takes a member's compatible map, and otherwise rejoins. Any other node rejoins only if the metadata
quorum confirms a version that the node cannot reach. A founder that has forgotten its peers
[sends them no update](../bugs/membership/forked-founder-replaced-map.md).

**An undetected fork.** With `--assume-current-disk`, an only voter can pass its former WAL position and restart, so that no peer
rejects it. Its peer then adopted a map in which the id of one collection meant another. The map store now refuses such a map, and
the peer compares the ids after each reconnection, since commands can apply to both forks. On a conflict it rejoins, and keeps its files.

**The rejoin.** A forked map may have the address of no current member. So a rejoining node also joins through any member of its former
cluster that probes it. Storing the addresses of earlier probes would miss a fork that a member connection reveals first.

## Rejected by reasoning

| Option | Why |
| --- | --- |
| A new `cluster_id` for each recovery | Backups name the cluster id, and removed nodes would not learn of their removal. |
| Ids that contain the recovery id | Clients read peer ids as JSON numbers, below 2^53. |
| The history in `Announcement` | Its encoding is released, and member connections would stay unchecked. |
| Every receiver of an inapplicable command rejoins | A forked founder with the higher version would make intact nodes rejoin. |
| A voter with `--assume-current-disk` skips versions at its start | Two starts from one image skip to the same ids. |

## Wrong guess

The map store was not the only panic of a forked founder. In the simulator, it first failed the assertion that a term has one
leader. A leader that is the only voter in its own log now ignores an append of its term.

## Cost and remainder

- Ids stay below 2^53 for at least 140 recoveries, as before. A hello holds about 400 recovery ids.
- At cluster version 3, a late node no longer follows a skip if all voters were replaced and no peer has a known address.
- A peer keeps its id for about 10 s after it reconnects to a fork that has reused an id. An undetected fork that reuses none stays undetected.

## Tests

`repeated_recoveries.rs` and `forked_logs.rs` in `testing/fault-tests/tests/recovery/`, the two tests of a late rejection in
`accepted_truncation.rs`, and `histories/node_of_first_recovery_removes_survivor.py`.

# Membership and delivery of the shard map

## Problem

Every node needs each map version within 2 s (G4), also with a stalled disk. A node must serve after
a restart while the metadata group has no quorum, and an empty or old disk must neither vote nor
found a second cluster (G8). The options below were compared by reasoning unless a figure is given;
the choices are tested in `crates/cluster/tests`.

## Delivery

| Option | Assessment |
| --- | --- |
| Every node is a Raft learner | The leader tracks 1,000 logs, and each node appends every command to its WAL. |
| Send the whole map | At 1,000 nodes and 1,024 shards it measures 68.6 kB, so 69 MB per change. |
| Send commands | The commands of a rack rebuild measure 21 bytes each, so 21 kB per change. |

Commands are sent. That works because `apply_command` contains no heuristic: placement and target
selection run before a command is proposed and travel in it.

A long poll on the leader would need leader discovery on every node, and would stop with the quorum.
Instead, the leader sends each batch once, without acknowledgement, and heartbeats carry each node's
version. A node that is behind fetches from a random peer that is ahead. A node with no link to the
leader therefore still follows, and a removed node learns of its removal from any former peer.

## Voter changes

The first version changed any number of metadata voters in one command, on the assumption that the
group's own log made a separate decision step unnecessary. That did not fit the Raft core, which has
one learner and leaves a joint configuration only on a committed decision. A voter change therefore has
the stages and the transition function of a transfer.

The second version added one voter per change, so growth from 1 to 3 voters passed through 2, and a
stalled disk of the new voter blocked the group. Letting the old voters abort alone would not suffice:
the same stall just after the decision blocks the two voters too. The core now has a list of learners,
and a group grows from 1 to 3 or 5, or from 3 to 5, in one change. Shrinking still removes one voter at
a time, so the step from 3 to 1 passes through 2.

## Identity

- A node stores a random token before its first join request, so a repeated join adds no node.
- A join removes the owner of its address in the same command. A delayed join of a dead process
  could then remove its own successor, so a join names a map version that its sender has seen, and
  fails if the address was taken later.
- Voters, and nodes that reach no voter, probe unreachable members by address every 250 ms.
  `--bootstrap` waits 1 s for such a probe. It cannot detect a cluster whose members are all down or
  cut off during that second; `--join` with the other nodes' addresses closes that gap, because every
  listed peer must answer. Among several nodes with `--bootstrap`, the lowest token founds.
- A changed address is a command, which needs a quorum, which needs the voters' addresses. To break
  that cycle, a moved node announces its address directly until the map has it.
- A node whose disk is found to be old joins as a new incarnation. Its files move to `outdated/` and
  are deleted only when no shard has a replica on a removed node, since they may be the last copy.

## The controller and its own outages

Downtime is measured from the last heartbeat, so the death of the metadata leader does not restart
the rebuild delay. After the leader's own partition, however, every peer looks long dead until it
reconnects. The controller therefore ignores downtime for 1.5 s after it regains the node majority.

## Defects found in simulation

- In 2 of 101 random fault histories, the leader changed while a voter change was in its joint
  configuration. The new leader began again with `AddLearner`, which that configuration supersedes,
  and retried forever. It now skips the step if the replica is a member.
- A voter behind the purged log stopped its replica and then fetched a checkpoint, which the leader
  served after a read barrier. If the third voter failed in between, the election and the barrier
  both needed the lagging voter. The replica now votes until its checkpoint has arrived, and only a
  first install needs the barrier.

With both changes, seeds 0 to 599 of the random fault test pass.

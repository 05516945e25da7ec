# A copy is given up only beside verified ones

## Problem

Drops and moves verified what they kept. A forced removal and the deletion of a retired replica relied on reports, or only on reachability. The scrub takes seven days,
so a report says little. Each lost a record on real processes: [the removal](../bugs/membership/removal-beside-latent-corruption.md), [the deletion](../bugs/transfers/returning-node-deleted-intact-copy.md).

## Decision

`VerifyReplicas` has a node read the files of some replicas, and answers with those that have succeeded since the requester began to wait. It carries an age instead of a time, so it needs no common clock.
The verification outlasts the request. Damage makes the replica `corrupt`, so the existing checks then refuse.

| Operation | Needs | Reason |
| --- | --- | --- |
| Forced removal | A verified majority | One verified survivor may lag behind the purged log of a damaged one. |
| Deletion within 60 s of a move or drop in which the replica has taken part | A reachable majority, as before | The transfer has verified the files. |
| Deletion beside a local replica of the shard or of its children | A majority without known damage | The local one was copied with verification, or shares the files. |
| Any other deletion, also of `outdated/` | That majority, and one verified replica | The retired replica has only committed writes, as the source of a move does. |

The message depends on the peer's release, not on the cluster version, so an upgrade beside a dead node is covered. A removal counts the report of an earlier release, because that upgrade must be able to end.
A deletion keeps the files instead.

## Options

The others were rejected by reasoning.

| Option | Drawback |
| --- | --- |
| Verify before every deletion | Each move would read its shard twice, and free its space that much later. |
| Accept any verification of the last minutes | Misses damage between a rebuild and the return of the old node, which is the reported case without its reads. |
| Verify when a node becomes unreachable | Each restart would read all shards of that node on their other replicas. |
| Move every unverified replica to `orphaned/` | A repair takes seconds, and an orphan stays until an operator deletes it. |
| Verify earlier releases by downloading their files | A full copy over the network, for a state that ends with the upgrade. |
| Verify before a replacing join | Delays each rebuild after a lost disk by a read of the shard. The join deletes nothing, and the old directory can be exported. |

## Cost

A forced removal reads each surviving replica of the node's shards once, as bulk I/O that the transfer throttle does not limit. At 500 MB/s, 200 GB would take 7 minutes; that was not measured. After
a power loss beside a dead node, the outage lasts that much longer, unless the operator runs `recover without-peer --accept-data-loss`. A node whose replicas have been rebuilt needs no verification.

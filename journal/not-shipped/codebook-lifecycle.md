# Training, distributing and replacing codebooks

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Who trains

| Option | Consequence |
| --- | --- |
| The metadata leader | All collections train on the node whose latency matters for G4. |
| A trainer named in the map, with a lease | Needs commands for assignment, expiry and failure. |
| The leader of the collection's first shard (until `c5dff79`) | Failover comes from Raft. Once leaders were replaced within milliseconds, five of 120 nodes trained the same codebook during one load. |
| **The first live node among that shard's replicas** | It changes only after 5 s of silence. A training ends when its node is no longer the trainer, or the collection has doubled again. Two trainers can still overlap, so `SetCodebook` names the hash that it replaces and only one succeeds. |

The trainer polls the collection's statistics every 0.25 to 4 s. A local estimate, shard size times
shard count, would need no messages. It was rejected because the collection's `yellow` status uses the
exact count: near a threshold the two would disagree, and the status would never become `green`.

## Staging a new codebook

A replica used to move its rows to the new codebook in batches, so each search ran under both. At 60% of the capacity
that saturated the nodes: three runs of `retrain` refused 6,821 requests, and one at `875074b` refused 1,255.

| Option | Assessment |
| --- | --- |
| Send a plan for each codebook | The coordinator plans twice, and nodes still scan two sets of postings. |
| Each replica builds its postings off to the side after the map has changed | Replicas finish at different times, so for most of the time some plan does not fit. |
| A `next_codebook` in the map | Changes a stored format, and needs commands to abandon it. |
| **The trainer leases the codebook to all nodes, and changes the map once they are ready** (`dbebb8a`) | Nothing is stored. A restarted or slow node falls back to batches. |

Staged postings follow the writes, and the swap costs time only for the few rows that they lack. The price is memory:
old and new postings coexist, so a node stages only with twice their size available. Recall after a drift also recovers
at the end instead of gradually. `docs/rebuild-benchmarks.md` has the result.

# Standard terms for private metaphors

## Problem

The rollback detection used everyday words that a new reader could not look up, and three names had two meanings:
a fence was also a minimum map version, a Raft witness is a replica without data, and Qdrant's shard key routes points.

## Decision

Earlier journal entries keep the old terms.

| Before | After |
| --- | --- |
| `Stamp`, `Stamps`, `Verdict` | `WalWatermark`, `WatermarkTracker`, `WatermarkResponse` |
| Silent peer, found behind | Unconfirmed peer, rollback detection |
| `Fence` of a replica, fenced voter | `QuorumRestriction`, excluded voter |
| Witness | Confirming peer; in tests, observer |
| Forgotten transfer, forgotten voter | Unlogged transfer, unknown voter |
| `Objection` | `RejoinError` |
| `Target` | `ResolvedCollection` |
| `ShardKey` | `GlobalShardId` |
| `Pacer` of a computation | `YieldBudget` |

The file `wal-stamps`, the message names, the log field `shard_key` and the errors of metadata commands are unchanged.
A `Command` can be encoded with its field names, so its renamed fields have `#[serde(rename)]`.

`ProposeError::Overloaded` had one message for four causes. New variants would need a check of the cluster version
wherever the error is sent. The variant instead has a field that is not encoded, so only a coordinator on the leader's
node reports the cause and its byte counts.

//! Membership changes of shards.

use liveshard_model::{Error, GlobalShardId, MapVersion, NodeId, Result, TransferId};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// A voter change that has not started: a move or rebuild names both nodes, a new replica only
/// `added_node_id`, and a drop only `removed_node_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferRequest {
    #[serde(rename = "shard_key")]
    pub global_shard_id: GlobalShardId,
    pub added_node_id: Option<NodeId>,
    pub removed_node_id: Option<NodeId>,
    pub source_node_id: Option<NodeId>,
    pub cause: TransferCause,
}

impl TransferRequest {
    /// The `from` and `to` peers by which operators identify the transfer. A drop has none.
    pub fn get_endpoints(&self) -> Option<(NodeId, NodeId)> {
        (self.removed_node_id.or(self.source_node_id)).zip(self.added_node_id)
    }
}

/// In descending order of scheduling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TransferCause {
    /// A replica is on a dead, replaced or removed node, or stays slow.
    Rebuild,
    /// The replica count differs from `replication_factor`.
    ReplicationFactor,
    Operator,
    Drain,
    /// The fill of a new node, or a rebalance.
    Rebalance,
}

/// One voter change of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub id: TransferId,
    pub global_shard_id: GlobalShardId,
    /// The version that started the transfer and created `added`.
    pub started_version: MapVersion,
    /// The replica set at `started_version`.
    pub old_replicas: Vec<Replica>,
    pub added: Option<Replica>,
    pub removed: Option<Replica>,
    /// The preferred source of `added`. Any other replica is a valid source too.
    pub source_node_id: Option<NodeId>,
    pub cause: TransferCause,
    pub stage: TransferStage,
}

impl Transfer {
    /// Returns the replica set that results if the transfer completes.
    pub fn compute_new_replicas(&self) -> Vec<Replica> {
        replace_replica(&self.old_replicas, self.removed, self.added)
    }

    pub fn to_request(&self) -> TransferRequest {
        TransferRequest {
            global_shard_id: self.global_shard_id,
            added_node_id: self.added.map(|replica| replica.node_id),
            removed_node_id: self.removed.map(|replica| replica.node_id),
            source_node_id: self.source_node_id,
            cause: self.cause,
        }
    }

    pub fn is_running(&self) -> bool {
        self.stage == TransferStage::Running
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferStage {
    /// Staging, catch-up and the joint configuration. `Shard::replicas` is the old set.
    Running,
    /// `Shard::replicas` is the decided set. The shard's leader commits it as a uniform
    /// configuration that records `decided_version`; then the transfer is retired.
    Finishing {
        outcome: TransferOutcome,
        decided_version: MapVersion,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferOutcome {
    Completed,
    Aborted { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferEvent {
    /// The joint configuration is committed, and the added replica has durably applied it.
    Complete,
    Abort {
        reason: String,
    },
    /// The uniform configuration is committed. The losing replica may be deleted.
    Retire,
}

impl TransferStage {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Finishing {
                outcome: TransferOutcome::Completed,
                ..
            } => "finishing",
            Self::Finishing { .. } => "aborting",
        }
    }

    /// Returns the stage after `event` commits as `version`, or `None` if it retires the transfer.
    pub fn apply_event(
        &self,
        transfer_id: TransferId,
        event: &TransferEvent,
        version: MapVersion,
    ) -> Result<Option<Self>> {
        let outcome = match (self, event.clone()) {
            (Self::Running, TransferEvent::Complete) => TransferOutcome::Completed,
            (Self::Running, TransferEvent::Abort { reason }) => TransferOutcome::Aborted { reason },
            (Self::Finishing { .. }, TransferEvent::Retire) => return Ok(None),
            _ => {
                return Err(Error::InvalidInput(format!(
                    "Transfer {transfer_id} is in stage {self:?}, which does not allow {event:?}"
                )));
            }
        };
        Ok(Some(Self::Finishing {
            outcome,
            decided_version: version,
        }))
    }
}

/// `added` takes the position of `removed`, which keeps preferred leaders spread.
pub(crate) fn replace_replica<T: Copy + Eq>(
    replicas: &[T],
    removed: Option<T>,
    added: Option<T>,
) -> Vec<T> {
    let replicas = replicas.iter().copied();
    match removed {
        None => replicas.chain(added).collect(),
        Some(removed) => replicas
            .filter_map(|old| if old == removed { added } else { Some(old) })
            .collect(),
    }
}

/// Returns `replicas`, then those of `changed` that are not among them.
pub(crate) fn chain_members(
    replicas: &[Replica],
    changed: impl Iterator<Item = Option<Replica>>,
) -> impl Iterator<Item = Replica> {
    let others = changed
        .flatten()
        .filter(|replica| !replicas.contains(replica));
    replicas.iter().copied().chain(others)
}

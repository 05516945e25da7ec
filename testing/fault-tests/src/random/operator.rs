//! An operator who keeps changing the placement and the configuration. Any request may fail.

use std::{sync::Arc, time::Duration};

use liveshard_model::*;
use liveshard_node::Node;
use liveshard_shard_map::{NodeState, Shard};
use strum::VariantArray;
use tokio::time::timeout;

use super::{COLLECTION_NAME, Run};
use crate::points::UPSERT_ID_FIELD;

const MAX_REQUEST_GAP_MS: u64 = 1500;
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, VariantArray)]
pub(super) enum Operation {
    Move,
    MoveAndAbort,
    Replicate,
    DropReplica,
    /// Drains a node, or ends the drain in progress by cancelling it or by removing the node.
    Drain,
    SetReplicationFactor,
    SetPayloadIndex,
}

impl Run {
    pub(super) async fn send_operator_requests(&self) {
        while self.is_active() {
            let operation = self.choose_element(&self.scenario.operations);
            let result = self.run_operation(operation).await;
            tracing::info!(?operation, ?result);
            self.cluster.sleep_random_duration(MAX_REQUEST_GAP_MS).await;
        }
    }

    pub(super) async fn send_request<T, F>(&self, request: impl FnOnce(Arc<Node>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.send_request_with_timeout(REQUEST_TIMEOUT, request)
            .await
    }

    /// Sends `request` to a random host, and disconnects after `duration`.
    pub(super) async fn send_request_with_timeout<T, F>(
        &self,
        duration: Duration,
        request: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        timeout(duration, self.cluster.choose_host().run_request(request))
            .await
            .map_err(|_| Error::UnknownOutcome(format!("no response within {duration:?}")))?
    }

    pub(super) async fn run_operation(&self, operation: Operation) -> Result<()> {
        let shard = self.choose_element(&self.cluster.get_collection(COLLECTION_NAME).shards);
        let from_node_id = self.choose_element(&shard.list_node_ids());
        let map = self.cluster.load_latest_map();
        let free_node_ids = map
            .nodes
            .keys()
            .copied()
            .filter(|&id| shard.find_member(id).is_none());
        let to_node_id = self
            .cluster
            .choose_item(free_node_ids)
            .unwrap_or(from_node_id);
        match operation {
            Operation::Move => {
                self.change_shard(
                    &shard,
                    ShardOperation::Move {
                        from_node_id,
                        to_node_id,
                    },
                )
                .await
            }
            Operation::MoveAndAbort => {
                self.change_shard(
                    &shard,
                    ShardOperation::Move {
                        from_node_id,
                        to_node_id,
                    },
                )
                .await?;
                self.cluster.sleep_random_duration(400).await;
                self.change_shard(
                    &shard,
                    ShardOperation::AbortTransfer {
                        from_node_id,
                        to_node_id,
                    },
                )
                .await
            }
            Operation::Replicate => {
                self.change_shard(
                    &shard,
                    ShardOperation::Replicate {
                        from_node_id,
                        to_node_id,
                    },
                )
                .await
            }
            Operation::DropReplica => {
                self.change_shard(
                    &shard,
                    ShardOperation::DropReplica {
                        node_id: from_node_id,
                    },
                )
                .await
            }
            Operation::Drain => match map
                .nodes
                .values()
                .find(|node| node.state != NodeState::Active)
            {
                None => self.set_node_draining(from_node_id, true).await,
                Some(node) if map.nodes.len() > 3 && self.simulation.generate_bool(0.5) => {
                    self.remove_node(node.id).await
                }
                Some(node) => self.set_node_draining(node.id, false).await,
            },
            Operation::SetReplicationFactor => {
                let update = UpdateCollection {
                    replication_factor: Some(self.simulation.generate_in_range(1..=5)),
                    tuning_patch: Payload::default(),
                };
                self.send_request(|node| async move {
                    node.update_collection(COLLECTION_NAME, update).await
                })
                .await
            }
            Operation::SetPayloadIndex => {
                let key = UPSERT_ID_FIELD.parse()?;
                let schema = self.simulation.generate_bool(0.6).then(|| FieldSchema {
                    field_type: FieldType::Integer,
                    tuning: Payload::default(),
                });
                self.send_request(|node| async move {
                    node.set_payload_index(COLLECTION_NAME, key, schema).await
                })
                .await
            }
        }
    }

    async fn change_shard(&self, shard: &Shard, operation: ShardOperation) -> Result<()> {
        let shard_id = shard.key.shard_id;
        tracing::info!(%shard_id, ?operation);
        self.send_request(|node| async move {
            node.change_shard(COLLECTION_NAME, shard_id, operation)
                .await
        })
        .await
    }

    async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        tracing::info!(%node_id, is_draining);
        self.send_request(|node| async move { node.set_node_draining(node_id, is_draining).await })
            .await
    }

    async fn remove_node(&self, node_id: NodeId) -> Result<()> {
        tracing::info!(%node_id, "removing the node");
        self.removed_node_ids.borrow_mut().insert(node_id);
        self.send_request(|node| async move { node.remove_node(node_id, false).await })
            .await
    }
}

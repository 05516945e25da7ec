//! The store of a child before it has its parent's final state.

use std::sync::Arc;

use bytes::Bytes;
use liveshard_model::{MapVersion, Result, SplitId};
use liveshard_replication::Replication;
use liveshard_shard_map::{Collection, Replica, Shard};
use liveshard_storage::{Manifest, ReplicaStore};

use crate::{
    ShardReplica,
    checkpoint_state::{CheckpointState, TaggedShardFields},
    restore_state::RestoreState,
    shard_replica::load_state,
    state_machine::ShardState,
};

/// Clones share the store.
#[derive(Clone)]
pub struct ChildStore(pub(super) Arc<ShardState>);

impl ChildStore {
    /// `store` must have the manifest of a `ParentFork`.
    pub async fn new(store: ReplicaStore, split_id: SplitId) -> Result<Self> {
        Ok(Self(load_state(store, split_id).await?.0))
    }

    /// Whether `manifest` precedes the first checkpoint of its child's group. Its files may lack writes
    /// of the parent, so no replica may start from them.
    pub fn is_provisional(manifest: &Manifest) -> Result<bool> {
        Ok(CheckpointState::from_manifest(manifest)?
            .tagged_fields
            .is_provisional)
    }

    pub(super) fn encode_provisional_state() -> Bytes {
        let state = CheckpointState {
            restore_state: RestoreState::Written,
            tagged_fields: TaggedShardFields {
                is_provisional: true,
                ..Default::default()
            },
            ..Default::default()
        };
        state.to_bytes()
    }

    pub fn get_store(&self) -> &ReplicaStore {
        &self.0.store
    }

    /// See `ShardReplica::update_index_targets`.
    pub fn update_index_targets(&self, map_version: MapVersion, collection: &Collection) {
        self.0.update_index_targets(map_version, collection);
    }

    /// Starts the child's group, which votes and stores entries. It applies no command and takes no
    /// checkpoint before `Derivation::finish_child`, and must serve no request until then.
    pub async fn start_group(
        &self,
        replication: &Replication,
        shard: &Shard,
        replica: Replica,
    ) -> Result<ShardReplica> {
        ShardReplica::start_with_state(replication, shard, replica, self.0.clone(), None).await
    }

    /// The child's group must be stopping. Afterwards the directory can be replaced.
    pub async fn close_store(&self) {
        let _ = self.0.has_initial_state.set(false);
        self.0.store.close_store().await;
    }
}

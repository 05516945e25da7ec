//! One replica that runs on this node.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use liveshard_model::{
    ArchiveCursor, ContentHash, Error, GlobalShardId, MapVersion, RestoreId, Result, VectorSchema,
};
use liveshard_replication::{
    CommandOptions, Group, InitialState, LogId, Member, ProposeError, Replication, RequestId,
    get_checkpoint_log_id, is_state_continued,
};
use liveshard_runtime::Pool;
use liveshard_shard_map::{Collection, Replica, Shard};
use liveshard_storage::{Manifest, ReplicaStore, StorageContext};
use tokio::sync::SetOnce;

use crate::{
    ChildStore, Cutover, ShardResponse,
    checkpoint_state::{CheckpointState, TaggedShardFields},
    input_check::check_command_inputs,
    restore_state::RestoreState,
    state_machine::{ShardState, ShardStateMachine},
};

/// Keeps the versions of a forged snapshot from overflowing.
const MAX_VERSION_OFFSET: u64 = 1 << 62;

pub struct ShardReplica {
    key: GlobalShardId,
    pub(crate) state: Arc<ShardState>,
    group: Group,
    /// Caches `GroupStatus::has_caught_up`, which every read tests.
    has_caught_up: AtomicBool,
}

pub fn to_member(replica: Replica) -> Member {
    Member {
        replica_id: replica.replica_id,
        node_id: replica.node_id,
    }
}

pub(crate) async fn find_max_version(store: &ReplicaStore) -> u64 {
    let view = store.load_view();
    let scan_rows = move || {
        view.get_live_rows()
            .iter()
            .map(|row| view.get_version(row))
            .max()
    };
    (store
        .get_runtime()
        .run_blocking(Pool::Query, scan_rows)
        .await)
        .unwrap_or(0)
}

/// Returns the state at the checkpoint of `store`, and that checkpoint's replication state.
pub(crate) async fn load_state(
    store: ReplicaStore,
    minimum_version: MapVersion,
) -> Result<(Arc<ShardState>, Option<Bytes>)> {
    let checkpoint_state = CheckpointState::from_manifest(store.get_checkpoint().get_manifest())?;
    let version_offset = match checkpoint_state.version_offset {
        Some(_) if checkpoint_state.replication_state.is_none() => {
            Some(find_max_version(&store).await.min(MAX_VERSION_OFFSET))
        }
        offset => offset,
    };
    let state = ShardState {
        store,
        minimum_map_version: minimum_version
            .max(checkpoint_state.minimum_map_version)
            .0
            .into(),
        restore_state: checkpoint_state.restore_state.into(),
        snapshot_hashes: checkpoint_state.tagged_fields.snapshot_hashes.into(),
        source_hash: checkpoint_state.tagged_fields.source_hash,
        archive_cursor: checkpoint_state.tagged_fields.archive_cursor.into(),
        version_offset: SetOnce::new_with(version_offset),
        cutover: checkpoint_state.tagged_fields.cutover.into(),
        feeds: Default::default(),
        has_initial_state: SetOnce::new_with(
            (!checkpoint_state.tagged_fields.is_provisional).then_some(true),
        ),
        index_targets: Default::default(),
    };
    Ok((Arc::new(state), checkpoint_state.replication_state))
}

impl ShardReplica {
    /// Creates the empty store of one of a shard's founding replicas.
    pub async fn create_founding_store(
        storage: &Arc<StorageContext>,
        directory: &Path,
        schema: &VectorSchema,
    ) -> Result<ReplicaStore> {
        let state = CheckpointState::default().to_bytes();
        ReplicaStore::create(storage, directory, schema, state).await
    }

    /// Converts the manifest of a snapshot into the first checkpoint of a restored founder.
    /// `source_hash` is that of the snapshot's manifest file, and requires cluster version 4.
    pub fn to_founding_manifest(
        manifest: Manifest,
        continues_versions: bool,
        source_hash: Option<ContentHash>,
    ) -> Manifest {
        let state = CheckpointState {
            tagged_fields: TaggedShardFields {
                source_hash,
                ..Default::default()
            },
            restore_state: RestoreState::Written,
            version_offset: continues_versions.then_some(0),
            ..CheckpointState::default()
        };
        manifest.into_initial_state(state.to_bytes())
    }

    /// Returns the last entry that the checkpoint `manifest` covers.
    pub fn get_applied_id(manifest: &Manifest) -> Result<LogId> {
        match CheckpointState::from_manifest(manifest)?.replication_state {
            Some(state) => Ok(get_checkpoint_log_id(&state)?),
            None => Ok(LogId::default()),
        }
    }

    /// Starts the Raft group of `replica` from the checkpoint of `store`.
    pub async fn start(
        replication: &Replication,
        shard: &Shard,
        replica: Replica,
        store: ReplicaStore,
    ) -> Result<Self> {
        // A restored group inherits every fence of the group that it replaced (G2).
        let (state, replication_state) =
            load_state(store, shard.restored_version.unwrap_or_default()).await?;
        Self::start_with_state(replication, shard, replica, state, replication_state).await
    }

    pub(crate) async fn start_with_state(
        replication: &Replication,
        shard: &Shard,
        replica: Replica,
        state: Arc<ShardState>,
        replication_state: Option<Bytes>,
    ) -> Result<Self> {
        let initial_state = match replication_state {
            Some(replication_state) => InitialState::Checkpoint { replication_state },
            None => InitialState::Founding {
                voters: shard
                    .founding_replicas
                    .iter()
                    .copied()
                    .map(to_member)
                    .collect(),
            },
        };
        let group = replication
            .start_group(
                to_member(replica),
                initial_state,
                ShardStateMachine(state.clone()),
            )
            .await
            .map_err(|error| Error::Internal(format!("shard {}: {error}", shard.key)))?;
        Ok(Self {
            key: shard.key,
            state,
            group,
            has_caught_up: AtomicBool::new(false),
        })
    }

    pub fn get_key(&self) -> GlobalShardId {
        self.key
    }

    pub fn get_store(&self) -> &ReplicaStore {
        &self.state.store
    }

    pub fn get_group(&self) -> &Group {
        &self.group
    }

    /// Whether the replica has caught up with its leader since it started (G5).
    pub fn has_caught_up(&self) -> bool {
        if !self.has_caught_up.load(Relaxed) && self.group.get_status().has_caught_up {
            self.has_caught_up.store(true, Relaxed);
        }
        self.has_caught_up.load(Relaxed)
    }

    /// After its barrier, a read must reject a name that was resolved by an older map than this.
    pub fn get_minimum_map_version(&self) -> MapVersion {
        self.state.get_minimum_map_version()
    }

    /// Returns the restore for which the shard rejects writes.
    pub fn get_seal(&self) -> Option<RestoreId> {
        match *self.state.restore_state.lock() {
            RestoreState::Sealed(id) => Some(id),
            _ => None,
        }
    }

    /// Returns the latest `ShardCommand::Split` that the replica has applied.
    pub fn get_cutover(&self) -> Option<Cutover> {
        Some((*self.state.cutover.lock())?.cutover)
    }

    /// False while the replica of a child could restart only from its parent or from a peer.
    pub fn has_own_checkpoint(&self) -> bool {
        ChildStore::is_provisional(self.get_store().get_checkpoint().get_manifest()) == Ok(false)
    }

    /// Whether the shard was restored from, or has logged, a snapshot with `manifest_hash`.
    pub fn has_snapshot_hash(&self, manifest_hash: ContentHash) -> bool {
        self.state.source_hash == Some(manifest_hash)
            || (self.state.snapshot_hashes.lock().iter()).any(|&(_, hash)| hash == manifest_hash)
    }

    /// Returns `None` while the shard's log is not archived.
    pub fn get_archive_cursor(&self) -> Option<ArchiveCursor> {
        *self.state.archive_cursor.lock()
    }

    /// Returns the snapshots and backups whose hashes are recorded.
    pub fn list_snapshot_names(&self) -> BTreeSet<String> {
        let hashes = self.state.snapshot_hashes.lock();
        hashes.iter().map(|(name, _)| name.clone()).collect()
    }

    /// Whether the log or the checkpoint's table of requests proves that this replica has all writes of
    /// the checkpoint `earlier`.
    pub async fn is_descendant_of(&self, earlier: &Manifest) -> Result<bool> {
        if Self::is_continuation(self.get_store().get_checkpoint().get_manifest(), earlier)? {
            return Ok(true);
        }
        match CheckpointState::from_manifest(earlier)?.replication_state {
            Some(state) => Ok(self.group.continues_state(&state).await?),
            None => Ok(false),
        }
    }

    /// Whether the table of requests in `manifest` proves that it has all writes of `earlier`.
    pub fn is_continuation(manifest: &Manifest, earlier: &Manifest) -> Result<bool> {
        let decode_state = |manifest| {
            CheckpointState::from_manifest(manifest).map(|state| state.replication_state)
        };
        match decode_state(manifest)?.zip(decode_state(earlier)?) {
            Some((state, earlier_state)) => Ok(is_state_continued(&state, &earlier_state)?),
            None => Ok(false),
        }
    }

    /// Whether this replica is among the voters of the checkpoint `manifest`.
    pub fn is_voter_in(&self, manifest: &Manifest) -> Result<bool> {
        match CheckpointState::from_manifest(manifest)?.replication_state {
            Some(state) => Ok(self.group.is_voter_in(&state)?),
            None => Ok(false),
        }
    }

    /// Proposes a serialized `ShardCommand`, and returns its point version and its response.
    pub async fn propose_command(
        &self,
        request_id: RequestId,
        command: Bytes,
        options: CommandOptions,
    ) -> Result<(u64, ShardResponse), ProposeError> {
        if let Err(error) = check_command_inputs(self, &command).await {
            return Ok((0, ShardResponse::Rejected(error)));
        }
        let applied = (self.group)
            .propose_with_options(Some(request_id), command, options)
            .await?;
        let response = postcard::from_bytes(&applied.response)
            .expect("the state machine serialized the response");
        Ok((self.state.to_point_version(applied.index), response))
    }

    /// Makes the store build the indexes that `collection` has in `map_version`, unless a newer
    /// map has already been applied.
    pub fn update_index_targets(&self, map_version: MapVersion, collection: &Collection) {
        self.state.update_index_targets(map_version, collection);
    }
}

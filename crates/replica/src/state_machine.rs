//! Applies a shard's log to its store.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use liveshard_model::{ArchiveCursor, ContentHash, Error, MapVersion, Tagged};
use liveshard_replication::StateMachine;
use liveshard_shard_map::Collection;
use liveshard_storage::{IndexTargets, ReplicaStore, ShardWrite, WriteOutcome};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::{
    ArchiveChange, CommandStamp, Cutover, ShardCommand, ShardResponse,
    archive::mark_cutover,
    checkpoint_state::{CheckpointState, TaggedShardFields},
    has_new_point,
    restore_state::RestoreState,
    snapshot_hashes::SnapshotHashes,
    split::{AppliedCutover, CommandFeeds},
};

/// Vectors take less, and filters more.
pub(crate) const DECODING_COST_NS_PER_BYTE: usize = 1;

/// What the apply task changes and readers observe.
pub(crate) struct ShardState {
    pub store: ReplicaStore,
    pub minimum_map_version: AtomicU64,
    pub restore_state: Mutex<RestoreState>,
    /// Unset in a group whose versions are its log indexes, and until a child has its initial state.
    pub version_offset: SetOnce<u64>,
    pub snapshot_hashes: Mutex<SnapshotHashes>,
    pub source_hash: Option<ContentHash>,
    pub archive_cursor: Mutex<Option<ArchiveCursor>>,
    /// The latest one. A metadata recovery can revert a split, and the shard then accepts writes again.
    pub cutover: Mutex<Option<AppliedCutover>>,
    pub feeds: CommandFeeds,
    /// Unset while a child lacks the final state of its parent. It is false if the store was closed first.
    pub has_initial_state: SetOnce<bool>,
    /// The store's targets, and the version of the newest map that confirmed them.
    pub index_targets: Mutex<(MapVersion, Option<IndexTargets>)>,
}

impl ShardState {
    pub(crate) fn to_point_version(&self, log_index: u64) -> u64 {
        log_index + self.version_offset.get().unwrap_or(&0)
    }

    pub(crate) fn get_minimum_map_version(&self) -> MapVersion {
        MapVersion(self.minimum_map_version.load(SeqCst))
    }

    /// See `ShardReplica::update_index_targets`.
    pub(crate) fn update_index_targets(&self, map_version: MapVersion, collection: &Collection) {
        let (applied_version, applied_targets) = &mut *self.index_targets.lock();
        if map_version <= *applied_version {
            return;
        }
        *applied_version = map_version;
        let codebooks = collection.codebooks.iter();
        let targets = IndexTargets {
            payload_schema: collection.config.payload_schema.clone(),
            codebooks: codebooks
                .map(|(name, codebook)| (name.clone(), codebook.hash))
                .collect(),
        };
        if applied_targets.as_ref() != Some(&targets) {
            (self.store).set_index_targets(applied_targets.insert(targets).clone());
        }
    }

    /// Only the first entry of a split counts, so all its children get the same version offset.
    fn apply_cutover(&self, index: u64, cutover: Cutover) {
        (self.minimum_map_version).fetch_max(cutover.switched_version.0, SeqCst);
        let mut applied = self.cutover.lock();
        if applied.is_none_or(|applied| applied.cutover.split_id < cutover.split_id) {
            // Later writes are in other logs, so the chain must not claim any later time.
            let mut archive_cursor = self.archive_cursor.lock();
            *archive_cursor = mark_cutover(*archive_cursor, index, cutover);
            *applied = Some(AppliedCutover {
                archive_cursor: *archive_cursor,
                cutover,
                point_version: self.to_point_version(index),
            });
        }
    }

    /// Whether a change in the map `version` is too late, because the children have inherited the state.
    fn is_split_since(&self, version: MapVersion) -> bool {
        (self.cutover.lock()).is_some_and(|applied| version < applied.cutover.switched_version)
    }
}

/// A group with a version offset repeats no version. Its `read_index` lacks the offset until a
/// loaded view has been written, and would then make every version ambiguous.
pub(crate) fn mark_versions_as_unique(write: &mut ShardWrite) {
    match write {
        ShardWrite::ChangeVersions { read_index, .. } => *read_index = u64::MAX,
        ShardWrite::WithValueLimit(write) => mark_versions_as_unique(write),
        _ => {}
    }
}

fn create_initial_state_error() -> io::Error {
    io::Error::other("the child does not have the final state of its parent")
}

pub(crate) struct ShardStateMachine(pub Arc<ShardState>);

impl ShardStateMachine {
    async fn wait_for_initial_state(&self) -> io::Result<()> {
        match self.0.has_initial_state.wait().await {
            true => Ok(()),
            false => Err(create_initial_state_error()),
        }
    }

    pub async fn decode_command(
        &self,
        command: Bytes,
    ) -> io::Result<(ShardCommand, Option<CommandStamp>)> {
        let cost_ns = command.len() * DECODING_COST_NS_PER_BYTE;
        let decode_command = move || ShardCommand::from_stamped_bytes(&command);
        let command = (self.0.store.get_runtime())
            .run_apply_job(cost_ns, decode_command)
            .await;
        command.map_err(io::Error::other)
    }

    pub async fn execute_command(
        &mut self,
        index: u64,
        command: ShardCommand,
        stamp: Option<CommandStamp>,
    ) -> io::Result<ShardResponse> {
        if let Some(CommandStamp::Undated) = stamp {
            *self.0.archive_cursor.lock() = None;
        }
        let minimum_version = self.0.get_minimum_map_version();
        let state_after_rejection = match command {
            ShardCommand::TryWrite { .. } => *self.0.restore_state.lock(),
            _ => RestoreState::Written,
        };
        let response = match command {
            ShardCommand::Write { map_version, .. }
            | ShardCommand::TryWrite { map_version, .. }
                if map_version < minimum_version =>
            {
                ShardResponse::StaleMap { minimum_version }
            }
            ShardCommand::Write { .. } | ShardCommand::TryWrite { .. }
                if !self.0.restore_state.lock().admit_write() =>
            {
                ShardResponse::Rejected(Error::Unavailable(
                    "The shard refuses writes while it is being restored".into(),
                ))
            }
            ShardCommand::Write { mut write, .. } | ShardCommand::TryWrite { mut write, .. } => {
                // No restore could tell whether the write precedes its time.
                if stamp.is_none() {
                    *self.0.archive_cursor.lock() = None;
                }
                if self.0.version_offset.initialized() {
                    mark_versions_as_unique(&mut write);
                }
                let outcome = self
                    .0
                    .store
                    .apply_write(self.0.to_point_version(index), write)
                    .await;
                let outcome = outcome.map_err(io::Error::other)?;
                if let WriteOutcome::PointNotFound(_) | WriteOutcome::Rejected(_) = outcome {
                    *self.0.restore_state.lock() = state_after_rejection;
                }
                match outcome {
                    WriteOutcome::Applied => ShardResponse::Applied,
                    WriteOutcome::PointNotFound(id) => ShardResponse::PointNotFound(id),
                    WriteOutcome::Skipped(ids) => ShardResponse::Skipped(ids),
                    WriteOutcome::Rejected(error) => ShardResponse::Rejected(error),
                }
            }
            ShardCommand::Seal(id) => match self.0.restore_state.lock().seal_shard(id) {
                true => ShardResponse::Applied,
                false => ShardResponse::Rejected(Error::AlreadyExists(
                    "The shard has been written".into(),
                )),
            },
            ShardCommand::ChangeSnapshotHashes(Tagged(change)) => {
                change.apply_to_hashes(&mut self.0.snapshot_hashes.lock());
                ShardResponse::Applied
            }
            ShardCommand::Split(Tagged(cutover)) => {
                self.0.apply_cutover(index, cutover);
                ShardResponse::Applied
            }
            ShardCommand::SetSchema(Tagged(schema)) if self.0.is_split_since(schema.version) => {
                ShardResponse::StaleMap { minimum_version }
            }
            ShardCommand::SetSchema(Tagged(schema)) => {
                (self.0.minimum_map_version).fetch_max(schema.version.0, SeqCst);
                self.0.store.apply_schema(&schema);
                ShardResponse::Applied
            }
            ShardCommand::Archive(Tagged(ArchiveChange::Start { cursor, .. }))
                if self.0.is_split_since(cursor.start_version) =>
            {
                ShardResponse::StaleMap { minimum_version }
            }
            ShardCommand::Archive(Tagged(change)) => {
                let version = change.apply_to_cursor(&mut self.0.archive_cursor.lock(), index);
                self.0.minimum_map_version.fetch_max(version.0, SeqCst);
                ShardResponse::Applied
            }
            ShardCommand::Unseal(id) => {
                self.0.restore_state.lock().unseal_shard(id);
                ShardResponse::Applied
            }
            ShardCommand::RaiseMinimumMapVersion(version) => {
                self.0.minimum_map_version.fetch_max(version.0, SeqCst);
                ShardResponse::Applied
            }
        };
        Ok(response)
    }
}

#[async_trait]
impl StateMachine for ShardStateMachine {
    async fn apply_command(&mut self, index: u64, command: Bytes) -> io::Result<Bytes> {
        self.wait_for_initial_state().await?;
        let encoded_command = command.clone();
        let (command, stamp) = self.decode_command(command).await?;
        let response = self.execute_command(index, command, stamp).await?;
        if let ShardResponse::Applied | ShardResponse::Skipped(_) = response {
            let account = self.0.store.get_runtime().get_memory_account();
            (self.0.feeds).publish_command(account, index, &encoded_command);
        }
        Ok(postcard::to_stdvec(&response)
            .map_err(io::Error::other)?
            .into())
    }

    async fn lacks_memory(&mut self, command: Bytes) -> bool {
        has_new_point(&self.0.store, command).await
    }

    fn set_replaying(&mut self, is_replaying: bool) {
        // The initial state of a child needs a compaction.
        (self.0.store).set_replaying(is_replaying && self.0.has_initial_state.initialized());
    }

    async fn defer_publication(&mut self) -> io::Result<()> {
        self.wait_for_initial_state().await?;
        self.0.store.defer_publication();
        Ok(())
    }

    fn publish_state(&mut self) {
        self.0.store.publish_view();
    }

    fn get_progress_counter(&self) -> Arc<AtomicU64> {
        self.0.store.get_write_progress_counter()
    }

    fn get_growth_predicate(&self) -> fn(&[u8]) -> bool {
        crate::growth::is_growth
    }

    fn get_archived_index(&self) -> Option<u64> {
        Some(self.0.archive_cursor.lock().as_ref()?.log_index)
    }

    fn is_checkpoint_due(&self) -> bool {
        self.0.has_initial_state.get() == Some(&true) && self.0.store.is_checkpoint_due()
    }

    fn start_checkpoint(
        &mut self,
        index: u64,
        replication_state: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        if self.0.has_initial_state.get() != Some(&true) {
            return std::future::ready(Err(create_initial_state_error())).boxed();
        }
        let state = CheckpointState {
            minimum_map_version: self.0.get_minimum_map_version(),
            restore_state: *self.0.restore_state.lock(),
            replication_state: Some(replication_state),
            version_offset: self.0.version_offset.get().copied(),
            tagged_fields: TaggedShardFields {
                snapshot_hashes: self.0.snapshot_hashes.lock().clone(),
                source_hash: self.0.source_hash,
                archive_cursor: *self.0.archive_cursor.lock(),
                cutover: *self.0.cutover.lock(),
                is_provisional: false,
            },
        };
        let checkpoint = self.0.store.start_checkpoint(index, state.to_bytes());
        checkpoint
            .map(|result| result.map(drop).map_err(io::Error::other))
            .boxed()
    }
}

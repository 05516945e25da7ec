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
use liveshard_storage::{ReplicaStore, ShardWrite, WriteOutcome};
use parking_lot::Mutex;

use crate::{
    CommandStamp, ShardCommand, ShardResponse,
    checkpoint_state::{CheckpointState, TaggedShardFields},
    restore_state::RestoreState,
    snapshot_hashes::SnapshotHashes,
};

/// Vectors take less, and filters more.
pub(crate) const DECODING_COST_NS_PER_BYTE: usize = 1;

/// What the apply task changes and readers observe.
pub(crate) struct ShardState {
    pub store: ReplicaStore,
    pub minimum_map_version: AtomicU64,
    pub restore_state: Mutex<RestoreState>,
    pub version_offset: Option<u64>,
    pub snapshot_hashes: Mutex<SnapshotHashes>,
    pub source_hash: Option<ContentHash>,
    pub archive_cursor: Mutex<Option<ArchiveCursor>>,
}

impl ShardState {
    pub(crate) fn to_point_version(&self, log_index: u64) -> u64 {
        log_index + self.version_offset.unwrap_or(0)
    }

    pub(crate) fn get_minimum_map_version(&self) -> MapVersion {
        MapVersion(self.minimum_map_version.load(SeqCst))
    }
}

/// A group with a version offset repeats no version. Its `read_index` lacks the offset until a
/// loaded view has been written, and would then make every version ambiguous.
fn mark_versions_as_unique(write: &mut ShardWrite) {
    match write {
        ShardWrite::ChangeVersions { read_index, .. } => *read_index = u64::MAX,
        ShardWrite::WithValueLimit(write) => mark_versions_as_unique(write),
        _ => {}
    }
}

pub(crate) struct ShardStateMachine(pub Arc<ShardState>);

impl ShardStateMachine {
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
        has_stamp: bool,
    ) -> io::Result<ShardResponse> {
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
                if !has_stamp {
                    *self.0.archive_cursor.lock() = None;
                }
                if self.0.version_offset.is_some() {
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
            ShardCommand::SetSchema(Tagged(schema)) => {
                (self.0.minimum_map_version).fetch_max(schema.version.0, SeqCst);
                self.0.store.apply_schema(&schema);
                ShardResponse::Applied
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
        let (command, stamp) = self.decode_command(command).await?;
        let response = self
            .execute_command(index, command, stamp.is_some())
            .await?;
        Ok(postcard::to_stdvec(&response)
            .map_err(io::Error::other)?
            .into())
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
        self.0.store.is_checkpoint_due()
    }

    fn start_checkpoint(
        &mut self,
        index: u64,
        replication_state: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        let state = CheckpointState {
            minimum_map_version: self.0.get_minimum_map_version(),
            restore_state: *self.0.restore_state.lock(),
            replication_state: Some(replication_state),
            version_offset: self.0.version_offset,
            tagged_fields: TaggedShardFields {
                snapshot_hashes: self.0.snapshot_hashes.lock().clone(),
                source_hash: self.0.source_hash,
                archive_cursor: *self.0.archive_cursor.lock(),
            },
        };
        let checkpoint = self.0.store.start_checkpoint(index, state.to_bytes());
        checkpoint
            .map(|result| result.map(drop).map_err(io::Error::other))
            .boxed()
    }
}

//! Copies applied entries from a replica's log into one segment. Any replica can do so for its leader.

use std::{sync::Arc, time::Duration};

use liveshard_backup::{SegmentKey, SegmentKind};
use liveshard_model::{ArchiveCursor, Error, GlobalShardId, Result, SegmentId, Tagged};
use liveshard_replica::CommandKind;
use liveshard_replication::LoggedCommand;
use liveshard_runtime::{Backoff, Executor};
use liveshard_transport::{Rpc, TrafficClass};
use liveshard_wal::WalError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::Semaphore, time::timeout};

use crate::server::{SnapshotServer, create_replica_error, wait_for_current_replica};

/// A larger entry has its own segment.
const SEGMENT_BYTES: usize = 4 << 20;
/// Per node. An upload holds its commands twice, and a larger segment counts as several.
const PARALLEL_UPLOAD_COUNT: usize = 4;
const MIN_UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const UPLOAD_TIME_PER_MIB: Duration = Duration::from_secs(4);

/// Uploads the segment that follows `cursor`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct UploadSegment {
    pub key: GlobalShardId,
    pub cursor: Tagged<ArchiveCursor>,
    /// The entries through this index have every write that was acknowledged before `end_time`.
    pub last_index: u64,
    pub end_time: Duration,
}

impl Rpc for UploadSegment {
    const NAME: &'static str = "archive.upload_segment";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Result<UploadOutcome>;
}

#[derive(Serialize, Deserialize)]
pub(super) enum UploadOutcome {
    /// The cursor after the segment.
    Uploaded(Tagged<ArchiveCursor>),
    /// The replica's log does not have the first entry.
    EntryMissing,
    /// The replica has the first entry.
    StoreFailed(Error),
}

pub(super) struct Uploader {
    server: Arc<SnapshotServer>,
    permits: Semaphore,
    /// Uploads fail with it until a probe succeeds. A hung store therefore accumulates no requests.
    store_error: Mutex<Option<Error>>,
}

pub(super) async fn upload_segment(
    uploader: Arc<Uploader>,
    request: UploadSegment,
) -> Result<UploadOutcome> {
    let runtime = uploader.server.runtime.clone();
    let upload = async move { uploader.upload_entries(request).await };
    runtime.spawn_task_on(Executor::Bulk, upload).await
}

/// Returns the key of the empty segment at the end of `cursor`'s chain.
pub(super) fn find_idle_key(cursor: ArchiveCursor) -> Option<SegmentKey> {
    Some(SegmentKey {
        archive_id: cursor.archive_id,
        chain_id: cursor.chain_id,
        end_time: cursor.end_time,
        id: cursor.idle_segment_id?,
        previous_id: cursor.segment_id,
        kind: SegmentKind::Idle,
    })
}

/// Removes the changes of the cursor, which no replay needs, and returns the kind of the rest.
fn select_commands(commands: &mut Vec<LoggedCommand>) -> SegmentKind {
    let mut has_config = false;
    commands.retain(|logged| {
        let kind = CommandKind::from_command(&logged.command);
        has_config |= matches!(kind, CommandKind::ConfigChange(_));
        !matches!(kind, CommandKind::ArchiveChange)
    });
    match (commands.is_empty(), has_config) {
        (true, _) => SegmentKind::Idle,
        (false, false) => SegmentKind::Commands,
        (false, true) => SegmentKind::Config,
    }
}

impl Uploader {
    pub fn new(server: Arc<SnapshotServer>) -> Arc<Self> {
        Arc::new(Self {
            server,
            permits: Semaphore::new(PARALLEL_UPLOAD_COUNT),
            store_error: Mutex::default(),
        })
    }

    async fn upload_entries(self: Arc<Self>, request: UploadSegment) -> Result<UploadOutcome> {
        let (server, Tagged(cursor)) = (&self.server, request.cursor);
        let replica = wait_for_current_replica(server, request.key).await?;
        let group = replica.get_group().clone();
        if replica.get_archive_cursor() != Some(cursor)
            || group.get_applied_index() < request.last_index
        {
            return Err(create_replica_error());
        }
        drop(replica);
        if group.get_progress().purged_index > cursor.log_index {
            return Ok(UploadOutcome::EntryMissing);
        }
        let entry_bytes = group.get_entry_bytes(cursor.log_index + 1);
        let permit_count = (entry_bytes.div_ceil(SEGMENT_BYTES)).clamp(1, PARALLEL_UPLOAD_COUNT);
        let _permits = self.permits.acquire_many(permit_count as u32).await;
        if let Some(error) = self.store_error.lock().clone() {
            return Ok(UploadOutcome::StoreFailed(error));
        }
        let indexes = cursor.log_index + 1..=request.last_index;
        let (mut commands, log_index) =
            match group.read_applied_commands(indexes, SEGMENT_BYTES).await {
                Err(WalError::MissingEntry { .. }) => return Ok(UploadOutcome::EntryMissing),
                result => result.map_err(|error| Error::Internal(error.to_string()))?,
            };
        let kind = select_commands(&mut commands);
        let cutover = (cursor.cutover).filter(|cutover| cutover.log_index == log_index);
        let key = SegmentKey {
            archive_id: cursor.archive_id,
            chain_id: cursor.chain_id,
            end_time: match log_index >= request.last_index {
                true => request.end_time.max(cursor.end_time),
                false => cursor.end_time,
            },
            id: SegmentId(server.runtime.generate_random_u64()),
            previous_id: cursor.segment_id,
            kind: cutover.map_or(kind, |cutover| SegmentKind::Split(cutover.children)),
        };
        let content = key.encode_commands(&commands);
        drop(commands);

        let failpoint = match cutover {
            Some(_) => "archive.write_last_segment",
            None => "archive.write_segment",
        };
        server.runtime.pass_failpoint(failpoint).await;
        let max_duration = MIN_UPLOAD_TIMEOUT + UPLOAD_TIME_PER_MIB * (content.len() >> 20) as u32;
        let write = (server.repository.require_store()?).write_segment(key, content);
        let result = timeout(max_duration, write).await.unwrap_or_else(|_| {
            Err(Error::Unavailable(format!(
                "The backup store did not accept a segment within {max_duration:?}"
            )))
        });
        if let Err(error) = result {
            if self.store_error.lock().replace(error.clone()).is_none() {
                (server.runtime.spawn_task(self.clone().probe_store())).detach();
            }
            return Ok(UploadOutcome::StoreFailed(error));
        }
        let is_idle = key.kind == SegmentKind::Idle;
        Ok(UploadOutcome::Uploaded(Tagged(ArchiveCursor {
            segment_id: if is_idle { cursor.segment_id } else { key.id },
            idle_segment_id: is_idle.then_some(key.id),
            log_index,
            end_time: key.end_time,
            ..cursor
        })))
    }

    /// Does nothing while this node cannot reach the store.
    pub async fn delete_segment(self: Arc<Self>, key: SegmentKey) {
        if let Ok(store) = self.server.repository.require_store()
            && self.store_error.lock().is_none()
            && let Err(error) = store.delete_segment(key).await
        {
            tracing::debug!(%error, "cannot delete an idle segment");
        }
    }

    async fn probe_store(self: Arc<Self>) {
        if let Ok(store) = self.server.repository.require_store() {
            let probes =
                Backoff::for_background().retry_operation(|| store.write_probe(), |_| true);
            let _ = probes.await;
        }
        *self.store_error.lock() = None;
    }
}

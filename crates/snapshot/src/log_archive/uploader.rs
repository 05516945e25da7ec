//! Copies applied entries from a replica's log into one segment. Any replica can do so for its leader.

use std::{sync::Arc, time::Duration};

use liveshard_backup::{BackupStore, SegmentKey, SegmentKind};
use liveshard_model::{ArchiveCursor, Error, GlobalShardId, Result, SegmentId, Tagged};
use liveshard_replica::CommandKind;
use liveshard_replication::LoggedCommand;
use liveshard_runtime::{Backoff, Executor};
use liveshard_shard_map::ShardMap;
use liveshard_transport::{Rpc, TrafficClass};
use liveshard_wal::WalError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::server::{SnapshotServer, create_replica_error, wait_for_current_replica};

/// A larger entry has its own segment.
const SEGMENT_BYTES: usize = 4 << 20;
/// Bounds the commands that a node uploads at once, unless one entry is larger. An upload holds them twice.
const PARALLEL_UPLOAD_BYTES: usize = 16 << 20;
/// What a smaller upload counts as, which limits a node to 64 requests.
const MIN_UPLOAD_BYTES: usize = 256 << 10;
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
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

/// Uploads a `SegmentKind::Resume` after the cursor of `request`. Since cluster version 5.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct UploadResumeSegment {
    pub request: UploadSegment,
    pub start_time: Duration,
}

impl Rpc for UploadResumeSegment {
    const NAME: &'static str = "archive.upload_resume_segment";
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
    /// When the store last had a backup.
    check_instant: Mutex<Option<Instant>>,
}

pub(super) async fn upload_segment(
    uploader: Arc<Uploader>,
    request: UploadSegment,
) -> Result<UploadOutcome> {
    uploader.upload_segment(request, None).await
}

pub(super) async fn upload_resume_segment(
    uploader: Arc<Uploader>,
    UploadResumeSegment {
        request,
        start_time,
    }: UploadResumeSegment,
) -> Result<UploadOutcome> {
    uploader.upload_segment(request, Some(start_time)).await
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
            permits: Semaphore::new(PARALLEL_UPLOAD_BYTES),
            store_error: Mutex::default(),
            check_instant: Mutex::default(),
        })
    }

    /// With `start_time`, the segment is a `SegmentKind::Resume`.
    pub async fn upload_segment(
        self: Arc<Self>,
        request: UploadSegment,
        start_time: Option<Duration>,
    ) -> Result<UploadOutcome> {
        let runtime = self.server.runtime.clone();
        (runtime.spawn_task_on(Executor::Bulk, self.upload_entries(request, start_time))).await
    }

    async fn upload_entries(
        self: Arc<Self>,
        request: UploadSegment,
        start_time: Option<Duration>,
    ) -> Result<UploadOutcome> {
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
        let last_index = start_time.map_or(request.last_index, |_| cursor.log_index);
        let (indexes, mut byte_count) = (cursor.log_index + 1..=last_index, 0);
        for entry_bytes in indexes.clone().map(|index| group.get_entry_bytes(index)) {
            if byte_count > 0 && byte_count + entry_bytes > SEGMENT_BYTES {
                break;
            }
            byte_count += entry_bytes;
        }
        let permit_count = byte_count.clamp(MIN_UPLOAD_BYTES, PARALLEL_UPLOAD_BYTES);
        let _permits = self.permits.acquire_many(permit_count as u32).await;
        let buffer_bytes = 2 * byte_count as u64;
        let _memory =
            (server.runtime.get_memory_account()).borrow_bytes(buffer_bytes, buffer_bytes);
        if let Some(error) = self.store_error.lock().clone() {
            return Ok(UploadOutcome::StoreFailed(error));
        }
        let (mut commands, log_index) =
            match group.read_applied_commands(indexes, SEGMENT_BYTES).await {
                Err(WalError::MissingEntry { .. }) => return Ok(UploadOutcome::EntryMissing),
                result => result.map_err(|error| Error::Internal(error.to_string()))?,
            };
        let kind = match start_time {
            Some(start_time) => SegmentKind::Resume {
                start_time,
                upload_time: request.end_time,
            },
            None => select_commands(&mut commands),
        };
        let cutover = (cursor.cutover).filter(|cutover| cutover.log_index == log_index);
        let key = SegmentKey {
            archive_id: cursor.archive_id,
            chain_id: cursor.chain_id,
            end_time: match start_time.is_none() && log_index >= last_index {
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
        let store = server.repository.require_store()?;
        let write = async {
            self.require_shared_store(store, request.key).await?;
            store.write_segment(key, content).await
        };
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

    /// Fails if the store is empty although the schedule has a backup, because no restore would find the segment.
    async fn require_shared_store(&self, store: &BackupStore, key: GlobalShardId) -> Result<()> {
        let cluster = &self.server.cluster;
        let has_record = |map: &ShardMap| {
            (map.find_backup_schedule(key.collection_id))
                .is_some_and(|schedule| schedule.record.is_some())
        };
        let mut has_backup = has_record(&cluster.load_map());
        // After a restart, the cached map can precede the first backup.
        if !has_backup && self.check_instant.lock().is_none() {
            has_backup = has_record(&*cluster.read_linearizable_map().await?);
        }
        // A directory can be unmounted at any time, and its listing is not billed.
        let is_checked = !store.is_directory()
            && (self.check_instant.lock())
                .is_some_and(|instant| instant.elapsed() < STORE_CHECK_INTERVAL);
        if !has_backup || is_checked {
            return Ok(());
        }
        if !store.has_complete_backup().await? {
            return Err(Error::Unavailable(format!(
                "Peer {} finds no backup in its backup store. Check that the store is mounted",
                cluster.get_node_id()
            )));
        }
        *self.check_instant.lock() = Some(Instant::now());
        Ok(())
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

//! Snapshots, backups and restores as clients see them.

use std::{fmt, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::{
    ArchiveSource, BackupPolicy, ClusterId, Error, MapVersion, RestoreWindow, Result, ShardId,
    TimeRestore, TimeRestoreInfo, TransferProgress,
};

pub type ByteStream = BoxStream<'static, Result<Bytes>>;

/// The version of the map that began the snapshot.
pub type SnapshotId = MapVersion;

/// The version of the map that began the restore.
pub type RestoreId = MapVersion;

/// A collection, or one of its shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotScope {
    pub collection_name: String,
    pub shard_id: Option<ShardId>,
}

impl SnapshotScope {
    pub fn from_collection(name: &str) -> Self {
        Self {
            collection_name: name.to_owned(),
            shard_id: None,
        }
    }
}

impl fmt::Display for SnapshotScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(shard_id) = self.shard_id {
            write!(formatter, "shard {shard_id} of ")?;
        }
        write!(formatter, "collection `{}`", self.collection_name)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub name: String,
    /// Since the Unix epoch.
    pub creation_time: Duration,
    /// The size of the archive.
    pub size_bytes: u64,
    /// The SHA-256 of the archive, in hexadecimal.
    pub checksum: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupInfo {
    pub name: String,
    pub cluster_id: ClusterId,
    pub collection_name: String,
    /// Since the Unix epoch.
    pub creation_time: Duration,
    /// False while the backup runs, and after its coordinator has crashed.
    pub is_complete: bool,
    /// A schedule has taken the backup, and expires it.
    pub is_scheduled: bool,
    pub shard_count: u32,
    pub point_count: u64,
    /// The size of all files that the backup needs.
    pub size_bytes: u64,
    /// The part of `size_bytes` that the backup does not share with an earlier one.
    pub uploaded_bytes: u64,
    /// The part of `uploaded_bytes` that is not in the store yet.
    pub remaining_bytes: u64,
}

pub enum RestoreInput {
    /// The download URL of a snapshot of this cluster, or a URL in the backup store.
    Location(String),
    /// The bytes of a snapshot archive.
    Archive(ByteStream),
    Backup {
        name: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestoreOptions {
    /// The expected SHA-256 of the archive, in hexadecimal.
    pub checksum: Option<String>,
    /// The caller expects exactly the contents of the snapshot, so seeding a replica of a live
    /// shard would not satisfy the request.
    pub requires_snapshot_contents: bool,
    /// For a collection that the restore creates. Defaults to that of the source.
    pub replication_factor: Option<u32>,
    /// Returns once the restore has begun.
    pub is_asynchronous: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoreInfo {
    pub id: RestoreId,
    pub scope: SnapshotScope,
    /// `None` while the restore runs.
    pub outcome: Option<Result<()>>,
    /// The sum over the replicas of a running restore.
    pub progress: TransferProgress,
}

impl Error {
    pub fn from_written_target(scope: &SnapshotScope) -> Self {
        Self::InvalidInput(format!(
            "Cannot restore into {scope}: it has been written, and a restore never rolls back \
             acknowledged writes. Restore into a new collection, then point an alias to it"
        ))
    }
}

/// The operations on snapshots, backups and restores. Every node serves each of them.
#[async_trait]
pub trait SnapshotService {
    /// The snapshot includes every write acknowledged before the call. With `is_asynchronous`, the
    /// call returns `None` after it has validated `scope`.
    async fn create_snapshot(
        &self,
        scope: SnapshotScope,
        is_asynchronous: bool,
    ) -> Result<Option<SnapshotInfo>>;
    async fn list_snapshots(&self, scope: SnapshotScope) -> Result<Vec<SnapshotInfo>>;
    async fn download_snapshot(
        &self,
        scope: SnapshotScope,
        name: &str,
    ) -> Result<(SnapshotInfo, ByteStream)>;
    async fn delete_snapshot(&self, scope: SnapshotScope, name: &str) -> Result<()>;

    /// Gives a missing or never-written `scope` the contents of `input`, and returns the id of that
    /// restore. If `scope` is the live shard that `input` was taken from, the call instead seeds a
    /// replica on this node, and returns `None`.
    async fn restore_snapshot(
        &self,
        scope: SnapshotScope,
        input: RestoreInput,
        options: RestoreOptions,
    ) -> Result<Option<RestoreId>>;
    /// Returns the running restores and the most recently begun finished ones.
    async fn list_restores(&self) -> Result<Vec<RestoreInfo>>;
    /// Leaves the target empty and never written.
    async fn abort_restore(&self, id: RestoreId) -> Result<()>;

    /// The backup includes every write acknowledged before the call. With `is_full`, it shares no
    /// file with earlier backups. With `is_asynchronous`, the call returns before the upload.
    async fn create_backup(
        &self,
        collection_name: &str,
        is_full: bool,
        is_asynchronous: bool,
    ) -> Result<BackupInfo>;
    /// Describes the backup that `create_backup` would begin, and writes nothing to the store.
    async fn preview_backup(&self, collection_name: &str, is_full: bool) -> Result<BackupInfo>;
    /// Returns all backups in the store, oldest first, whichever cluster made them.
    async fn list_backups(&self) -> Result<Vec<BackupInfo>>;
    /// Reads the whole backup, and returns one message per missing or corrupt file.
    async fn verify_backup(&self, name: &str) -> Result<Vec<String>>;
    async fn delete_backup(&self, name: &str) -> Result<()>;

    /// Returns once the collection can be restored to the present. `None` removes its schedule, and
    /// keeps the backups.
    async fn set_backup_schedule(
        &self,
        collection_name: &str,
        policy: Option<BackupPolicy>,
    ) -> Result<()>;
    /// Reads only the store. The windows are sorted by time.
    async fn list_restore_windows(&self, source: ArchiveSource) -> Result<Vec<RestoreWindow>>;
    /// Gives a missing or never-written collection every write that was acknowledged before the time,
    /// and none that was sent after it.
    async fn restore_to_time(
        &self,
        request: TimeRestore,
        options: RestoreOptions,
    ) -> Result<TimeRestoreInfo>;
}

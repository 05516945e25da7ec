//! The requests on the files in `snapshots/<id>/`, which the node that holds them serves.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use liveshard_model::{ByteStream, ContentHash, Error, NodeId, Result, SnapshotId};
use liveshard_runtime::{BulkClass, CachePolicy, Runtime, SpacePurpose};
use liveshard_storage::FileDescriptor;
use liveshard_transfer::{ChunkSource, stream_chunks};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{Repository, verification::verify_object};

pub(crate) const SNAPSHOTS_DIRECTORY: &str = "snapshots";

/// Returns where a holder keeps the files of a snapshot, each named by its hash.
pub fn get_directory(snapshot_id: SnapshotId) -> PathBuf {
    Path::new(SNAPSHOTS_DIRECTORY).join(snapshot_id.to_string())
}

pub(crate) fn get_file_path(snapshot_id: SnapshotId, hash: ContentHash) -> PathBuf {
    get_directory(snapshot_id).join(hash.to_string())
}

#[derive(Serialize, Deserialize)]
struct ReadRange {
    snapshot_id: SnapshotId,
    hash: ContentHash,
    range: Range<u64>,
}

impl Rpc for ReadRange {
    const NAME: &'static str = "snapshot.read_range";
    const CLASS: TrafficClass = TrafficClass::Transfer;
    type Response = Result<Bytes>;
}

/// Durably replaces the content of a file from `offset` on.
#[derive(Serialize, Deserialize)]
pub(crate) struct WriteRange {
    pub snapshot_id: SnapshotId,
    pub hash: ContentHash,
    pub offset: u64,
    pub content: Bytes,
}

impl Rpc for WriteRange {
    const NAME: &'static str = "snapshot.write_range";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<()>;
}

/// Copies a file to the backup store.
#[derive(Serialize, Deserialize)]
pub(crate) struct UploadFile {
    pub snapshot_id: SnapshotId,
    pub file: FileDescriptor,
    pub backup_name: String,
}

impl Rpc for UploadFile {
    const NAME: &'static str = "snapshot.upload_file";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<()>;
}

/// Verifies an object that a backup shares, and uploads it again if it is damaged.
#[derive(Serialize, Deserialize)]
pub(crate) struct RepairSharedFile {
    pub upload: UploadFile,
    /// The backup whose key the object has.
    pub uploader: String,
    pub holder_id: NodeId,
}

impl Rpc for RepairSharedFile {
    const NAME: &'static str = "snapshot.repair_shared_file";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<()>;
}

pub(crate) fn register_handlers(repository: &Repository) {
    let (transport, handler) = (&repository.transport, repository.clone());
    transport.register_handler(move |_, request| read_range(handler.clone(), request));
    let handler = repository.clone();
    transport.register_handler(move |_, request| write_range(handler.clone(), request));
    let handler = repository.clone();
    transport.register_handler(move |_, request| upload_file(handler.clone(), request));
    let handler = repository.clone();
    transport.register_handler(move |_, request| repair_shared_file(handler.clone(), request));
    let handler = repository.clone();
    transport.register_handler(move |_, request| verify_object(handler.clone(), request));
}

async fn read_range(Repository { runtime, .. }: Repository, request: ReadRange) -> Result<Bytes> {
    runtime.pass_failpoint("snapshot.read_range").await;
    let (path, range) = (
        get_file_path(request.snapshot_id, request.hash),
        request.range,
    );
    let bulk_io = runtime.get_bulk_io();
    Ok(bulk_io
        .read_range(&path, range, BulkClass::Snapshot)
        .await?)
}

pub(crate) async fn write_range(
    Repository { runtime, .. }: Repository,
    request: WriteRange,
) -> Result<()> {
    let result = write_admitted_range(&runtime, &request).await;
    // The error ends the upload. Deleting its snapshot is a commit, which may need this space.
    if let Err(Error::DiskFull(_)) = result {
        let directory = get_directory(request.snapshot_id);
        runtime.get_reclaimer().move_to_trash(&directory).await?;
    }
    result
}

async fn write_admitted_range(runtime: &Runtime, request: &WriteRange) -> Result<()> {
    let byte_count = request.content.len() as u64;
    let _reservation = runtime
        .reserve_space(
            "The next part of the upload",
            SpacePurpose::Import,
            byte_count,
        )
        .await?;
    store_range(runtime, request, BulkClass::Transfer).await
}

pub(crate) async fn store_range(
    runtime: &Runtime,
    request: &WriteRange,
    class: BulkClass,
) -> Result<()> {
    let (disk, bulk_io) = (runtime.get_disk(), runtime.get_bulk_io());
    let path = get_file_path(request.snapshot_id, request.hash);
    // A restored replica links these files, so cached pages warm it (F17).
    let cache_policy = CachePolicy::Retain;
    let mut writer = if request.offset == 0 {
        disk.create_directory(&get_directory(request.snapshot_id))
            .await?;
        let writer = bulk_io.create_writer(&path, class, cache_policy).await?;
        disk.sync_parent_directory(&path).await?;
        writer
    } else {
        bulk_io
            .resume_writer(&path, request.offset, class, cache_policy)
            .await?
    };
    writer.write_all(&request.content).await?;
    writer.finish_file().await?;
    Ok(())
}

async fn upload_file(repository: Repository, request: UploadFile) -> Result<()> {
    repository
        .runtime
        .pass_failpoint("backup.upload_file")
        .await;
    let chunks = stream_upload(&repository, repository.cluster.get_node_id(), &request);
    repository
        .require_store()?
        .upload_file(&request.backup_name, &request.file, chunks)
        .await
}

async fn repair_shared_file(repository: Repository, request: RepairSharedFile) -> Result<()> {
    let upload = &request.upload;
    let open_chunks = || stream_upload(&repository, request.holder_id, upload);
    repository
        .require_store()?
        .repair_shared_file(
            &upload.backup_name,
            &request.uploader,
            &upload.file,
            open_chunks,
        )
        .await
}

fn stream_upload(repository: &Repository, holder_id: NodeId, upload: &UploadFile) -> ByteStream {
    let source: Arc<dyn ChunkSource> = Arc::new(HolderSource {
        repository: repository.clone(),
        snapshot_id: upload.snapshot_id,
        holder_id,
    });
    stream_chunks(&repository.runtime, &source, &upload.file, 0).boxed()
}

/// The files that one node holds of one snapshot.
pub(crate) struct HolderSource {
    pub repository: Repository,
    pub snapshot_id: SnapshotId,
    pub holder_id: NodeId,
}

#[async_trait]
impl ChunkSource for HolderSource {
    async fn read_chunk(&self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        let request = ReadRange {
            snapshot_id: self.snapshot_id,
            hash: file.hash,
            range: file.get_chunk_range(chunk_index),
        };
        let (repository, holder_id) = (&self.repository, self.holder_id);
        (repository
            .call_with_retries(holder_id, &request)
            .await
            .flatten())
        .and_then(|chunk| file.verify_chunk(chunk_index, &chunk).map(|()| chunk))
        .inspect_err(|_| repository.record_failure(holder_id, file.hash))
    }

    fn find_local_path(&self, file: &FileDescriptor) -> Option<PathBuf> {
        let is_local = self.holder_id == self.repository.cluster.get_node_id();
        is_local.then(|| get_file_path(self.snapshot_id, file.hash))
    }
}

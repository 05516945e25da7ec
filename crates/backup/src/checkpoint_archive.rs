//! The archive of a local checkpoint that belongs to no cluster.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use liveshard_model::{ByteStream, ClusterId, CollectionConfig, CollectionId, Result, ShardId};
use liveshard_runtime::Runtime;
use liveshard_storage::{Checkpoint, FileDescriptor};
use liveshard_transfer::ChunkSource;

use crate::{SnapshotIndex, SnapshotReader, repository::MANIFEST_CHUNK_BYTES, stream_archive};

/// Returns a shard snapshot without a cluster id, so that no shard takes it for a copy of its own history.
pub async fn stream_checkpoint_archive(
    runtime: &Runtime,
    checkpoint: Arc<Checkpoint>,
    collection_name: String,
    config: CollectionConfig,
    shard_id: ShardId,
) -> Result<ByteStream> {
    let file = FileDescriptor::from_content(checkpoint.get_manifest_bytes(), MANIFEST_CHUNK_BYTES);
    let index = SnapshotIndex {
        cluster_id: ClusterId::default(),
        collection_id: CollectionId(0),
        collection_name,
        creation_time: runtime.get_unix_time(),
        config,
        codebooks: Default::default(),
        manifests: [(shard_id, file)].into(),
        replay: None,
    };
    let source: Arc<dyn ChunkSource> = Arc::new(CheckpointSource(runtime.clone(), checkpoint));
    stream_archive(SnapshotReader {
        index,
        runtime: runtime.clone(),
        sources: [(shard_id, source)].into(),
    })
    .await
}

struct CheckpointSource(Runtime, Arc<Checkpoint>);

#[async_trait]
impl ChunkSource for CheckpointSource {
    async fn read_chunk(&self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        let (Self(runtime, checkpoint), range) = (self, file.get_chunk_range(chunk_index));
        let chunk = match checkpoint.get_file(file.hash) {
            Some(stored_file) => {
                let handle = runtime
                    .get_disk()
                    .open_file(&stored_file.get_path())
                    .await?;
                (handle.read_at(range.start, (range.end - range.start) as usize)).await?
            }
            None => {
                (checkpoint.get_manifest_bytes()).slice(range.start as usize..range.end as usize)
            }
        };
        file.verify_chunk(chunk_index, &chunk)?;
        Ok(chunk)
    }
}

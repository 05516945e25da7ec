//! Files that come from a snapshot or a backup instead of a replica.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use liveshard_model::{
    ClusterId, CollectionId, ContentHash, Error, GlobalShardId, Result, ShardId, VectorName,
};
use liveshard_runtime::CachedBlocks;
use liveshard_shard_map::SnapshotContents;
use liveshard_storage::{FileDescriptor, Manifest};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{ArchivedLog, ChunkSource};

/// A seed that takes longer to open, or to return one chunk, is abandoned.
const SEED_TIMEOUT: Duration = Duration::from_secs(15);

/// One shard of a snapshot or a backup.
pub struct ShardSnapshot {
    pub manifest: Manifest,
    pub source: Arc<dyn ChunkSource>,
}

#[async_trait]
pub trait SnapshotSources: Send + Sync {
    async fn open_shard(
        &self,
        contents: &SnapshotContents,
        shard_id: ShardId,
    ) -> Result<ShardSnapshot>;

    /// Returns the commands that follow the shard of `contents`, for a restore to a time.
    async fn open_log(
        &self,
        contents: &SnapshotContents,
        shard_id: ShardId,
    ) -> Result<Option<ArchivedLog>>;

    /// Returns the hashes of the codebooks that were current when `contents` was taken, and the
    /// number of its shards.
    fn get_layout(
        &self,
        contents: &SnapshotContents,
    ) -> Result<(BTreeMap<VectorName, ContentHash>, u32)>;

    fn get_manifest_hash(
        &self,
        contents: &SnapshotContents,
        shard_id: ShardId,
    ) -> Result<ContentHash>;

    /// Returns the collection that `contents` was taken from.
    fn get_collection_id(&self, contents: &SnapshotContents) -> Result<CollectionId>;

    fn get_cluster_id(&self, contents: &SnapshotContents) -> Result<ClusterId>;

    /// Returns an earlier state of the live shard `global_shard_id`, from which an install on this node
    /// takes the files that the shard still has.
    async fn find_seed(&self, global_shard_id: GlobalShardId) -> Result<Option<ShardSnapshot>>;
}

/// Returns a source that prefers the shard's seed to `peers`. The manifest to install always comes
/// from a replica, so the age of the seed affects only the share of the bytes that it supplies.
pub(crate) async fn prepend_seed(
    sources: &dyn SnapshotSources,
    global_shard_id: GlobalShardId,
    peers: Arc<dyn ChunkSource>,
) -> Arc<dyn ChunkSource> {
    match apply_seed_timeout(sources.find_seed(global_shard_id)).await {
        Ok(Some(ShardSnapshot { manifest, source })) => {
            let hashes = manifest.iter_all_files().map(|file| file.hash).collect();
            Arc::new(SeededSource {
                seed: source,
                seeded_hashes: Mutex::new(hashes),
                peers,
            })
        }
        Ok(None) => peers,
        Err(error) => {
            tracing::warn!(%error, "cannot open the seed; copying all files from replicas");
            peers
        }
    }
}

async fn apply_seed_timeout<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let result = timeout(SEED_TIMEOUT, request).await;
    result.map_err(|_| Error::Unavailable(format!("no response within {SEED_TIMEOUT:?}")))?
}

struct SeededSource {
    seed: Arc<dyn ChunkSource>,
    /// The files to read from `seed`.
    seeded_hashes: Mutex<BTreeSet<ContentHash>>,
    peers: Arc<dyn ChunkSource>,
}

#[async_trait]
impl ChunkSource for SeededSource {
    async fn read_chunk(&self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        if self.seeded_hashes.lock().contains(&file.hash) {
            let error = match apply_seed_timeout(self.seed.read_chunk(file, chunk_index)).await {
                Ok(chunk) => return Ok(chunk),
                Err(error) => error,
            };
            tracing::warn!(%error, hash = %file.hash, "cannot read the seed; using replicas");
            let is_seed_available = !matches!(error, Error::Unavailable(_));
            self.seeded_hashes
                .lock()
                .retain(|hash| is_seed_available && *hash != file.hash);
        }
        self.peers.read_chunk(file, chunk_index).await
    }

    async fn find_retained_blocks(&self, file: &FileDescriptor) -> Option<CachedBlocks> {
        self.peers.find_retained_blocks(file).await
    }

    fn is_trusted(&self, file: &FileDescriptor) -> bool {
        self.seed.is_trusted(file)
    }

    fn reject_file(&self, file: &FileDescriptor) {
        self.seeded_hashes.lock().remove(&file.hash);
    }
}

//! Reads the files of one snapshot or backup.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use liveshard_model::{ByteStream, Error, Result, ShardId};
use liveshard_runtime::Runtime;
use liveshard_storage::{CheckpointReader, DECODED_SIZE_FACTOR, FileDescriptor, Manifest};
use liveshard_transfer::{ChunkSource, stream_chunks};

use crate::{SnapshotIndex, list_files};

/// A node with little free memory must still take backups.
const MAX_UNCHARGED_MANIFEST_BYTES: u64 = 256 << 20;

pub struct SnapshotReader {
    pub index: SnapshotIndex,
    pub(crate) runtime: Runtime,
    pub(crate) sources: BTreeMap<ShardId, Arc<dyn ChunkSource>>,
}

impl SnapshotReader {
    pub async fn read_manifests(&self) -> Result<BTreeMap<ShardId, Manifest>> {
        let mut manifests = BTreeMap::new();
        for &shard_id in self.index.manifests.keys() {
            manifests.insert(shard_id, self.read_manifest(shard_id).await?);
        }
        Ok(manifests)
    }

    /// Returns the manifest files and the files that they list, in archive order, each with one
    /// shard that has it.
    pub fn list_all_files(
        &self,
        manifests: &BTreeMap<ShardId, Manifest>,
    ) -> Vec<(ShardId, FileDescriptor)> {
        let files =
            (list_files(manifests).into_iter()).map(|file| (file.shard_ids[0], file.descriptor));
        self.index
            .manifests
            .clone()
            .into_iter()
            .chain(files)
            .collect()
    }

    pub(crate) fn stream_file(&self, shard_id: ShardId, file: &FileDescriptor) -> ByteStream {
        stream_chunks(&self.runtime, &self.sources[&shard_id], file, 0).boxed()
    }

    pub async fn read_manifest(&self, shard_id: ShardId) -> Result<Manifest> {
        let file = self.index.require_manifest_file(shard_id)?;
        let account = self.runtime.get_memory_account();
        let byte_count = DECODED_SIZE_FACTOR * file.size_bytes;
        let _memory = match file.size_bytes > MAX_UNCHARGED_MANIFEST_BYTES {
            true => Some(account.try_borrow_bytes(byte_count).ok_or_else(|| {
                Error::Overloaded(format!(
                    "The manifest of shard {shard_id} needs {byte_count} bytes of free memory"
                ))
            })?),
            false => None,
        };
        let chunks: Vec<_> = self.stream_file(shard_id, file).try_collect().await?;
        self.index.decode_manifest(&chunks.concat())
    }

    pub async fn open_checkpoint(&self, shard_id: ShardId) -> Result<CheckpointReader> {
        let manifest = self.read_manifest(shard_id).await?;
        let (runtime, source) = (self.runtime.clone(), self.sources[&shard_id].clone());
        let read_suffix = move |file: &FileDescriptor, offset: u64| {
            let first_index = (offset / u64::from(file.chunk_bytes)) as usize;
            let skipped_bytes = (offset % u64::from(file.chunk_bytes)) as usize;
            let chunks = stream_chunks(&runtime, &source, file, first_index).try_collect();
            let join_chunks = move |chunks: Vec<Bytes>| {
                let content = Bytes::from(chunks.concat());
                content.slice(skipped_bytes.min(content.len())..)
            };
            chunks.map_ok(join_chunks).boxed()
        };
        Ok(CheckpointReader {
            runtime: self.runtime.clone(),
            manifest,
            read_suffix: Box::new(read_suffix),
        })
    }
}

//! The origin of staged bytes.

use std::{path::PathBuf, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use liveshard_model::Result;
use liveshard_runtime::{CachedBlocks, Executor, Runtime};
use liveshard_storage::FileDescriptor;

/// The number of chunks of one file that are requested or buffered.
const PIPELINE_DEPTH: usize = 4;

/// Supplies the content-named files of a manifest.
#[async_trait]
pub trait ChunkSource: Send + Sync {
    /// Returns a chunk that has passed `FileDescriptor::verify_chunk`. Fails with
    /// `Error::Unavailable` if the source may recover.
    async fn read_chunk(&self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes>;

    /// Returns where this node's data directory has `file`, so that a hard link can replace a copy.
    fn find_local_path(&self, _file: &FileDescriptor) -> Option<PathBuf> {
        None
    }

    /// Returns the blocks of `file` that should stay in the page cache, or `None` for all.
    async fn find_retained_blocks(&self, _file: &FileDescriptor) -> Option<CachedBlocks> {
        None
    }

    /// False if `file` may come from outside the cluster. Its hash must then be verified, because the
    /// checksum of a chunk can be forged.
    fn is_trusted(&self, _file: &FileDescriptor) -> bool {
        true
    }

    /// Reports that the chunks of `file` had another hash, so that later reads use another copy.
    fn reject_file(&self, _file: &FileDescriptor) {}
}

/// Returns the chunks of `file` from `first_index` on, in order. Reads continue while the consumer
/// is busy, up to `PIPELINE_DEPTH` chunks.
pub fn stream_chunks(
    runtime: &Runtime,
    source: &Arc<dyn ChunkSource>,
    file: &FileDescriptor,
    first_index: usize,
) -> impl Stream<Item = Result<Bytes>> + Unpin + use<> {
    let (runtime, source, file) = (runtime.clone(), source.clone(), file.clone());
    let reads = (first_index..file.get_chunk_count()).map(move |chunk_index| {
        let (source, file) = (source.clone(), file.clone());
        let read = async move { source.read_chunk(&file, chunk_index).await };
        runtime.spawn_task_on(Executor::Transfer, read)
    });
    stream::iter(reads).buffered(PIPELINE_DEPTH)
}

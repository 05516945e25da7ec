//! Copies codebooks into the node's codebook store, and deletes the unused ones.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use liveshard_model::{Error, Result};
use liveshard_runtime::Pool;
use liveshard_storage::{FileDescriptor, Manifest, StoredCodebook};
use tokio::time::sleep;

use crate::{
    chunk_source::{ChunkSource, stream_chunks},
    context::{Context, DownloadPermits},
};

const GARBAGE_COLLECTION_INTERVAL: Duration = Duration::from_secs(30);

/// Returns the codebook of `file`, which it reads from `source` unless the node has it.
pub(crate) async fn copy_codebook(
    context: &Context,
    permits: &DownloadPermits,
    source: &Arc<dyn ChunkSource>,
    file: &FileDescriptor,
) -> Result<Arc<StoredCodebook>> {
    let (runtime, store) = (&context.runtime, context.storage.get_codebook_store());
    if let Some(codebook) = store.get_codebook(file.hash) {
        return Ok(codebook);
    }
    let _permit = permits.codebook_permit.acquire().await;
    if let Some(codebook) = store.get_codebook(file.hash) {
        return Ok(codebook);
    }
    let chunks: Vec<_> = stream_chunks(runtime, source, file, 0)
        .try_collect()
        .await?;
    let content = runtime
        .run_blocking(Pool::Background, move || chunks.concat())
        .await;
    let codebook = store.save_codebook(content.into()).await?;
    if codebook.get_hash() != file.hash {
        return Err(Error::Internal(format!(
            "the received codebook has hash {}, expected {}",
            codebook.get_hash(),
            file.hash
        )));
    }
    Ok(codebook)
}

/// Applies `copy_codebook` to each codebook of `manifest`.
pub(crate) async fn copy_codebooks(
    context: &Context,
    permits: &DownloadPermits,
    source: &Arc<dyn ChunkSource>,
    manifest: &Manifest,
) -> Result<Vec<Arc<StoredCodebook>>> {
    let mut codebooks = Vec::new();
    for file in manifest.get_codebooks() {
        codebooks.push(copy_codebook(context, permits, source, file).await?);
    }
    Ok(codebooks)
}

pub(crate) async fn delete_unused_codebooks(context: Arc<Context>) {
    let cluster = &context.cluster;
    loop {
        sleep(GARBAGE_COLLECTION_INTERVAL).await;
        // A stale map may lack a codebook of which this node has the only copy.
        if cluster.read_linearizable_map().await.is_err() {
            continue;
        }
        let map = cluster.load_map();
        // A replica references its codebooks only while it is open.
        let are_replicas_open = (map.iter_shards())
            .filter(|shard| shard.find_replica(cluster.get_node_id()).is_some())
            .all(|shard| context.find_replica(shard.key).is_some());
        if are_replicas_open {
            let current_hashes = (map.collections.values())
                .flat_map(|collection| collection.codebooks.values())
                .map(|codebook| codebook.hash);
            let store = context.storage.get_codebook_store();
            store.collect_garbage(&current_hashes.collect());
        }
    }
}

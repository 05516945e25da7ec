//! Replaces the corrupt chunks of a running replica with those of other replicas.

use std::convert::Infallible;

use liveshard_model::Result;
use liveshard_runtime::{Backoff, BulkClass};
use liveshard_storage::{ReplicaStore, StoredFile};
use tokio::sync::watch;

use crate::{
    chunk_source::ChunkSource,
    context::Context,
    peer::{PeerSource, Target},
};

/// Repairs each file in which any reader has failed. `needs_checkpoint` is true while some vector or
/// payload file cannot be repaired, usually because no other replica has a file with the same content.
pub(crate) async fn repair_files(
    context: &Context,
    target: Target,
    store: &ReplicaStore,
    needs_checkpoint: &watch::Sender<bool>,
) -> Infallible {
    let mut backoff = Backoff::for_bulk_io();
    loop {
        let (mut has_failed, mut has_lost_records) = (false, false);
        for file in store.list_suspect_files() {
            if let Err(error) = repair_file(context, target, &file).await {
                has_failed = true;
                if store.request_rewrite(&file) {
                    tracing::warn!(path = %file.get_path().display(), "replacing a corrupt file from memory");
                    continue;
                }
                has_lost_records = true;
                tracing::error!(
                    path = %file.get_path().display(), %error,
                    "cannot repair a corrupt file in place; it is kept until a checkpoint of another replica replaces it"
                );
            }
        }
        needs_checkpoint.send_replace(has_lost_records);
        backoff.wait_for_retry().await;
        if !has_failed {
            backoff.record_success();
            store.wait_for_suspect_file().await;
        }
    }
}

async fn repair_file(context: &Context, target: Target, file: &StoredFile) -> Result<()> {
    let node_ids = context.list_peer_ids(&context.cluster.load_map(), target.shard_key);
    let source = PeerSource::from_replicas(context, target, &node_ids);
    restore_corrupt_chunks(context, &source, file).await
}

pub(crate) async fn restore_corrupt_chunks(
    context: &Context,
    source: &PeerSource,
    file: &StoredFile,
) -> Result<()> {
    // The apply loop may be waiting, so the reads have the highest bulk priority.
    let descriptor = file.get_descriptor();
    for chunk_index in 0..descriptor.get_chunk_count() {
        if let Err(error) = file.verify_chunk(chunk_index, BulkClass::Flush).await {
            let chunk = source.read_chunk(descriptor, chunk_index).await?;
            context
                .runtime
                .pass_failpoint("transfer.restore_chunk")
                .await;
            file.restore_chunk(chunk_index, chunk).await?;
            tracing::warn!(%error, "replaced a corrupt chunk with that of another replica");
        }
    }
    file.verify_content(BulkClass::Flush).await
}

//! Replaces the corrupt chunks of a running replica with those of other replicas.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use liveshard_model::{ClusterVersion, GlobalShardId, Result};
use liveshard_runtime::{Backoff, BulkClass};
use liveshard_storage::{RecordDescriptor, RecordOwner, ReplicaStore, StoredFile};
use tokio::sync::watch;

use crate::{
    chunk_source::ChunkSource,
    context::Context,
    peer::{PeerSource, ReadOwnedRecord, ReadRecord, Target, call_peer},
};

const READ_RECORD_TIMEOUT: Duration = Duration::from_secs(30);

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
    let node_ids = context.list_peer_ids(&context.cluster.load_map(), target.global_shard_id);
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

/// The last resort, for a replica that could not stage a checkpoint: it is the only one, or the others
/// have corrupt files too.
pub(crate) async fn repair_records(context: &Context, global_shard_id: GlobalShardId) {
    let fetch = |descriptor, owner| fetch_record(context, global_shard_id, descriptor, owner);
    if let Some(replica) = context.find_replica(global_shard_id)
        && let Err(error) = replica.get_store().rewrite_record_files(fetch).await
    {
        tracing::error!(shard_key = %global_shard_id, %error, "cannot rewrite a corrupt file; delete or upsert the points whose reads fail");
    }
}

async fn fetch_record(
    context: &Context,
    global_shard_id: GlobalShardId,
    descriptor: RecordDescriptor,
    owner: Option<RecordOwner>,
) -> Option<Bytes> {
    let (transport, request) = (&context.transport, ReadRecord(global_shard_id, descriptor));
    let owner_request = owner
        .filter(|_| context.runtime.get_cluster_version() >= ClusterVersion::V5)
        .map(|owner| ReadOwnedRecord(global_shard_id, descriptor, owner));
    let mut node_ids = context.list_peer_ids(&context.cluster.load_map(), global_shard_id);
    node_ids.retain(|&node_id| transport.get_peer_status(node_id).is_reachable);
    for node_id in node_ids {
        if let Ok(Some(record)) = call_peer(transport, node_id, &request, READ_RECORD_TIMEOUT).await
        {
            return Some(record);
        }
        if let Some(request) = &owner_request
            && let Ok(Some(record)) =
                call_peer(transport, node_id, request, READ_RECORD_TIMEOUT).await
        {
            return Some(record);
        }
    }
    None
}

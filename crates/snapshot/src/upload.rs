//! Distributes an arriving archive to nodes that will hold its shards. Their replicas link the
//! files, so no node stores the archive or a second copy of a file.

use std::collections::{BTreeMap, BTreeSet};

use bytes::BytesMut;
use futures::future::try_join_all;
use liveshard_backup::{ArchiveReader, SnapshotFile, SnapshotIndex, list_files};
use liveshard_cluster::Cluster;
use liveshard_model::{Error, NodeId, Result, ShardId, SnapshotId};
use liveshard_runtime::{Executor, Task};
use liveshard_storage::{DECODED_SIZE_FACTOR, ImportMemory};

use crate::restore_coordinator::RestoreCoordinator;

/// One range is received while the previous one is written.
const RANGE_BYTES: usize = 8 << 20;
/// Those two ranges, and the chunk that is being verified.
const BUFFER_COUNT: u64 = 3;

/// Consumes the entries that follow the index, and returns the checksum of the archive. A shard
/// that is not in `holder_ids` is verified and discarded.
pub(crate) async fn distribute_archive(
    restores: &RestoreCoordinator,
    mut archive: ArchiveReader,
    index: &SnapshotIndex,
    snapshot_id: SnapshotId,
    holder_ids: &BTreeMap<ShardId, NodeId>,
) -> Result<String> {
    let mut memory = ImportMemory::new(&restores.storage);
    let manifest_bytes: u64 = index.manifests.values().map(|file| file.size_bytes).sum();
    memory.reserve_bytes(DECODED_SIZE_FACTOR * manifest_bytes)?;
    let (manifests, contents) = archive.read_manifests(index).await?;
    let files = list_files(&manifests);
    let max_chunk_bytes = files.iter().map(|file| file.descriptor.chunk_bytes).max();
    memory.reserve_bytes(
        BUFFER_COUNT * (RANGE_BYTES as u64 + u64::from(max_chunk_bytes.unwrap_or(0))),
    )?;
    check_upload_space(&restores.cluster, sum_bytes_by_holder(&files, holder_ids)).await?;
    for (shard_id, content) in contents {
        if let Some(&holder_id) = holder_ids.get(&shard_id) {
            let hash = index.manifests[&shard_id].hash;
            restores
                .repository
                .write_range(holder_id, snapshot_id, hash, 0, content)
                .await?;
        }
    }
    let mut pending_write = None;
    for SnapshotFile {
        descriptor,
        shard_ids,
    } in files
    {
        let node_ids = list_holders(&shard_ids, holder_ids);
        archive.begin_file(&descriptor).await?;
        let mut buffer = BytesMut::new();
        for chunk_index in 0..descriptor.get_chunk_count() {
            buffer.extend_from_slice(&archive.read_chunk(&descriptor, chunk_index).await?);
            let end_offset = descriptor.get_chunk_range(chunk_index).end;
            if buffer.len() < RANGE_BYTES && end_offset < descriptor.size_bytes {
                continue;
            }
            let (offset, content) = (end_offset - buffer.len() as u64, buffer.split().freeze());
            let (repository, node_ids, hash) = (
                restores.repository.clone(),
                node_ids.clone(),
                descriptor.hash,
            );
            let write = async move {
                let write_range = |node_id| {
                    repository.write_range(node_id, snapshot_id, hash, offset, content.clone())
                };
                try_join_all(node_ids.into_iter().map(write_range))
                    .await
                    .map(drop)
            };
            wait_for_write(pending_write).await?;
            pending_write = Some(restores.runtime.spawn_task_on(Executor::Bulk, write));
        }
    }
    wait_for_write(pending_write).await?;
    archive.finish_archive().await
}

fn list_holders<'a>(
    shard_ids: impl IntoIterator<Item = &'a ShardId>,
    holder_ids: &BTreeMap<ShardId, NodeId>,
) -> BTreeSet<NodeId> {
    (shard_ids
        .into_iter()
        .filter_map(|id| holder_ids.get(id).copied()))
    .collect()
}

fn sum_bytes_by_holder(
    files: &[SnapshotFile],
    holder_ids: &BTreeMap<ShardId, NodeId>,
) -> BTreeMap<NodeId, u64> {
    let mut byte_counts = BTreeMap::new();
    for file in files {
        for node_id in list_holders(&file.shard_ids, holder_ids) {
            *byte_counts.entry(node_id).or_default() += file.descriptor.size_bytes;
        }
    }
    byte_counts
}

async fn wait_for_write(write: Option<Task<Result<()>>>) -> Result<()> {
    match write {
        Some(write) => write.await,
        None => Ok(()),
    }
}

/// Fails unless each node in `byte_counts` reports that much space above its reserve. A node that
/// does not report refuses the first file that does not fit.
async fn check_upload_space(cluster: &Cluster, byte_counts: BTreeMap<NodeId, u64>) -> Result<()> {
    let node_ids = byte_counts.keys().copied().collect();
    for (node_id, available_bytes) in cluster.fetch_free_byte_counts(node_ids).await {
        let required_bytes = byte_counts.get(&node_id).copied().unwrap_or(0);
        if required_bytes > available_bytes {
            return Err(Error::DiskFull(format!(
                "The upload requires {required_bytes} bytes on peer {node_id}, but {available_bytes} \
                 bytes are available above the disk's reserve. Delete data or add disk space"
            )));
        }
    }
    Ok(())
}

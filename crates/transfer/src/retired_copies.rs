//! Lets a shard without a running survivor continue from a retired replica: an earlier one of its own, or
//! that of a shard from which it was split. See `journal/bugs/recovery/recovery-ignored-retired-parent.md`.
//!
//! The recovery commits a new founder on that node, which moves the retired replica to `orphaned/`. The
//! founder then derives its first checkpoint from the orphan, instead of starting empty. The parent of a
//! running split is not retired yet, so its child starts from a checkpoint of it.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use liveshard_cluster::{ORIGINS_DIRECTORY, ORPHAN_DIRECTORY, OriginFiles};
use liveshard_model::{
    ClusterVersion, CollectionId, Error, GlobalShardId, MapVersion, NodeId, ReplicaId, Result,
};
use liveshard_replica::{ChildStore, Replayer, ShardReplica};
use liveshard_replication::{LogId, OrphanLog};
use liveshard_runtime::{Executor, FileFormat, Runtime};
use liveshard_shard_map::{Shard, ShardMap};
use liveshard_storage::{Checkpoint, MANIFEST_FILE_NAME, Manifest};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    context::Context,
    garbage::format_orphan_path,
    log_replay::replay_in_staging,
    peer::call_peer,
    staging::{Staging, list_names},
};

/// Has one `RetiredCopy` per shard whose recovery has selected one on this node.
const SOURCE_DIRECTORY: &str = "recovery-sources";
const SOURCE_FORMAT: FileFormat = FileFormat {
    magic: *b"LSRECSRC",
    version: 2,
};
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A greater value is a later state.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RetiredCopy {
    collection_id: CollectionId,
    /// The replica belongs to the parent of a running split, so it still catches up.
    is_running_parent: bool,
    last_id: LogId,
    pub replica_id: ReplicaId,
    /// The node's replica of the recovered shard, if a split has not finished it. Its log may have writes.
    pub unfinished_child_id: Option<ReplicaId>,
}

/// Since protocol version 5.
#[derive(Serialize, Deserialize)]
struct FindRetiredCopy {
    global_shard_id: GlobalShardId,
    map_version: MapVersion,
}

impl Rpc for FindRetiredCopy {
    const NAME: &'static str = "transfer.find_retired_copy";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Option<RetiredCopy>>;
}

/// Since protocol version 5.
#[derive(Serialize, Deserialize)]
struct SetRecoverySource(GlobalShardId, Option<RetiredCopy>);

impl Rpc for SetRecoverySource {
    const NAME: &'static str = "transfer.set_recovery_source";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<()>;
}

pub(crate) fn register_handlers(context: &Arc<Context>) {
    let handler = context.clone();
    (context.transport)
        .register_handler(move |_, request| find_retired_copy(handler.clone(), request));
    let runtime = context.runtime.clone();
    (context.transport).register_handler(move |_, SetRecoverySource(global_shard_id, copy)| {
        store_source(runtime.clone(), global_shard_id, copy)
    });
}

/// A node whose disk has failed must not block the recovery.
fn is_supported(context: &Context, node_id: NodeId) -> bool {
    let status = context.transport.get_peer_status(node_id);
    status.is_healthy() && status.protocol_version >= Some(ClusterVersion::V5)
}

/// Returns the latest retired copy on each healthy node that has one.
pub(crate) async fn collect_retired_copies(
    context: &Context,
    map: &ShardMap,
    global_shard_id: GlobalShardId,
) -> Result<Vec<(RetiredCopy, NodeId)>> {
    let request = &FindRetiredCopy {
        global_shard_id,
        map_version: map.version,
    };
    let mut node_ids = Vec::from_iter(map.nodes.keys().copied());
    node_ids.retain(|&id| map.is_staying(id) && is_supported(context, id));
    let calls = node_ids.into_iter().map(|node_id| async move {
        let copy = call_peer(&context.transport, node_id, request, CALL_TIMEOUT).await?;
        copy.map(|copy| copy.map(|copy| (copy, node_id)))
    });
    Ok(try_join_all(calls).await?.into_iter().flatten().collect())
}

/// Makes the next founder of the shard on `node_id` start from `copy`, or else empty.
pub(crate) async fn set_recovery_source(
    context: &Context,
    node_id: NodeId,
    global_shard_id: GlobalShardId,
    copy: Option<RetiredCopy>,
) -> Result<()> {
    if copy.is_none() && !is_supported(context, node_id) {
        return Ok(());
    }
    let request = SetRecoverySource(global_shard_id, copy);
    call_peer(&context.transport, node_id, &request, CALL_TIMEOUT).await?
}

fn format_source_path(global_shard_id: GlobalShardId) -> PathBuf {
    let GlobalShardId {
        collection_id,
        shard_id,
    } = global_shard_id;
    Path::new(SOURCE_DIRECTORY).join(format!("{collection_id}-{shard_id}"))
}

async fn store_source(
    runtime: Runtime,
    global_shard_id: GlobalShardId,
    copy: Option<RetiredCopy>,
) -> Result<()> {
    let (disk, path) = (runtime.get_disk(), format_source_path(global_shard_id));
    if let Some(copy) = copy {
        disk.create_directory(Path::new(SOURCE_DIRECTORY)).await?;
        SOURCE_FORMAT.write_file(&runtime, &path, &copy).await?;
    } else if disk.has_path(&path).await? {
        disk.remove_file(&path).await?;
        disk.sync_parent_directory(&path).await?;
    }
    Ok(())
}

/// Returns the manifest in `replicas/`, or else in `orphaned/`, if it is readable.
async fn read_manifest(runtime: &Runtime, replica_id: ReplicaId) -> Option<Manifest> {
    let staging = Staging::new(runtime.clone(), replica_id);
    for directory in [
        staging.get_replica_directory(),
        &format_orphan_path(replica_id),
    ] {
        if let Ok(content) = (runtime
            .get_disk()
            .read_file(&directory.join(MANIFEST_FILE_NAME)))
        .await
        {
            return Manifest::from_bytes(&content).ok();
        }
    }
    None
}

/// Returns the last readable entry in the WAL, or else in `orphaned/`.
async fn find_last_id(context: &Context, replica_id: ReplicaId) -> Option<LogId> {
    if let Some(id) = context.replication.get_last_id(replica_id) {
        return Some(id);
    }
    let log = OrphanLog::read_export(&context.runtime, &format_orphan_path(replica_id)).await;
    log.ok()?.get_last_id()
}

/// Fails if the local founder of the shard has yet to install its copy. Its lack of files proves no loss.
pub(crate) async fn check_pending_source(context: &Context, shard: &Shard) -> Result<()> {
    let node_id = context.cluster.get_node_id();
    let is_pending = (shard.find_member(node_id)).is_some_and(|member| {
        shard.founding_replicas == [member]
            && context
                .replication
                .get_purged_index(member.replica_id)
                .is_none()
    }) && (context
        .runtime
        .get_disk()
        .has_path(&format_source_path(shard.key)))
    .await?;
    match is_pending {
        true => Err(Error::Unavailable(format!(
            "Peer {node_id} is still replaying the former replica from which an earlier recovery \
             continues shard {}. If its log shows that the replay fails, move that replica out of \
             its orphaned/ directory",
            shard.key.shard_id
        ))),
        false => Ok(()),
    }
}

/// Returns the local replica of the shard from which a running split derives `child_key`.
fn find_parent_member(
    context: &Context,
    map: &ShardMap,
    child_key: GlobalShardId,
) -> Option<ReplicaId> {
    let (_, parent) = map.find_parent_shard(child_key)?;
    Some(
        parent
            .find_replica(context.cluster.get_node_id())?
            .replica_id,
    )
}

async fn find_retired_copy(
    context: Arc<Context>,
    request: FindRetiredCopy,
) -> Result<Option<RetiredCopy>> {
    let runtime = &context.runtime;
    let map = context.cluster.wait_for_version(request.map_version).await;
    let shard = map.require_shard(request.global_shard_id)?;
    let mut latest_copy = None;
    if let Some((_, parent)) = map.find_parent_shard(shard.key) {
        check_pending_source(&context, parent).await?;
        if let Some(replica_id) = find_parent_member(&context, &map, shard.key)
            && read_manifest(runtime, replica_id).await.is_some()
        {
            latest_copy = Some(RetiredCopy {
                collection_id: parent.key.collection_id,
                is_running_parent: true,
                last_id: find_last_id(&context, replica_id).await.unwrap_or_default(),
                replica_id,
                unfinished_child_id: None,
            });
        }
    }
    let mut unfinished_child_id = None;
    if let Some(member) = shard.find_member(context.cluster.get_node_id())
        && let Some(manifest) = read_manifest(runtime, member.replica_id).await
        && ChildStore::is_provisional(&manifest)?
    {
        unfinished_child_id = Some(member.replica_id);
    }
    let mut names = list_names(runtime, Path::new(ORIGINS_DIRECTORY)).await?;
    names.extend(list_names(runtime, Path::new(ORPHAN_DIRECTORY)).await?);
    for replica_id in Vec::from_iter(
        names
            .iter()
            .filter_map(|name| name.parse().map(ReplicaId).ok()),
    ) {
        let mut origin = None;
        for directory in [PathBuf::new(), format_orphan_path(replica_id)] {
            origin = origin.or(OriginFiles::new(runtime, &directory, replica_id)
                .read_origin()
                .await);
        }
        if let Some(origin) = origin
            && map.has_earlier_state(&origin, shard)
            && map.is_replica_retired(replica_id)
            && let Some(manifest) = read_manifest(runtime, replica_id).await
            && !ChildStore::is_provisional(&manifest)?
        {
            latest_copy = latest_copy.max(Some(RetiredCopy {
                collection_id: origin.global_shard_id.collection_id,
                is_running_parent: false,
                last_id: ShardReplica::get_applied_id(&manifest)?
                    .max(find_last_id(&context, replica_id).await.unwrap_or_default()),
                replica_id,
                unfinished_child_id,
            }));
        }
    }
    Ok(latest_copy)
}

/// Returns the directory of the retired `replica_id` once it has its log, or `None` if it has no files.
async fn wait_for_orphan(context: &Context, replica_id: ReplicaId) -> Result<Option<PathBuf>> {
    let (disk, directory) = (context.runtime.get_disk(), format_orphan_path(replica_id));
    let staging = Staging::new(context.runtime.clone(), replica_id);
    while disk.has_path(staging.get_replica_directory()).await?
        || context.replication.get_purged_index(replica_id).is_some()
    {
        sleep(POLL_INTERVAL).await;
    }
    Ok(disk.has_path(&directory).await?.then_some(directory))
}

/// Returns a checkpoint of the parent `replica_id` that has its cutover, or `None` once that replica is retired.
async fn capture_parent(
    context: &Context,
    child_key: GlobalShardId,
    replica_id: ReplicaId,
) -> Option<Arc<Checkpoint>> {
    loop {
        let map = context.cluster.load_map();
        find_parent_member(context, &map, child_key).filter(|&id| id == replica_id)?;
        let (split, parent) = map.find_parent_shard(child_key)?;
        if let Some(replica) = context.find_replica(parent.key)
            && (replica.get_cutover()).is_some_and(|cutover| cutover.split_id == split.id)
            && replica.get_group().create_checkpoint().await.is_some()
        {
            return Some(replica.get_store().get_checkpoint());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Installs the files of a founder whose recovery has selected a retired copy. Returns false if it starts empty.
pub(crate) async fn install_retired_copy(
    context: &Context,
    staging: &Staging,
    global_shard_id: GlobalShardId,
) -> Result<bool> {
    let (runtime, disk) = (&context.runtime, context.runtime.get_disk());
    let source_path = format_source_path(global_shard_id);
    let Some::<RetiredCopy>(copy) = SOURCE_FORMAT.read_file(runtime, &source_path).await? else {
        return Ok(false);
    };
    runtime.pass_failpoint("recovery.install_copy").await;
    // The checkpoint keeps its files until they are linked.
    let parent_checkpoint = capture_parent(context, global_shard_id, copy.replica_id).await;
    let (directory, manifest, log) = if let Some(checkpoint) = &parent_checkpoint {
        let parent_staging = Staging::new(runtime.clone(), copy.replica_id);
        let directory = parent_staging.get_replica_directory().to_owned();
        (
            directory,
            checkpoint.get_manifest().clone(),
            OrphanLog::default(),
        )
    } else if let Some(directory) = wait_for_orphan(context, copy.replica_id).await? {
        let content = disk.read_file(&directory.join(MANIFEST_FILE_NAME)).await?;
        let log = OrphanLog::read_export(runtime, &directory).await?;
        (directory, Manifest::from_bytes(&content)?, log)
    } else {
        tracing::warn!(replica_id = %copy.replica_id, "the source of the recovery is gone, so the shard starts empty");
        store_source(runtime.clone(), global_shard_id, None).await?;
        return Ok(false);
    };
    let map = context.cluster.load_map();
    let collection = map
        .require_collection(global_shard_id.collection_id)?
        .clone();
    drop(map);
    let hashes = Shard::compute_hash_range(global_shard_id.shard_id, collection.config.shard_count);
    let mut child_log = None;
    if (collection.split_origin).is_some_and(|origin| origin.parent_id == copy.collection_id)
        && let Some(child_id) = copy.unfinished_child_id
        && let Some(child_directory) = wait_for_orphan(context, child_id).await?
    {
        child_log = Some(OrphanLog::read_export(runtime, &child_directory).await?);
    }

    let staging_directory = staging.get_directory().to_owned();
    staging.discard_files().await?;
    disk.create_directory(&staging_directory).await?;
    for descriptor in manifest.get_files() {
        let name = descriptor.get_file_name();
        (disk.create_hard_link(&directory.join(&name), &staging_directory.join(&name))).await?;
    }
    drop(parent_checkpoint);
    let apply_commands = async move |replayer: &mut Replayer| {
        replayer.apply_log(log).await?;
        replayer.retain_range(hashes).await?;
        // Without the cutover, the parent lacks writes on which those of its child depend.
        if let Some(child_log) = child_log.filter(|_| replayer.has_cutover()) {
            replayer.enter_child().await?;
            replayer.apply_log(child_log).await?;
        }
        replayer.write_checkpoint().await
    };
    let replay = replay_in_staging(
        context.storage.clone(),
        staging_directory,
        manifest,
        apply_commands,
    );
    let checkpoint = runtime.spawn_task_on(Executor::Bulk, replay).await?;
    let manifest =
        ShardReplica::to_founding_manifest(checkpoint.get_manifest().clone(), true, None);
    staging.commit_manifest(manifest.to_bytes()).await?;
    staging.finish_install().await?;
    store_source(runtime.clone(), global_shard_id, None).await?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No format fixture has this file, which exists only during a recovery.
    #[test]
    fn recovery_source_has_the_bytes_of_release_0_5_0() {
        let content = b"LSRECSRC\x02\0\0\0\x02\x01\x03\x04\x05\x01\x06\xb5[tW";
        let copy = RetiredCopy {
            collection_id: CollectionId(2),
            is_running_parent: true,
            last_id: LogId { term: 3, index: 4 },
            replica_id: ReplicaId(5),
            unfinished_child_id: Some(ReplicaId(6)),
        };
        assert_eq!(SOURCE_FORMAT.encode_value(&copy), &content[..]);
        assert!(SOURCE_FORMAT.decode_value::<RetiredCopy>(content).unwrap() == copy);
    }
}

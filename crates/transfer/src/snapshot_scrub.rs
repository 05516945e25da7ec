//! Verifies the local files of a snapshot, and repairs them from the replicas that still have them.

use liveshard_model::{GlobalShardId, ReplicaId, Result, ShardId, SnapshotId};
use liveshard_runtime::BulkClass;
use liveshard_shard_map::{SnapshotContents, SnapshotPublication};
use liveshard_storage::StoredFile;

use crate::{
    context::Context,
    peer::{PeerSource, Target},
    repair::restore_corrupt_chunks,
};

pub(crate) async fn scrub_snapshot(
    context: &Context,
    id: SnapshotId,
    publication: &SnapshotPublication,
) {
    for (shard_id, holder_id) in publication.contents.iter_holders() {
        if holder_id == context.cluster.get_node_id()
            && let Err(error) = scrub_shard(context, id, &publication.contents, shard_id).await
            && has_snapshot(context, id)
        {
            tracing::error!(
                name = publication.info.name, scope = %publication.scope, %shard_id, %error,
                "cannot repair a corrupt snapshot; create a new one"
            );
        }
    }
}

/// Continues after a file that cannot be repaired, and returns the first error.
async fn scrub_shard(
    context: &Context,
    id: SnapshotId,
    contents: &SnapshotContents,
    shard_id: ShardId,
) -> Result<()> {
    let collection_id = context.snapshot_sources.get_collection_id(contents)?;
    let snapshot = context
        .snapshot_sources
        .open_shard(contents, shard_id)
        .await?;
    let mut result = Ok(());
    for descriptor in snapshot.manifest.iter_all_files() {
        let path = snapshot.source.find_local_path(descriptor);
        let directory =
            (path.as_ref().and_then(|path| path.parent())).expect("this node is the holder");
        let file = StoredFile::from_unowned_file(&context.storage, directory, descriptor.clone());
        if file.verify_content(BulkClass::Scrub).await.is_err() && has_snapshot(context, id) {
            result = result.and(
                repair_file(
                    context,
                    GlobalShardId {
                        collection_id,
                        shard_id,
                    },
                    &file,
                )
                .await,
            );
        }
    }
    result
}

async fn repair_file(
    context: &Context,
    global_shard_id: GlobalShardId,
    file: &StoredFile,
) -> Result<()> {
    file.truncate_appended_bytes().await?;
    // Includes this node, whose replica can have the same content in another inode.
    let node_ids =
        (context.cluster.load_map().get_shard(global_shard_id)).map(|shard| shard.list_node_ids());
    // A read without a lease does not depend on `replica_id`.
    let target = Target {
        global_shard_id,
        replica_id: ReplicaId(0),
    };
    let source = PeerSource::from_replicas(context, target, &node_ids.unwrap_or_default());
    restore_corrupt_chunks(context, &source, file).await
}

fn has_snapshot(context: &Context, id: SnapshotId) -> bool {
    context.cluster.load_map().snapshots.contains_key(&id)
}

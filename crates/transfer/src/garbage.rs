//! Deletes the directories and the WAL groups of retired replicas.

use std::{collections::BTreeSet, path::Path, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_model::{MapVersion, ReplicaId, Result};
use liveshard_runtime::{Backoff, FileFormat};
use liveshard_shard_map::ShardMap;
use tokio::{sync::watch, time::sleep};

use crate::{
    context::Context,
    staging::{Staging, list_stored_replicas},
};

/// Holds the version of the newest map by which this node deleted a log and a vote. The cached map
/// can be older after a crash, and would show such a replica as one that is yet to be created.
const DELETION_VERSION_PATH: &str = "deletion-version";
const DELETION_VERSION_FORMAT: FileFormat = FileFormat {
    magic: *b"LSDELVER",
    version: 1,
};
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(200);

/// The reconciler starts no supervisor by a map older than `map`.
pub(crate) struct Supervision {
    pub map: Arc<ShardMap>,
    pub replica_ids: BTreeSet<ReplicaId>,
}

/// Returns a map in which every replica that this node has deleted is retired (F18).
pub(crate) async fn wait_for_deletion_version(context: &Context) -> Result<Arc<ShardMap>> {
    let path = Path::new(DELETION_VERSION_PATH);
    match DELETION_VERSION_FORMAT
        .read_file::<MapVersion>(&context.runtime, path)
        .await
    {
        Ok(version) => Ok(context
            .cluster
            .wait_for_version(version.unwrap_or_default())
            .await),
        Err(error) => {
            tracing::warn!(%error, "cannot read the deletion version; reading the latest map");
            context.cluster.read_linearizable_map().await
        }
    }
}

pub(crate) async fn collect_garbage(
    context: Arc<Context>,
    mut supervisions: watch::Receiver<Arc<Supervision>>,
) {
    let mut backoff = Backoff::for_background();
    while supervisions.changed().await.is_ok() {
        let supervision = supervisions.borrow_and_update().clone();
        if let Err(error) = delete_retired_replicas(&context, &supervision).await {
            tracing::warn!(%error, "cannot delete the retired replicas");
            supervisions.mark_changed();
            backoff.wait_for_retry().await;
        } else {
            backoff.record_success();
        }
        sleep(MIN_SCAN_INTERVAL).await;
    }
}

async fn delete_retired_replicas(context: &Context, supervision: &Supervision) -> Result<()> {
    let Context {
        runtime,
        replication,
        ..
    } = context;
    let Supervision { map, replica_ids } = supervision;
    let requeued_ids: BTreeSet<_> = (map.iter_requeued_transfers())
        .map(|requeued| requeued.staged_replica.replica_id)
        .collect();
    let mut retired_ids = list_stored_replicas(runtime, &requeued_ids).await?;
    retired_ids.extend(replication.list_stored_groups());
    retired_ids.retain(|id| !replica_ids.contains(id) && map.is_replica_retired(*id));
    if retired_ids.is_empty() {
        return Ok(());
    }
    // The directories go first, because a full disk cannot store the deletion version. Until its
    // WAL group is destroyed, a replica is not mistaken for a new one.
    runtime.pass_failpoint("transfer.delete_files").await;
    for &replica_id in &retired_ids {
        tracing::info!(%replica_id, "deleting a retired replica");
        let staging = Staging::new(runtime.clone(), replica_id);
        if !requeued_ids.contains(&replica_id) {
            staging.discard_files().await?;
        }
        runtime
            .get_reclaimer()
            .move_to_trash(staging.get_replica_directory())
            .await?;
    }
    // The stored version must not decrease when `map` is a cached one.
    let version = wait_for_deletion_version(context).await?.version;
    let path = Path::new(DELETION_VERSION_PATH);
    DELETION_VERSION_FORMAT
        .write_file(runtime, path, &version)
        .await?;
    runtime.pass_failpoint("transfer.delete_log").await;
    join_all(retired_ids.iter().map(|&id| replication.destroy_group(id))).await;
    Ok(())
}

//! Uploads a temporary snapshot to the backup store.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use liveshard_backup::{BackupPlan, BackupStore};
use liveshard_model::{BackupInfo, ClusterVersion, Error, Result, ShardId, SnapshotId};
use liveshard_runtime::{Backoff, Executor};
use liveshard_storage::{FileDescriptor, Manifest};

use super::{
    capture::{Capture, capture_shards},
    lease::SnapshotLease,
};
use crate::context::Context;

/// Per uploading node.
const PARALLEL_UPLOAD_COUNT: usize = 4;
/// The outage that fails a backup also fails the first attempts to delete or complete it.
const OUTAGE_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_hours(24));

/// A temporary snapshot, and a plan that lists no file yet.
struct PreparedBackup {
    lease: SnapshotLease,
    plan: BackupPlan,
    parent: Option<BackupPlan>,
    files: Vec<(ShardId, FileDescriptor)>,
}

async fn prepare_backup(
    context: &Arc<Context>,
    collection_name: &str,
    is_full: bool,
) -> Result<PreparedBackup> {
    let store = context.repository.require_store()?;
    let collection = context
        .resolve_current_target(collection_name)
        .await?
        .collection;
    let cluster_id = context.cluster.load_map().cluster_id;
    let parent = match is_full {
        true => None,
        false => store.find_latest_plan(cluster_id, &collection.name).await?,
    };
    // The index files of two replicas differ, so the parent's replicas share the most with it.
    let preferred_ids = parent
        .as_ref()
        .map(|parent| parent.holder_ids.clone())
        .unwrap_or_default();
    let Capture {
        lease,
        holder_ids,
        reader,
        manifests,
        ..
    } = capture_shards(context, &collection, None, &preferred_ids).await?;
    let files = reader.list_all_files(&manifests);
    let plan = BackupPlan {
        name: lease.name.clone(),
        index: reader.index,
        point_count: manifests.values().map(Manifest::get_point_count).sum(),
        holder_ids,
        files: BTreeMap::new(),
    };
    Ok(PreparedBackup {
        lease,
        plan,
        parent,
        files,
    })
}

pub(super) async fn preview_backup(
    context: Arc<Context>,
    collection_name: String,
    is_full: bool,
) -> Result<BackupInfo> {
    let store = context.repository.require_store()?;
    let mut backup = prepare_backup(&context, &collection_name, is_full).await?;
    let descriptors = backup.files.into_iter().map(|(_, file)| file).collect();
    store
        .assign_files(&mut backup.plan, descriptors, backup.parent.as_ref())
        .await?;
    Ok(backup.plan.to_info(false))
}

pub(super) async fn create_backup(
    context: Arc<Context>,
    collection_name: String,
    is_full: bool,
    is_asynchronous: bool,
) -> Result<BackupInfo> {
    let store = context.repository.require_store()?;
    let PreparedBackup {
        lease,
        mut plan,
        parent,
        files,
    } = prepare_backup(&context, &collection_name, is_full).await?;
    context.runtime.pass_failpoint("backup.write_plan").await;
    let descriptors = files.iter().map(|(_, file)| file.clone()).collect();
    store
        .begin_backup(&mut plan, descriptors, parent.as_ref())
        .await?;

    let info = plan.to_info(!is_asynchronous);
    let completion = finish_backup(context.clone(), lease, plan, files);
    if is_asynchronous {
        context
            .runtime
            .spawn_task_on(Executor::Bulk, completion)
            .detach();
    } else {
        completion.await?;
    }
    Ok(info)
}

/// Deletes the backup if it lacks a file. From the first attempt to complete it, other nodes may
/// list it as complete, so only an operator deletes it.
async fn finish_backup(
    context: Arc<Context>,
    lease: SnapshotLease,
    plan: BackupPlan,
    files: Vec<(ShardId, FileDescriptor)>,
) -> Result<()> {
    let name = plan.name.as_str();
    let result = store_files(&context, lease.id, &plan, files).await;
    if let Err(error) = result {
        let deletion = store_outcome(&context, name, Outcome::Failed).await;
        tracing::warn!(name, %error, ?deletion, "the backup failed");
        return Err(error);
    }
    let completion = store_outcome(&context, name, Outcome::Complete).await;
    completion.map_err(|error| {
        tracing::warn!(name, %error, "cannot complete the backup");
        match error {
            Error::Unavailable(cause) => Error::UnknownOutcome(format!(
                "{cause}. All files of backup `{name}` are stored, and its completion is retried. \
                 GET /backups shows its status"
            )),
            error => error,
        }
    })
}

/// Uploads the new `files` of `plan`, and verifies the shared ones.
async fn store_files(
    context: &Context,
    snapshot_id: SnapshotId,
    plan: &BackupPlan,
    files: Vec<(ShardId, FileDescriptor)>,
) -> Result<()> {
    let (repository, mut queues) = (&context.repository, BTreeMap::<_, Vec<_>>::new());
    let can_peers_verify = context.runtime.get_cluster_version() >= ClusterVersion::V3;
    for (shard_id, file) in files {
        let holder_id = plan.holder_ids[&shard_id];
        let node_id = match plan.is_uploader(file.hash) || can_peers_verify {
            true => holder_id,
            false => context.cluster.get_node_id(),
        };
        queues.entry(node_id).or_default().push((holder_id, file));
    }
    let queues = queues.into_iter().map(|(node_id, files)| {
        let requests = stream::iter(files).map(move |(holder_id, file)| async move {
            if plan.is_uploader(file.hash) {
                repository
                    .upload_file(holder_id, snapshot_id, file, &plan.name)
                    .await
            } else {
                repository
                    .repair_shared_file(node_id, holder_id, snapshot_id, file, plan)
                    .await
            }
        });
        requests
            .buffer_unordered(PARALLEL_UPLOAD_COUNT)
            .try_collect::<()>()
    });
    try_join_all(queues).await?;
    repository.require_store()?.check_files(plan).await
}

#[derive(Clone, Copy, Debug)]
enum Outcome {
    Complete,
    Failed,
}

impl Outcome {
    async fn write_to_store(self, store: &BackupStore, name: &str) -> Result<()> {
        match self {
            Self::Complete => store.complete_backup(name).await,
            Self::Failed => store.delete_backup(name).await,
        }
    }
}

/// Returns the result of the first attempt, and retries in the background through an outage.
async fn store_outcome(context: &Context, name: &str, outcome: Outcome) -> Result<()> {
    let (store, name) = (context.repository.require_store()?.clone(), name.to_owned());
    let result = outcome.write_to_store(&store, &name).await;
    let is_transient = |error: &Error| matches!(error, Error::Unavailable(_));
    if result.as_ref().is_err_and(is_transient) {
        let retries = async move {
            let attempt = || outcome.write_to_store(&store, &name);
            let result = OUTAGE_BACKOFF.retry_operation(attempt, is_transient).await;
            tracing::info!(
                name,
                ?outcome,
                ?result,
                "retried storing the outcome of a backup"
            );
        };
        context.runtime.spawn_task(retries).detach();
    }
    result
}

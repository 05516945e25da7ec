//! Uploads a temporary snapshot to the backup store.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use liveshard_backup::{BackupPlan, BackupStore, BackupSummary};
use liveshard_model::{BackupInfo, ClusterVersion, Error, Result, ShardId, SnapshotId};
use liveshard_routing::resolve_current_collection;
use liveshard_runtime::{Backoff, Executor};
use liveshard_shard_map::Collection;
use liveshard_storage::{FileDescriptor, Manifest};

use crate::{
    capture::{Capture, capture_shards},
    coordinator::SnapshotCoordinator,
    failover::Failover,
    lease::SnapshotLease,
    log_archive::{create_base, sync_collection},
};

/// Per uploading node.
const PARALLEL_UPLOAD_COUNT: usize = 4;
/// The outage that fails a backup also fails the first attempts to delete or complete it.
const OUTAGE_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_hours(24));

/// A temporary snapshot, and a plan that lists no file until `begin_backup`.
struct PreparedBackup {
    lease: SnapshotLease,
    plan: BackupPlan,
    parent: Option<BackupPlan>,
    files: Vec<(ShardId, FileDescriptor)>,
}

/// The backup whose objects an attempt may share.
#[derive(Clone, Copy)]
enum Parent<'a> {
    None,
    Latest,
    /// An attempt that has failed, and is not deleted yet. Its plan lists the objects of its own parent too.
    FailedAttempt(&'a BackupPlan),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BackupKind {
    Full,
    Incremental,
    /// An incremental backup that the collection's log archive continues.
    Scheduled,
}

impl BackupKind {
    fn from_flag(is_full: bool) -> Self {
        if is_full {
            Self::Full
        } else {
            Self::Incremental
        }
    }

    fn select_parent(self) -> Parent<'static> {
        match self {
            Self::Full => Parent::None,
            Self::Incremental | Self::Scheduled => Parent::Latest,
        }
    }
}

async fn prepare_backup(
    snapshots: &Arc<SnapshotCoordinator>,
    failover: &Failover,
    kind: BackupKind,
    parent: Parent<'_>,
) -> Result<PreparedBackup> {
    let collection = &failover.collection;
    let store = snapshots.repository.require_store()?;
    let cluster_id = snapshots.cluster.load_map().cluster_id;
    let parent = match parent {
        Parent::None => None,
        Parent::Latest => store.find_latest_plan(cluster_id, &collection.name).await?,
        Parent::FailedAttempt(plan) => Some(plan.clone()),
    };
    // The index files of two replicas differ, so the parent's replicas share the most with it.
    let preferred_ids = parent
        .as_ref()
        .map(|parent| parent.holder_ids.clone())
        .unwrap_or_default();
    let start_cursors = match kind {
        BackupKind::Scheduled => {
            Some(sync_collection(snapshots, collection, Duration::ZERO).await?)
        }
        _ => None,
    };
    let Capture {
        lease,
        holder_ids,
        reader,
        manifests,
        config_record,
        ..
    } = capture_shards(snapshots, failover, collection, None, &preferred_ids, false).await?;
    let files = reader.list_all_files(&manifests);
    let base = match start_cursors {
        Some(cursors) => Some(create_base(snapshots, collection, &reader.index, cursors).await?),
        None => None,
    };
    let plan = BackupPlan {
        name: lease.name.clone(),
        index: reader.index,
        point_count: manifests.values().map(Manifest::get_point_count).sum(),
        holder_ids,
        files: BTreeMap::new(),
        config_record: config_record.filter(|_| base.is_some()),
        base,
    };
    Ok(PreparedBackup {
        lease,
        plan,
        parent,
        files,
    })
}

pub async fn preview_backup(
    snapshots: Arc<SnapshotCoordinator>,
    collection_name: String,
    is_full: bool,
) -> Result<BackupInfo> {
    let store = snapshots.repository.require_store()?;
    let collection = resolve_current_collection(&snapshots.cluster, &collection_name)
        .await?
        .collection;
    let (failover, kind) = (
        Failover::new(&snapshots, collection, true),
        BackupKind::from_flag(is_full),
    );
    let mut backup = prepare_backup(&snapshots, &failover, kind, kind.select_parent()).await?;
    let descriptors = backup.files.into_iter().map(|(_, file)| file).collect();
    store
        .assign_files(&mut backup.plan, descriptors, backup.parent.as_ref())
        .await?;
    Ok(backup.plan.to_info(false))
}

pub async fn create_backup(
    snapshots: Arc<SnapshotCoordinator>,
    collection_name: String,
    is_full: bool,
    is_asynchronous: bool,
) -> Result<BackupInfo> {
    snapshots.repository.require_store()?;
    let collection = resolve_current_collection(&snapshots.cluster, &collection_name)
        .await?
        .collection;
    let kind = BackupKind::from_flag(is_full);
    run_backup(snapshots, collection, kind, is_asynchronous).await
}

pub(crate) async fn run_backup(
    snapshots: Arc<SnapshotCoordinator>,
    collection: Arc<Collection>,
    kind: BackupKind,
    is_asynchronous: bool,
) -> Result<BackupInfo> {
    // A schedule takes a backup of the new shards by itself.
    let mut failover = Failover::new(&snapshots, collection, kind != BackupKind::Scheduled);
    let runtime = snapshots.runtime.clone();
    let parent = kind.select_parent();
    let mut backup = begin_backup(&snapshots, &mut failover, kind, parent).await?;
    let initial_info = backup.plan.to_info(false);
    let completion = async move {
        loop {
            let PreparedBackup {
                lease, plan, files, ..
            } = backup;
            let Err(error) = store_files(&failover, lease.id, &plan, files).await else {
                return complete_backup(&snapshots, &plan).await;
            };
            drop(lease);
            // An operator has deleted the backup.
            if matches!(error, Error::NotFound(_)) || !failover.prepare_retry(&snapshots, &error) {
                return Err(delete_failed_backup(&snapshots, &plan.name, error).await);
            }
            let result = begin_retry(&snapshots, &mut failover, kind, &plan).await;
            // This keeps the objects that the new plan shares.
            delete_failed_backup(&snapshots, &plan.name, error).await;
            backup = result.inspect_err(
                |error| tracing::warn!(name = plan.name, %error, "cannot repeat the backup"),
            )?;
        }
    };
    if !is_asynchronous {
        return completion.await;
    }
    runtime.spawn_task_on(Executor::Bulk, completion).detach();
    Ok(initial_info)
}

/// Captures the shards, and stores the plan.
async fn begin_backup(
    snapshots: &Arc<SnapshotCoordinator>,
    failover: &mut Failover,
    kind: BackupKind,
    parent: Parent<'_>,
) -> Result<PreparedBackup> {
    let mut backup = loop {
        match prepare_backup(snapshots, failover, kind, parent).await {
            Err(error) if failover.prepare_retry(snapshots, &error) => {}
            result => break result?,
        }
    };
    snapshots.runtime.pass_failpoint("backup.write_plan").await;
    let descriptors = backup.files.iter().map(|(_, file)| file.clone()).collect();
    let store = snapshots.repository.require_store()?;
    match store
        .begin_backup(&mut backup.plan, descriptors, backup.parent.as_ref())
        .await
    {
        Ok(()) => Ok(backup),
        Err(error) => Err(delete_failed_backup(snapshots, &backup.plan.name, error).await),
    }
}

/// `failed_plan` is listed until the retry has its own plan, so its deletion cancels the retry.
async fn begin_retry(
    snapshots: &Arc<SnapshotCoordinator>,
    failover: &mut Failover,
    kind: BackupKind,
    failed_plan: &BackupPlan,
) -> Result<PreparedBackup> {
    let parent = Parent::FailedAttempt(failed_plan);
    let backup = begin_backup(snapshots, failover, kind, parent).await?;
    let store = snapshots.repository.require_store()?;
    match store.require_no_tombstone(&failed_plan.name).await {
        Ok(()) => Ok(backup),
        Err(error) => Err(delete_failed_backup(snapshots, &backup.plan.name, error).await),
    }
}

/// Returns `error`.
async fn delete_failed_backup(snapshots: &SnapshotCoordinator, name: &str, error: Error) -> Error {
    let deletion = store_outcome(snapshots, name, Outcome::Failed).await;
    tracing::warn!(name, %error, ?deletion, "the backup failed");
    error
}

/// From the first attempt to complete a backup, other nodes may list it as complete, so only an
/// operator deletes it.
async fn complete_backup(snapshots: &SnapshotCoordinator, plan: &BackupPlan) -> Result<BackupInfo> {
    let name = plan.name.as_str();
    let has_summary = snapshots.cluster.load_map().cluster_version >= ClusterVersion::V4;
    let summary = has_summary.then(|| BackupSummary::from_plan(plan));
    let completion = store_outcome(snapshots, name, Outcome::Complete(summary)).await;
    completion.map(|()| plan.to_info(true)).map_err(|error| {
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
    failover: &Failover,
    snapshot_id: SnapshotId,
    plan: &BackupPlan,
    files: Vec<(ShardId, FileDescriptor)>,
) -> Result<()> {
    let (repository, mut queues) = (&failover.repository, BTreeMap::<_, Vec<_>>::new());
    for (shard_id, file) in files {
        let holder_id = plan.holder_ids[&shard_id];
        queues.entry(holder_id).or_default().push(file);
    }
    let queues = queues.into_iter().map(|(holder_id, files)| {
        let requests = stream::iter(files).map(move |file| async move {
            if plan.is_uploader(file.hash) {
                repository
                    .upload_file(holder_id, snapshot_id, file, &plan.name)
                    .await
            } else {
                repository
                    .repair_shared_file(holder_id, snapshot_id, file, plan)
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

#[derive(Debug)]
enum Outcome {
    Complete(Option<BackupSummary>),
    Failed,
}

impl Outcome {
    async fn write_to_store(&self, store: &BackupStore, name: &str) -> Result<()> {
        match self {
            Self::Complete(summary) => store.complete_backup(name, summary.as_ref()).await,
            Self::Failed => store.delete_backup(name).await,
        }
    }
}

/// Returns the result of the first attempt, and retries in the background through an outage.
async fn store_outcome(
    snapshots: &SnapshotCoordinator,
    name: &str,
    outcome: Outcome,
) -> Result<()> {
    let (store, name) = (
        snapshots.repository.require_store()?.clone(),
        name.to_owned(),
    );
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
        snapshots.runtime.spawn_task(retries).detach();
    }
    result
}

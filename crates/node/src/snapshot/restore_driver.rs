//! Takes a restore from its beginning in the map to its decision.
//!
//! The old groups are sealed through their logs, which fails if they have been written. The new
//! founders install their files meanwhile. One map command then replaces all groups. Every step is
//! idempotent, so any node can drive, and two may drive at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use liveshard_backup::SnapshotIndex;
use liveshard_model::{
    CollectionId, Error, NodeId, ReplicaId, RestoreId, RestoreInfo, Result, TransferProgress,
};
use liveshard_replica::{ShardCommand, ShardReplica};
use liveshard_shard_map::{Replica, Restore, SnapshotCommand};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    context::Context,
    status::collect_reports,
    target::{Target, TargetError, TargetResult},
    write::propose_to_shard,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A restore does not wait for a minority that has been silent for this long. Those replicas copy
/// their files from the others when they return.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A restore is aborted once the majority of a shard has been silent for this long.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a caller waits for the replicas of a completed restore to open.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
pub(super) struct ReportReplicas(CollectionId);

impl Rpc for ReportReplicas {
    const NAME: &'static str = "restore.report_replicas";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Report;
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Report {
    /// The progress of each founder of a running restore, and whether its install is durable.
    installs: BTreeMap<ReplicaId, (TransferProgress, bool)>,
    /// The collection's replicas that have caught up.
    serving_ids: BTreeSet<ReplicaId>,
}

pub(super) async fn report_replicas(
    context: Arc<Context>,
    ReportReplicas(collection_id): ReportReplicas,
) -> Report {
    let table = context.reconciler.load_table();
    let replicas = (table.iter())
        .filter(|(key, replica)| key.collection_id == collection_id && replica.has_caught_up());
    Report {
        installs: context.reconciler.get_restore_progress(),
        serving_ids: replicas
            .map(|(_, replica)| replica.get_group().get_member().replica_id)
            .collect(),
    }
}

async fn collect_report(
    context: &Context,
    collection_id: CollectionId,
    replicas: &[Replica],
) -> Report {
    let node_ids = replicas.iter().map(|replica| replica.node_id).collect();
    let mut total = Report::default();
    for report in collect_reports(context, node_ids, ReportReplicas(collection_id)).await {
        total.installs.extend(report.installs);
        total.serving_ids.extend(report.serving_ids);
    }
    total
}

/// A node that this process has never heard is silent since `start_time`.
pub(super) fn is_silent(
    context: &Context,
    node_id: NodeId,
    start_time: Instant,
    duration: Duration,
) -> bool {
    let status = context.transport.get_peer_status(node_id);
    context.cluster.load_map().is_node_removed(node_id)
        || !status.is_reachable && status.last_heard.unwrap_or(start_time).elapsed() >= duration
}

/// The caller cancels the task once the map has decided `restore`.
pub(super) async fn drive_restore(context: Arc<Context>, restore: Arc<Restore>) {
    let mut driver = Driver {
        context: &context,
        restore: &restore,
        start_time: Instant::now(),
        is_sealed: false,
    };
    loop {
        let id = restore.id;
        let command = driver
            .plan_completion()
            .await
            .unwrap_or_else(|error| Some(SnapshotCommand::AbortRestore { id, error }));
        if let Some(command) = command {
            context.runtime.pass_failpoint("restore.decide").await;
            if let Err(error) = context.cluster.submit_command(command.into()).await {
                tracing::warn!(restore_id = %id, %error, "cannot decide the restore");
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

struct Driver<'a> {
    context: &'a Context,
    restore: &'a Restore,
    start_time: Instant,
    is_sealed: bool,
}

impl Driver<'_> {
    /// Returns `None` if the restore is not ready, and an error if it must be aborted.
    async fn plan_completion(&mut self) -> Result<Option<SnapshotCommand>> {
        let Self {
            context,
            restore,
            start_time,
            ..
        } = *self;
        let has_majorities = |is_included: &dyn Fn(&Replica) -> bool| {
            (restore.replicas.values()).all(|replicas| {
                2 * replicas
                    .iter()
                    .filter(|replica| is_included(replica))
                    .count()
                    > replicas.len()
            })
        };
        if !has_majorities(&|replica| {
            !is_silent(context, replica.node_id, start_time, MAJORITY_TIMEOUT)
        }) {
            return Err(Error::Unavailable(format!(
                "The majority of a shard's peers has been removed, or unreachable for {MAJORITY_TIMEOUT:?}"
            )));
        }
        if !self.is_sealed {
            match propose_to_old_groups(context, restore, ShardCommand::Seal(restore.id)).await {
                Ok(()) => self.is_sealed = true,
                Err(TargetError::Failed(Error::AlreadyExists(_))) => {
                    return Err(Error::from_written_target(&restore.scope));
                }
                Err(error) => {
                    tracing::debug!(restore_id = %restore.id, %error, "cannot seal a shard");
                    return Ok(None);
                }
            }
        }
        let replicas: Vec<_> = restore.iter_replicas().collect();
        let report = collect_report(context, restore.collection_id, &replicas).await;
        let is_installed =
            |replica: &Replica| matches!(report.installs.get(&replica.replica_id), Some((_, true)));
        let is_awaited = |replica| {
            !is_installed(replica)
                && !is_silent(context, replica.node_id, start_time, SILENCE_TIMEOUT)
        };
        if !has_majorities(&is_installed) || replicas.iter().any(is_awaited) {
            return Ok(None);
        }
        let SnapshotIndex {
            config,
            mut codebooks,
            ..
        } = SnapshotIndex::from_bytes(&restore.contents.index)?;
        let source = replicas
            .iter()
            .find(|replica| is_installed(replica))
            .expect("a majority is installed");
        for codebook in codebooks.values_mut() {
            codebook.source_node_id = source.node_id;
        }
        // The other shards of a live collection keep their payload indexes.
        let payload_schema = match restore.scope.shard_id {
            Some(_) => Default::default(),
            None => config.payload_schema,
        };
        Ok(Some(SnapshotCommand::CompleteRestore {
            id: restore.id,
            payload_schema,
            codebooks,
        }))
    }
}

async fn propose_to_old_groups(
    context: &Context,
    restore: &Restore,
    command: ShardCommand,
) -> TargetResult<()> {
    let collection = context
        .cluster
        .load_map()
        .collections
        .get(&restore.collection_id)
        .cloned();
    let collection =
        collection.ok_or_else(|| Error::NotFound("The collection has been deleted".into()))?;
    let target = Target::from_collection(collection);
    let propose = |&shard_id| propose_to_shard(context, &target, shard_id, command.clone());
    try_join_all(restore.replicas.keys().map(propose))
        .await
        .map(drop)
}

/// Returns once the shards accept writes again, if they have a quorum.
pub(super) async fn abort_restore(context: Arc<Context>, id: RestoreId) -> Result<()> {
    let restore = context
        .cluster
        .read_linearizable_map()
        .await?
        .restores
        .get(&id)
        .cloned();
    let error = Error::InvalidInput(format!("Restore {id} was aborted by a request"));
    context
        .cluster
        .submit_command(SnapshotCommand::AbortRestore { id, error }.into())
        .await?;
    if let Some(restore) = restore {
        // If this fails, each shard's leader unseals it later.
        let _ = propose_to_old_groups(&context, &restore, ShardCommand::Unseal(id)).await;
    }
    Ok(())
}

/// Waits for the outcome of the restore, and then until all its live replicas serve.
pub(super) async fn wait_for_restore(
    context: &Context,
    id: RestoreId,
    collection_id: CollectionId,
) -> Result<()> {
    let cluster = &context.cluster;
    let finished = cluster
        .wait_for_map(|map| !map.restores.contains_key(&id))
        .await
        .finished_restores
        .get(&id)
        .cloned();
    let finished = finished.ok_or_else(|| {
        Error::UnknownOutcome(format!("The outcome of restore {id} is no longer recorded"))
    })?;
    finished.outcome?;
    let start_time = Instant::now();
    while start_time.elapsed() < STARTUP_TIMEOUT {
        let mut replicas = Vec::<Replica>::new();
        for shard in cluster
            .load_map()
            .collections
            .get(&collection_id)
            .iter()
            .flat_map(|collection| &collection.shards)
        {
            if finished
                .scope
                .shard_id
                .is_none_or(|shard_id| shard_id == shard.key.shard_id)
            {
                replicas.extend(&shard.replicas);
            }
        }
        replicas
            .retain(|replica| !is_silent(context, replica.node_id, start_time, SILENCE_TIMEOUT));
        let report = collect_report(context, collection_id, &replicas).await;
        if replicas
            .iter()
            .all(|replica| report.serving_ids.contains(&replica.replica_id))
        {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
    Err(Error::UnknownOutcome(format!(
        "Restore {id} is complete, but some replicas did not open within {STARTUP_TIMEOUT:?}"
    )))
}

pub(super) async fn list_restores(context: &Context) -> Vec<RestoreInfo> {
    let map = context.read_recent_map().await;
    let mut infos = Vec::new();
    for (&id, finished) in &map.finished_restores {
        let outcome = Some(finished.outcome.clone());
        infos.push(RestoreInfo {
            id,
            scope: finished.scope.clone(),
            outcome,
            progress: TransferProgress::default(),
        });
    }
    for (&id, restore) in &map.restores {
        let replicas: Vec<_> = restore.iter_replicas().collect();
        let report = collect_report(context, restore.collection_id, &replicas).await;
        let mut progress = TransferProgress::default();
        for (addend, _) in replicas
            .iter()
            .filter_map(|replica| report.installs.get(&replica.replica_id))
        {
            progress.staged_byte_count += addend.staged_byte_count;
            progress.total_byte_count += addend.total_byte_count;
        }
        infos.push(RestoreInfo {
            id,
            scope: restore.scope.clone(),
            outcome: None,
            progress,
        });
    }
    infos.sort_by_key(|info| info.id);
    infos
}

impl Context {
    /// A sealed group keeps running on nodes with a stale map after a restore has replaced it. So
    /// its read barriers and responses count only if this returns false afterwards (G2).
    pub(crate) async fn may_be_replaced(&self, replica: &ShardReplica) -> bool {
        if replica.get_seal().is_none() {
            return false;
        }
        // Boxed, so that this rare path does not enlarge the future of every read.
        let map = Box::pin(self.cluster.read_linearizable_map()).await;
        !map.is_ok_and(|map| {
            (map.get_shard(replica.get_key())).is_some_and(|shard| shard.restored_version.is_none())
        })
    }
}

//! Collects the progress of a restore from the nodes of its replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_cluster::Cluster;
use liveshard_model::{
    CollectionId, Error, NodeId, ReplicaId, RestoreId, RestoreInfo, Result, TransferProgress,
};
use liveshard_routing::{collect_reports, read_current_map};
use liveshard_shard_map::{Replica, ShardMap};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use liveshard_write::fence_collection;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    restore_coordinator::{RestoreCoordinator, ServedRestores},
    restore_space::find_full_nodes,
};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A restore does not wait for a minority that has been down for this long. Those replicas copy
/// their files from the others when they return.
pub(crate) const MINORITY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a caller waits for the replicas of a completed restore to open.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);
/// Bounds the delay of a listing of restores by a shard without a quorum.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(crate) struct ReportReplicas(CollectionId);

impl Rpc for ReportReplicas {
    const NAME: &'static str = "restore.report_replicas";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Report;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The progress of each founder of a running restore, and whether its install is durable.
    pub installs: BTreeMap<ReplicaId, (TransferProgress, bool)>,
    /// The collection's replicas that have caught up.
    serving_ids: BTreeSet<ReplicaId>,
}

pub(crate) async fn report_replicas(
    restores: Arc<RestoreCoordinator>,
    ReportReplicas(collection_id): ReportReplicas,
) -> Report {
    let table = restores.reconciler.load_table();
    let replicas = (table.iter())
        .filter(|(key, replica)| key.collection_id == collection_id && replica.has_caught_up());
    Report {
        installs: restores.reconciler.get_restore_progress(),
        serving_ids: replicas
            .map(|(_, replica)| replica.get_group().get_member().replica_id)
            .collect(),
    }
}

pub(crate) async fn collect_report(
    restores: &RestoreCoordinator,
    collection_id: CollectionId,
    replicas: &[Replica],
) -> Report {
    let node_ids = replicas.iter().map(|replica| replica.node_id).collect();
    let mut total = Report::default();
    for report in
        collect_reports(&restores.transport, node_ids, ReportReplicas(collection_id)).await
    {
        total.installs.extend(report.installs);
        total.serving_ids.extend(report.serving_ids);
    }
    total
}

/// A node that this process has never heard is down since `start_time`.
pub(crate) fn is_node_down_for(
    transport: &Transport,
    cluster: &Cluster,
    node_id: NodeId,
    start_time: Instant,
    duration: Duration,
) -> bool {
    let status = transport.get_peer_status(node_id);
    cluster.load_map().is_node_removed(node_id)
        || !status.is_healthy() && status.get_downtime().unwrap_or(start_time.elapsed()) >= duration
}

/// Waits until the map has completed or aborted the restore.
pub(crate) async fn wait_for_decision(restores: &RestoreCoordinator, id: RestoreId) -> Result<()> {
    let cluster = &restores.cluster;
    let finished = cluster
        .wait_for_map(|map| !map.restores.contains_key(&id))
        .await
        .finished_restores
        .get(&id)
        .cloned();
    let finished = finished.ok_or_else(|| {
        Error::UnknownOutcome(format!("The outcome of restore {id} is no longer recorded"))
    })?;
    finished.outcome
}

/// Returns the replicas that the completed restore `id` has founded, unless they have been retired.
fn find_founders(map: &ShardMap, id: RestoreId) -> Option<(CollectionId, Vec<Replica>)> {
    let restore = (map.finished_restores.get(&id)).filter(|restore| restore.outcome.is_ok())?;
    let collection = (map.resolve_name(&restore.scope.collection_name))
        .filter(|collection| collection.created_version <= id)?;
    let founders = (collection.shards.iter())
        .filter(|shard| (restore.scope.shard_id).is_none_or(|id| id == shard.key.shard_id))
        .flat_map(|shard| {
            (shard.founding_replicas.iter()).filter(|founder| shard.replicas.contains(founder))
        });
    Some((collection.id, founders.copied().collect()))
}

/// Whether all live founders of the decided restore `id` have caught up or lack space, and its indexes are in effect.
async fn is_restore_served(restores: &RestoreCoordinator, id: RestoreId) -> bool {
    let ServedRestores { start_time, ids } = &restores.served_restores;
    if ids.lock().contains(&id) {
        return true;
    }
    let Some((collection_id, mut replicas)) = find_founders(&restores.cluster.load_map(), id)
    else {
        return true;
    };
    replicas.retain(|replica| {
        !is_node_down_for(
            &restores.transport,
            &restores.cluster,
            replica.node_id,
            *start_time,
            MINORITY_TIMEOUT,
        )
    });
    let report = collect_report(restores, collection_id, &replicas).await;
    replicas.retain(|replica| !report.serving_ids.contains(&replica.replica_id));
    let full_nodes = find_full_nodes(restores, replicas.iter()).await;
    let is_served = (replicas.iter()).all(|replica| full_nodes.contains_key(&replica.node_id))
        && try_fence_indexes(restores, id, collection_id).await;
    if is_served {
        let (map, mut ids) = (restores.cluster.load_map(), ids.lock());
        ids.retain(|id| map.finished_restores.contains_key(id));
        ids.insert(id);
    }
    is_served
}

/// Makes all shards refuse the maps that lack an index that the shard restore `id` added, because its
/// completion fences only the group that it replaces. Returns false while an unfenced shard could match
/// a filter without that index.
async fn try_fence_indexes(
    restores: &RestoreCoordinator,
    id: RestoreId,
    collection_id: CollectionId,
) -> bool {
    let map = restores.cluster.load_map();
    let version = map.get_minimum_map_version(collection_id);
    let restore = (map.finished_restores.get(&id).cloned())
        .filter(|restore| restore.scope.shard_id.is_some() && version > id);
    let Some((restore, collection)) = restore.zip(map.collections.get(&collection_id).cloned())
    else {
        return true;
    };
    drop(map);
    let fence = fence_collection(&restores.proposer, collection, version);
    (timeout(FENCE_TIMEOUT, fence).await).is_ok_and(|errors| errors.is_empty())
        || restore.preserves_matches
}

/// Waits for the outcome of the restore, and then until all its live replicas serve.
pub(crate) async fn wait_for_restore(restores: &RestoreCoordinator, id: RestoreId) -> Result<()> {
    wait_for_decision(restores, id).await?;
    let start_time = Instant::now();
    while start_time.elapsed() < STARTUP_TIMEOUT {
        if is_restore_served(restores, id).await {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
    Err(Error::UnknownOutcome(format!(
        "Restore {id} is complete, but some replicas did not open, or a shard did not confirm its new index, within {STARTUP_TIMEOUT:?}"
    )))
}

pub async fn list_restores(restores: &RestoreCoordinator) -> Result<Vec<RestoreInfo>> {
    let map = read_current_map(&restores.cluster).await?;
    let finished_infos = map
        .finished_restores
        .iter()
        .map(|(&id, finished)| async move {
            RestoreInfo {
                id,
                scope: finished.scope.clone(),
                outcome: (is_restore_served(restores, id).await).then(|| finished.outcome.clone()),
                progress: TransferProgress::default(),
            }
        });
    let mut infos = join_all(finished_infos).await;
    for (&id, restore) in &map.restores {
        let replicas: Vec<_> = restore.iter_replicas().collect();
        let report = collect_report(restores, restore.collection_id, &replicas).await;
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
    Ok(infos)
}

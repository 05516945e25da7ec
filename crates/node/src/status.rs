//! Descriptions of a collection that combine the map with reports from other nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_cluster::Cluster;
use liveshard_codebook::{CodebookManager, collect_estimated_recalls, requires_resized_codebook};
use liveshard_model::{
    CollectionClusterInfo, CollectionId, CollectionInfo, CollectionStatus, Error, GlobalShardId,
    MapVersion, NodeId, ReplicaState, Result, Statistics, TransferId, TransferProgress,
};
use liveshard_read::{ShardReader, read_statistics, resolve_confirmed_collection};
use liveshard_routing::{
    CollectionError, CollectionResult, ResolvedCollection, collect_reports, find_in_recent_map,
    get_local_replica, register_handler, require_collection,
};
use liveshard_transfer::Reconciler;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};

/// Collects the parts of a description that the map lacks.
pub(crate) struct StatusReporter {
    pub transport: Transport,
    pub cluster: Cluster,
    pub reconciler: Reconciler,
    pub reader: Arc<ShardReader>,
    pub codebooks: Arc<CodebookManager>,
}

/// Asks whether any replica of the collection on a node lacks an index of `map_version`.
#[derive(Serialize, Deserialize)]
struct IsIndexing {
    collection_id: CollectionId,
    map_version: MapVersion,
}

impl Rpc for IsIndexing {
    const NAME: &'static str = "node.is_indexing";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = bool;
}

#[derive(Serialize, Deserialize)]
struct GetTransferProgress;

impl Rpc for GetTransferProgress {
    const NAME: &'static str = "node.get_transfer_progress";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = BTreeMap<TransferId, TransferProgress>;
}

pub(crate) fn register_status_handlers(reporter: &Arc<StatusReporter>) {
    register_handler(&reporter.transport, reporter, report_indexing);
    register_handler(
        &reporter.transport,
        reporter,
        |reporter, GetTransferProgress| async move { reporter.reconciler.get_transfer_progress() },
    );
}

async fn report_indexing(reporter: Arc<StatusReporter>, request: IsIndexing) -> bool {
    let map = reporter.cluster.wait_for_version(request.map_version).await;
    map.collections
        .get(&request.collection_id)
        .is_some_and(|collection| {
            collection
                .shards
                .iter()
                .filter_map(|shard| get_local_replica(&reporter.reconciler, shard.key))
                .any(|replica| {
                    // The reconciler may not have processed this map yet.
                    replica.update_index_targets(map.version, collection);
                    replica.get_store().load_view().get_statistics().is_indexing
                })
        })
}

pub(crate) async fn collect_transfer_progress(
    transport: &Transport,
    target_ids: BTreeSet<NodeId>,
) -> BTreeMap<TransferId, TransferProgress> {
    let reports = collect_reports(transport, target_ids, GetTransferProgress).await;
    reports.into_iter().flatten().collect()
}

pub(crate) async fn get_collection_info(
    reporter: &StatusReporter,
    name: &str,
) -> Result<CollectionInfo> {
    loop {
        match describe_collection(
            reporter,
            resolve_confirmed_collection(&reporter.reader, name).await?,
        )
        .await
        {
            Ok(info) => return Ok(info),
            Err(CollectionError::Failed(error)) => return Err(error),
            // The collection has been deleted meanwhile.
            Err(CollectionError::StaleMap { .. }) => {}
        }
    }
}

async fn describe_collection(
    reporter: &StatusReporter,
    resolved: ResolvedCollection,
) -> CollectionResult<CollectionInfo> {
    let collection = &resolved.collection;
    let node_ids = collection
        .shards
        .iter()
        .flat_map(|shard| shard.list_node_ids())
        .collect();
    let indexing_reports = collect_reports(
        &reporter.transport,
        node_ids,
        IsIndexing {
            collection_id: collection.id,
            map_version: resolved.map_version,
        },
    );
    let (indexing_reports, estimated_recalls) = futures::join!(
        indexing_reports,
        collect_estimated_recalls(&reporter.codebooks, collection)
    );
    let statistics = match read_statistics(&reporter.reader, collection).await {
        Err(CollectionError::Failed(Error::Unavailable(_) | Error::Internal(_))) => None,
        result => Some(result?),
    };
    let is_training_pending = |statistics: &Statistics| {
        statistics
            .vector_counts
            .iter()
            .any(|(vector_name, &count)| {
                requires_resized_codebook(collection, vector_name, count)
                    || (reporter.codebooks).is_budget_pending(collection, vector_name, count)
            })
    };
    let status = match &statistics {
        None => CollectionStatus::Red,
        Some(statistics)
            if statistics.is_indexing
                || indexing_reports.contains(&true)
                || is_training_pending(statistics) =>
        {
            CollectionStatus::Yellow
        }
        Some(_) => CollectionStatus::Green,
    };
    Ok(CollectionInfo {
        status,
        config: collection.config.clone(),
        statistics,
        estimated_recalls,
    })
}

pub(crate) async fn get_collection_cluster_info(
    reporter: &StatusReporter,
    name: &str,
) -> Result<CollectionClusterInfo> {
    let map = find_in_recent_map(&reporter.cluster, |map| {
        require_collection(map, name).map(|_| map.clone())
    })
    .await?;
    let collection = require_collection(&map, name)?;
    let mut info = reporter
        .cluster
        .get_collection_cluster_info(&map, collection);
    for replica in &mut info.replicas {
        if replica.node_id == info.node_id && replica.state == ReplicaState::Active {
            let local_replica = get_local_replica(
                &reporter.reconciler,
                GlobalShardId {
                    collection_id: collection.id,
                    shard_id: replica.shard_id,
                },
            );
            replica.point_count = local_replica
                .map(|replica| replica.get_store().load_view().get_live_rows().len() as u64);
        }
    }
    let target_ids = info
        .transfers
        .iter()
        .map(|transfer| transfer.to_node_id)
        .collect();
    let progress = collect_transfer_progress(&reporter.transport, target_ids).await;
    for transfer in &mut info.transfers {
        transfer.progress = progress
            .get(&transfer.transfer_id)
            .copied()
            .unwrap_or_default();
    }
    Ok(info)
}

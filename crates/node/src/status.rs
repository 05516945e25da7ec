//! Descriptions of a collection that combine the map with reports from other nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_model::{
    CollectionClusterInfo, CollectionId, CollectionInfo, CollectionStatus, Error, MapVersion,
    NodeId, ReplicaState, Result, ShardKey, Statistics, TransferId, TransferProgress,
};
use liveshard_shard_map::Collection;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    codebook::{collect_estimated_recalls, is_codebook_outgrown},
    context::Context,
    read::{CollectStatistics, read_all_shards},
    target::{Target, TargetError, TargetResult, require_collection},
};

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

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

pub(crate) fn register_handlers(context: &Arc<Context>) {
    context.register_handler(report_indexing);
    context.register_handler(|context, GetTransferProgress| async move {
        context.reconciler.get_transfer_progress()
    });
}

async fn report_indexing(context: Arc<Context>, request: IsIndexing) -> bool {
    let map = context.cluster.wait_for_version(request.map_version).await;
    map.collections
        .get(&request.collection_id)
        .is_some_and(|collection| {
            collection
                .shards
                .iter()
                .filter_map(|shard| context.get_local_replica(shard.key))
                .any(|replica| {
                    // The reconciler may not have processed this map yet.
                    replica.update_index_targets(map.version, collection);
                    replica.get_store().load_view().get_statistics().is_indexing
                })
        })
}

/// Returns the responses of the nodes that answer in time.
pub(crate) async fn collect_reports<R: Rpc>(
    context: &Context,
    node_ids: BTreeSet<NodeId>,
    request: R,
) -> Vec<R::Response> {
    let calls = node_ids
        .into_iter()
        .map(|node_id| timeout(REPORT_TIMEOUT, context.transport.call(node_id, &request)));
    join_all(calls)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect()
}

pub(crate) async fn collect_transfer_progress(
    context: &Context,
    target_ids: BTreeSet<NodeId>,
) -> BTreeMap<TransferId, TransferProgress> {
    let reports = collect_reports(context, target_ids, GetTransferProgress).await;
    reports.into_iter().flatten().collect()
}

pub(crate) async fn read_statistics(
    context: &Context,
    collection: &Arc<Collection>,
) -> TargetResult<Statistics> {
    let target = Target::from_collection(collection.clone());
    let keys = collection.config.payload_schema.keys().cloned().collect();
    Ok(read_all_shards(context, &target, CollectStatistics(keys))
        .await?
        .into_iter()
        .sum())
}

pub(crate) async fn get_collection_info(context: &Context, name: &str) -> Result<CollectionInfo> {
    loop {
        match describe_target(context, context.resolve_confirmed_target(name).await?).await {
            Ok(info) => return Ok(info),
            Err(TargetError::Failed(error)) => return Err(error),
            // The collection has been deleted meanwhile.
            Err(TargetError::StaleMap { .. }) => {}
        }
    }
}

async fn describe_target(context: &Context, target: Target) -> TargetResult<CollectionInfo> {
    let collection = &target.collection;
    let node_ids = collection
        .shards
        .iter()
        .flat_map(|shard| shard.list_node_ids())
        .collect();
    let indexing_reports = collect_reports(
        context,
        node_ids,
        IsIndexing {
            collection_id: collection.id,
            map_version: target.map_version,
        },
    );
    let (indexing_reports, estimated_recalls) = futures::join!(
        indexing_reports,
        collect_estimated_recalls(context, collection)
    );
    let statistics = match read_statistics(context, collection).await {
        Err(TargetError::Failed(Error::Unavailable(_) | Error::Internal(_))) => None,
        result => Some(result?),
    };
    let is_training_pending = |statistics: &Statistics| {
        statistics
            .vector_counts
            .iter()
            .any(|(vector_name, &count)| is_codebook_outgrown(collection, vector_name, count))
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
    context: &Context,
    name: &str,
) -> Result<CollectionClusterInfo> {
    let map = context
        .find_in_recent_map(|map| require_collection(map, name).map(|_| map.clone()))
        .await?;
    let collection = require_collection(&map, name)?;
    let mut info = context
        .cluster
        .get_collection_cluster_info(&map, collection);
    for replica in &mut info.replicas {
        if replica.node_id == info.node_id && replica.state == ReplicaState::Active {
            let local_replica = context.get_local_replica(ShardKey {
                collection_id: collection.id,
                shard_id: replica.shard_id,
            });
            replica.point_count = local_replica
                .map(|replica| replica.get_store().load_view().get_live_rows().len() as u64);
        }
    }
    let target_ids = info
        .transfers
        .iter()
        .map(|transfer| transfer.to_node_id)
        .collect();
    let progress = collect_transfer_progress(context, target_ids).await;
    for transfer in &mut info.transfers {
        transfer.progress = progress
            .get(&transfer.transfer_id)
            .copied()
            .unwrap_or_default();
    }
    Ok(info)
}

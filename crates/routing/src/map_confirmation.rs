//! Keeps the parameters in a description current without a metadata quorum.
//!
//! An update is acknowledged once a node majority has stored it, and such a description needs a node
//! majority that knows no later one. See `journal/decisions/outdated-descriptions.md`.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_cluster::{Cluster, is_tie_after_removal};
use liveshard_model::{
    ClusterVersion, CollectionConfig, CollectionId, Error, MapVersion, NodeId, Result, Tagged,
};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{MetadataGroup, ShardMap};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    peer_calls::{collect_reports, register_handler},
    resolved_collection::ResolvedCollection,
};

const STORAGE_TIMEOUT: Duration = Duration::from_secs(20);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The parts of a map that hold a collection's parameters, and that define the node majority.
#[derive(PartialEq, Serialize, Deserialize)]
struct MapExcerpt {
    config: Option<CollectionConfig>,
    counted_node_ids: Vec<NodeId>,
    majority_change_version: Option<MapVersion>,
    metadata_group: MetadataGroup,
}

impl MapExcerpt {
    fn from_map(map: &ShardMap, collection_id: CollectionId) -> Self {
        let node_ids = map.nodes.keys().copied();
        Self {
            config: (map.collections.get(&collection_id))
                .filter(|_| !map.is_collection_hidden(collection_id))
                .map(|collection| collection.config.clone()),
            counted_node_ids: node_ids.filter(|&id| map.is_node_counted(id)).collect(),
            majority_change_version: map.find_majority_change_version(),
            metadata_group: MetadataGroup::clone(&map.metadata_group),
        }
    }
}

/// Since protocol version 4.
#[derive(Serialize, Deserialize)]
struct CompareMap {
    collection_id: CollectionId,
    version: MapVersion,
}

/// Has an excerpt if the responder's map is newer.
#[derive(Serialize, Deserialize)]
struct MapComparison(Option<Tagged<MapExcerpt>>);

impl Rpc for CompareMap {
    const NAME: &'static str = "node.compare_map";
    const CLASS: TrafficClass = TrafficClass::Query;
    /// `None` if the responder may have lost a map that it had stored.
    type Response = Option<MapComparison>;
}

async fn compare_map(cluster: Cluster, request: CompareMap) -> Option<MapComparison> {
    if cluster.may_have_rolled_back_map() {
        return None;
    }
    let map = cluster.load_map();
    Some(MapComparison((map.version > request.version).then(|| {
        Tagged(MapExcerpt::from_map(&map, request.collection_id))
    })))
}

/// Returns once a node majority has stored the update of map version `version`.
pub async fn wait_for_stored_update(
    transport: &Transport,
    cluster: &Cluster,
    version: MapVersion,
) -> Result<()> {
    let map = cluster.load_map();
    let is_sufficient = |ids: &BTreeSet<NodeId>| !is_tie_after_removal(&map, ids);
    match wait_for_stored_map(transport, &map, version, is_sufficient).await {
        true => Ok(()),
        false => Err(Error::UnknownOutcome(format!(
            "The collection changed, but a majority of the peers has not stored map version {version} \
             within {STORAGE_TIMEOUT:?}, so repeat the request"
        ))),
    }
}

/// Returns whether a node majority of `map` that satisfies `is_sufficient` has stored `version` in time.
pub async fn wait_for_stored_map(
    transport: &Transport,
    map: &ShardMap,
    version: MapVersion,
    is_sufficient: impl Fn(&BTreeSet<NodeId>) -> bool,
) -> bool {
    let request = &ConfirmStoredMap(version);
    let confirm_storage = |node_id| async move {
        let send_request = || transport.call(node_id, request);
        let response = Backoff::for_foreground().retry_operation(send_request, |_| true);
        response.await.is_ok()
    };
    let confirmation = collect_majority(map, confirm_storage, is_sufficient);
    timeout(STORAGE_TIMEOUT, confirmation).await == Ok(true)
}

/// Whether a node majority proves that `resolved` has every acknowledged update of its parameters.
pub async fn confirm_parameters(
    transport: &Transport,
    cluster: &Cluster,
    resolved: &ResolvedCollection,
) -> bool {
    let (map, collection_id) = (cluster.load_map(), resolved.collection.id);
    let excerpt = &MapExcerpt::from_map(&map, collection_id);
    let request = &CompareMap {
        collection_id,
        version: map.version,
    };
    let confirm_excerpt = |node_id| async move {
        let peer_version = transport.get_peer_status(node_id).protocol_version;
        if peer_version.is_some_and(|version| version < ClusterVersion::V4) {
            // Release 0.3.0 reports only the version of its map.
            let gauges = transport.probe_peer(node_id).await;
            return gauges.is_ok_and(|gauges| gauges.map_version <= request.version);
        }
        match transport.call(node_id, request).await {
            Ok(Some(MapComparison(newer))) => newer.is_none_or(|Tagged(newer)| newer == *excerpt),
            _ => false,
        }
    };
    excerpt.config.as_ref() == Some(&resolved.collection.config)
        && timeout(
            CONFIRMATION_TIMEOUT,
            collect_majority(&map, confirm_excerpt, |_| true),
        )
        .await
            == Ok(true)
}

/// Asks all nodes, and returns true once a node majority that satisfies `is_sufficient` has confirmed.
async fn collect_majority<F: Future<Output = bool>>(
    map: &ShardMap,
    request_confirmation: impl Fn(NodeId) -> F,
    is_sufficient: impl Fn(&BTreeSet<NodeId>) -> bool,
) -> bool {
    let mut responses = FuturesUnordered::new();
    for &node_id in map.nodes.keys() {
        let response = request_confirmation(node_id);
        responses.push(async move { response.await.then_some(node_id) });
    }
    let mut confirmed_ids = BTreeSet::new();
    while let Some(node_id) = responses.next().await {
        confirmed_ids.extend(node_id);
        if map.has_node_majority(|id| confirmed_ids.contains(&id)) && is_sufficient(&confirmed_ids)
        {
            return true;
        }
    }
    false
}

/// Returns the node's id once it cannot use an older map, even after a restart.
#[derive(Serialize, Deserialize)]
struct ConfirmStoredMap(pub MapVersion);

impl Rpc for ConfirmStoredMap {
    const NAME: &'static str = "node.confirm_stored_map";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = NodeId;
}

async fn confirm_stored_map(cluster: Cluster, request: ConfirmStoredMap) -> NodeId {
    cluster.wait_for_version(request.0).await;
    cluster.wait_until_map_is_cached().await;
    cluster.get_node_id()
}

/// Returns the ids of the members that may use an older map than `map`, and so may lack its pending
/// rebinds or answer the heartbeats of the nodes that it has removed.
pub async fn list_unconfirmed_nodes(transport: &Transport, map: &ShardMap) -> Vec<u64> {
    let node_ids = map.nodes.keys().copied().collect();
    let confirmed_ids = collect_reports(transport, node_ids, ConfirmStoredMap(map.version)).await;
    (map.nodes.keys())
        .filter(|id| !confirmed_ids.contains(id))
        .map(|id| id.0)
        .collect()
}

pub fn register_map_handlers(transport: &Transport, cluster: &Cluster) {
    register_handler(transport, cluster, confirm_stored_map);
    register_handler(transport, cluster, compare_map);
}

//! Keeps the map of a node from spreading after the metadata group may have continued without that
//! node (G8). See `journal/bugs/membership/abandoned-join-forks-map.md`.
//!
//! Before a metadata replica relies on an announced removal, all reachable nodes durably stop
//! fetching maps from that node. The record is an empty file that is named after the node id. An
//! unreachable node, or one that joined in them, may have the same versions, so the leader skips them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
use liveshard_model::{MapVersion, NodeId, Result};
use liveshard_runtime::Runtime;
use liveshard_shard_map::spans_recovery;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, Membership,
    distribution::fetch_update,
    map_store::{MapStore, MapUpdate},
    metadata::Voter,
    removal_markers::{Marker, create_marker},
};

const DIRECTORY: &str = "metadata/ignored-peers";
/// After it, a node with a slow or hung disk answers with only the record in its memory.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = WRITE_TIMEOUT.saturating_mul(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct IgnoreMaps(NodeId);

impl Rpc for IgnoreMaps {
    const NAME: &'static str = "cluster.ignore_maps";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// Returns `MapStore::ignored_peers`.
#[derive(Serialize, Deserialize)]
struct ListIgnoredPeers;

impl Rpc for ListIgnoredPeers {
    const NAME: &'static str = "cluster.list_ignored_peers";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = BTreeMap<NodeId, MapVersion>;
}

fn get_marker_path(node_id: NodeId) -> PathBuf {
    Path::new(DIRECTORY).join(node_id.to_string())
}

pub(crate) async fn read_ignored_peers(runtime: &Runtime) -> BTreeSet<NodeId> {
    let listing = (runtime.get_disk().list_directory(Path::new(DIRECTORY))).await;
    if let Err(error) = &listing
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(%error, "cannot list {DIRECTORY}");
    }
    (listing.into_iter().flatten())
        .filter_map(|entry| entry.name.parse().map(NodeId).ok())
        .collect()
}

pub(crate) fn register_handler(runtime: &Runtime, transport: &Transport, store: &Arc<MapStore>) {
    let source = store.clone();
    transport.register_handler(move |_, ListIgnoredPeers| {
        std::future::ready(source.ignored_peers.lock().clone())
    });
    let (runtime, store) = (runtime.clone(), store.clone());
    transport.register_handler(move |_, IgnoreMaps(node_id)| {
        let version = store.get_received_version();
        store.ignored_peers.lock().entry(node_id).or_insert(version);
        let (runtime, path) = (runtime.clone(), get_marker_path(node_id));
        async move { _ = timeout(WRITE_TIMEOUT, create_marker(&runtime, &path)).await }
    });
}

impl Membership {
    /// Whether the metadata group may have lost versions after `applied_version`. Only the maps of all
    /// members rule that out, including the ignored ones: another node may have joined in those versions.
    pub(crate) fn needs_version_skip(&self, applied_version: MapVersion) -> bool {
        let ignored_peers = self.store.ignored_peers.lock().clone();
        let map = self.store.load_received_map();
        let may_have_lost_versions = |node_id| {
            let status = self.transport.get_peer_status(node_id);
            !status.is_reachable || status.gauges.map_version > map.version
        };
        (ignored_peers.values()).any(|&version| !spans_recovery(version, applied_version))
            && map.nodes.keys().copied().any(may_have_lost_versions)
    }
}

impl Voter {
    /// Returns whether this node has learned, in the current term, which peers a quorum ignores. It may
    /// have missed an announcement. If a version was lost, each quorum has one of the voters that
    /// committed it, and those that remain have forgotten it and relied on the announcement.
    pub(crate) async fn collect_ignored_peers(&self) -> bool {
        let status = self.group.get_status();
        if self.inspected_term.load(Ordering::SeqCst) == status.term {
            return true;
        }
        let configuration = &status.effective_configuration;
        let calls = configuration.list_voters().map(|voter| {
            let call = self
                .membership
                .transport
                .call(voter.node_id, &ListIgnoredPeers);
            timeout(CALL_TIMEOUT, call).map(move |response| (voter, response))
        });
        let mut responses = FuturesUnordered::from_iter(calls);
        let mut inspected_voters = BTreeSet::new();
        while let Some((voter, response)) = responses.next().await {
            let Ok(Ok(peers)) = response else { continue };
            let mut ignored_peers = self.membership.store.ignored_peers.lock();
            for (node_id, version) in peers {
                ignored_peers.entry(node_id).or_insert(version);
            }
            inspected_voters.insert(voter);
            if configuration.is_quorum(|voter| inspected_voters.contains(&voter)) {
                self.inspected_term.store(status.term, Ordering::SeqCst);
                return self.group.get_status().term == status.term;
            }
        }
        false
    }
}

impl Cluster {
    /// Returns whether every reachable node whose release can do so ignores the maps of `node_id`.
    pub(crate) async fn ignore_maps_everywhere(&self, node_id: NodeId) -> bool {
        let (membership, request) = (&self.membership, IgnoreMaps(node_id));
        let calls = (membership.list_reachable_nodes().into_iter())
            .map(|recipient_id| membership.transport.call(recipient_id, &request));
        matches!(timeout(CALL_TIMEOUT, try_join_all(calls)).await, Ok(Ok(_)))
    }

    pub(crate) async fn verify_ignored_peers(self) {
        let ignored_peers = &self.membership.store.ignored_peers;
        loop {
            sleep(CHECK_INTERVAL).await;
            let node_ids = Vec::from_iter(ignored_peers.lock().keys().copied());
            for node_id in node_ids {
                match self.verify_ignored_peer(node_id).await {
                    Ok(true) => {
                        ignored_peers.lock().remove(&node_id);
                        self.remove_marker(&get_marker_path(node_id)).await;
                    }
                    Ok(false) => {}
                    Err(error) => tracing::warn!(%node_id, %error, "cannot verify the peer's map"),
                }
            }
        }
    }

    /// Returns whether `node_id` is removed, has the current map, or leads a recovered group. Replaces it
    /// if it has a version that the metadata group has lost.
    async fn verify_ignored_peer(&self, node_id: NodeId) -> Result<bool> {
        if self.load_map().is_node_removed(node_id) {
            self.wait_until_map_is_cached().await;
            return Ok(true);
        }
        if self.is_node_reachable(node_id)
            && let Some(MapUpdate::Snapshot(peer_map)) =
                fetch_update(&self.membership.transport, node_id, MapVersion(0)).await
        {
            // A recovery keeps only the nodes whose maps it has compared, and the voters of the local
            // map can no longer confirm a version.
            if peer_map.is_recovered_from(&self.load_map())
                && peer_map.nodes.contains_key(&self.get_node_id())
                && self.membership.confirm_leadership(node_id).await
            {
                return Ok(true);
            }
            let map = self.read_linearizable_map().await?;
            if peer_map == map {
                return Ok(true);
            }
            if peer_map.version >= map.version {
                tracing::error!(%node_id, %peer_map.version, "replacing a peer with a forked map");
                self.resume_removal(node_id, &Marker::Join).await?;
            }
        }
        Ok(false)
    }
}

//! Peers and replicas, as the REST interface reports them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;

use crate::{client::NodeClient, recorder::COLLECTION_PATH};

pub const REPLICA_COUNT: usize = 3;
const MIN_METADATA_VOTER_COUNT: usize = 3;

#[derive(Debug, Deserialize)]
pub struct Placement {
    peer_id: u64,
    pub shard_count: u32,
    local_shards: Vec<Replica>,
    remote_shards: Vec<Replica>,
    pub shard_transfers: Vec<Value>,
}

#[derive(Debug, Deserialize)]
struct Replica {
    shard_id: u32,
    /// `None` for a local replica.
    peer_id: Option<u64>,
    state: String,
}

impl Placement {
    pub fn list_peer_ids(&self, shard_id: u32, state: &str) -> Vec<u64> {
        (self.local_shards.iter().chain(&self.remote_shards))
            .filter(|replica| replica.shard_id == shard_id && replica.state == state)
            .map(|replica| replica.peer_id.unwrap_or(self.peer_id))
            .collect()
    }

    pub fn get_peer_id(&self) -> u64 {
        self.peer_id
    }
}

pub async fn fetch_placement(node: &NodeClient) -> Result<Placement> {
    let path = format!("{COLLECTION_PATH}/cluster");
    Ok(serde_json::from_value(node.get_result(&path).await?)?)
}

/// Succeeds if the cluster consists of exactly `nodes`, and would tolerate the loss of any disk.
pub async fn check_health(nodes: &[NodeClient]) -> Result<()> {
    let (mut own_ids, mut listed_ids) = (BTreeSet::new(), BTreeSet::new());
    for node in nodes {
        let cluster = check_node_health(node).await;
        let cluster = cluster.with_context(|| format!("{} is not healthy", node.url))?;
        own_ids.insert(cluster.peer_id);
        listed_ids.extend(cluster.peers.into_keys());
    }
    ensure!(
        own_ids.len() == nodes.len() && own_ids == listed_ids,
        "{} nodes have the ids {own_ids:?} and list the peers {listed_ids:?}",
        nodes.len()
    );
    Ok(())
}

#[derive(Debug, Deserialize)]
struct Cluster {
    peer_id: u64,
    peers: BTreeMap<u64, Peer>,
}

#[derive(Debug, Deserialize)]
struct Peer {
    reachable: bool,
    is_voter: bool,
}

async fn check_node_health(node: &NodeClient) -> Result<Cluster> {
    let cluster: Cluster = serde_json::from_value(node.get_result("/cluster").await?)?;
    let voter_count = cluster.peers.values().filter(|peer| peer.is_voter).count();
    ensure!(
        voter_count >= MIN_METADATA_VOTER_COUNT
            && voter_count % 2 == 1
            && cluster.peers.values().all(|peer| peer.reachable),
        "a peer is unreachable or a metadata voter is missing: {cluster:?}"
    );
    let existence = node
        .get_result(&format!("{COLLECTION_PATH}/exists"))
        .await?;
    if existence["exists"] == true {
        let placement = fetch_placement(node).await?;
        for shard_id in 0..placement.shard_count {
            ensure!(
                placement.list_peer_ids(shard_id, "Active").len() >= REPLICA_COUNT
                    && placement.list_peer_ids(shard_id, "Dead").is_empty(),
                "shard {shard_id} lacks a replica: {placement:?}"
            );
        }
    }
    Ok(cluster)
}

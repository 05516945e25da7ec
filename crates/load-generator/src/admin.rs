//! REST requests that manage and observe the benchmark's collection.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_local_cluster::{LocalNode, NodeEnvironment, wait_until};
use reqwest::Method;
use serde::Deserialize;
use serde_json::Value;

use crate::COLLECTION_NAME;
use crate::options::CollectionOptions;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
pub struct Replica {
    pub shard_id: u32,
    #[serde(default)]
    pub peer_id: u64,
    state: String,
}

impl Replica {
    pub fn is_active(&self) -> bool {
        self.state == "Active"
    }
}

#[derive(Deserialize)]
pub struct Transfer {
    pub shard_id: u32,
    pub from: u64,
    pub to: u64,
    pub comment: Option<String>,
    /// Only liveshard reports this field and the following ones.
    stage: Option<String>,
    #[serde(default)]
    pub staged_bytes: u64,
    #[serde(default)]
    pub total_bytes: u64,
}

impl Transfer {
    pub fn is_queued(&self) -> bool {
        self.stage.as_deref() == Some("queued")
    }
}

/// The collection's replicas and transfers, as known to the node `peer_id`.
#[derive(Deserialize)]
pub struct Placement {
    pub peer_id: u64,
    local_shards: Vec<Replica>,
    remote_shards: Vec<Replica>,
    pub shard_transfers: Vec<Transfer>,
}

impl Placement {
    pub fn from_json(json: Value) -> Result<Self> {
        let mut placement: Self = serde_json::from_value(json)?;
        for replica in &mut placement.local_shards {
            replica.peer_id = placement.peer_id;
        }
        Ok(placement)
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.local_shards.iter().chain(&self.remote_shards)
    }

    pub fn count_missing_replicas(
        &self,
        collection: &CollectionOptions,
        excluded_peer_ids: &[u64],
    ) -> usize {
        let active_counts = self
            .iter_replicas()
            .filter(|replica| replica.is_active() && !excluded_peer_ids.contains(&replica.peer_id))
            .counts_by(|replica| replica.shard_id);
        (0..collection.shard_count.get())
            .map(|shard_id| active_counts.get(&shard_id).copied().unwrap_or(0))
            .map(|count| collection.replication_factor.get().saturating_sub(count))
            .sum()
    }

    pub fn format_progress(&self, missing_count: usize) -> String {
        let transfers = &self.shard_transfers;
        let progress = transfers.iter().find_map(|transfer| {
            Some(format!(
                " (shard {}: {})",
                transfer.shard_id,
                transfer.comment.as_ref()?
            ))
        });
        format!(
            "{missing_count} replicas missing, {} transfers{}",
            transfers.len(),
            progress.unwrap_or_default()
        )
    }

    pub fn count_peer_replicas(&self, peer_id: u64) -> usize {
        self.iter_replicas()
            .filter(|replica| replica.peer_id == peer_id)
            .count()
    }
}

/// Returns each node's view of the collection, by node index.
pub async fn list_placements(admins: &[AdminClient]) -> Result<Vec<Placement>> {
    try_join_all(admins.iter().map(AdminClient::get_placement)).await
}

/// Returns the index of the first node with the most replicas.
pub fn find_fullest_node(placements: &[Placement]) -> usize {
    (placements.iter())
        .position_min_by_key(|placement| Reverse(placement.count_peer_replicas(placement.peer_id)))
        .expect("the cluster has nodes")
}

/// Returns one client per node, once every node lists all `nodes` as its peers.
pub async fn connect_to_nodes(
    nodes: &[LocalNode<impl NodeEnvironment>],
    api_key: Option<&str>,
) -> Result<Vec<AdminClient>> {
    let mut admins = Vec::new();
    for node in nodes {
        let admin = AdminClient::new(&node.get_http_url(), api_key)?;
        wait_until(
            "all nodes to join",
            JOIN_TIMEOUT,
            POLL_INTERVAL,
            async || Ok(admin.list_peer_ids().await?.len() == nodes.len()),
        )
        .await?;
        admins.push(admin);
    }
    Ok(admins)
}

/// The REST interface of one node.
#[derive(Clone)]
pub struct AdminClient {
    client: reqwest::Client,
    base_url: String,
    collection_name: &'static str,
    timeout: Option<Duration>,
}

impl AdminClient {
    pub fn new(base_url: &str, api_key: Option<&str>) -> Result<Self> {
        let mut headers = reqwest::header::HeaderMap::new();
        if let Some(key) = api_key {
            headers.insert("api-key", key.parse().context("invalid --api-key")?);
        }
        let mut builder = reqwest::Client::builder().no_proxy();
        if base_url.starts_with("http://") {
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            client: builder.default_headers(headers).build()?,
            base_url: base_url.trim_end_matches('/').into(),
            collection_name: COLLECTION_NAME,
            timeout: Some(REQUEST_TIMEOUT),
        })
    }

    pub fn with_collection(self, collection_name: &'static str) -> Self {
        Self {
            collection_name,
            ..self
        }
    }

    pub fn without_timeout(self) -> Self {
        Self {
            timeout: None,
            ..self
        }
    }

    /// Returns the `result` field of a successful response.
    pub async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Value> {
        let url = format!("{}{path}", self.base_url);
        let mut request = self.client.request(method.clone(), &url);
        if let Some(timeout) = self.timeout {
            request = request.timeout(timeout);
        }
        if let Some(body) = body {
            request = request.json(&body);
        }
        let response = request
            .send()
            .await
            .with_context(|| format!("{method} {url} failed"))?;
        let status = response.status();
        ensure!(
            status.is_success(),
            "{method} {url} returned {status}: {}",
            response.text().await?
        );
        let mut envelope: serde_json::Map<String, Value> = response.json().await?;
        envelope
            .remove("result")
            .with_context(|| format!("{method} {url} returned no result"))
    }

    pub async fn send_collection_request(
        &self,
        method: Method,
        path_suffix: &str,
        body: Option<Value>,
    ) -> Result<Value> {
        self.send_request(
            method,
            &format!("/collections/{}{path_suffix}", self.collection_name),
            body,
        )
        .await
    }

    pub async fn get_collection_info(&self) -> Result<Value> {
        self.send_collection_request(Method::GET, "", None).await
    }

    pub async fn get_placement(&self) -> Result<Placement> {
        Placement::from_json(
            self.send_collection_request(Method::GET, "/cluster", None)
                .await?,
        )
    }

    pub async fn set_optimizer_parameter(&self, name: &str, value: u64) -> Result<()> {
        let body = serde_json::json!({ "optimizers_config": { name: value } });
        self.send_collection_request(Method::PATCH, "", Some(body))
            .await
            .map(drop)
    }

    pub async fn get_metadata_leader_id(&self) -> Result<u64> {
        let cluster = self.send_request(Method::GET, "/cluster", None).await?;
        let leader_id = cluster["raft_info"]["leader"].as_u64();
        leader_id.with_context(|| format!("no leader in {cluster}"))
    }

    pub async fn list_peer_ids(&self) -> Result<Vec<u64>> {
        let cluster = self.send_request(Method::GET, "/cluster", None).await?;
        let peers = cluster["peers"]
            .as_object()
            .with_context(|| format!("no peers in {cluster}"))?;
        peers.keys().map(|peer_id| Ok(peer_id.parse()?)).collect()
    }
}

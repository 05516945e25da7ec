//! The source collection, through each of its peers that the operator has named.
//!
//! A peer of Qdrant reads its own replica of a shard if it has one. Through another peer, two things
//! are invisible: a point on a minority of the replicas, and the exact value of an integer from 2^63.

use std::{collections::BTreeMap, iter::once, num::NonZeroUsize};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_model::ClusterVersion;
use reqwest::Url;
use serde_json::Value;

use crate::{
    collection::{Consistency, RemoteCollection},
    schema::{declare_stored_datatypes, list_vectors},
};

pub struct Source {
    /// Through `--source-url`.
    pub collection: RemoteCollection,
    /// Through each `--source-peer-url`.
    pub peers: Vec<RemoteCollection>,
    pub is_liveshard: bool,
    pub allows_exact_counts: bool,
    /// The parameter, if one is set, with which a peer can answer from another peer's replica.
    fan_out_parameter: Option<&'static str>,
    /// For each peer without a URL, the highest number of replicas among its shards.
    unnamed_peers: BTreeMap<u64, usize>,
    batch_size: NonZeroUsize,
}

impl Source {
    pub async fn inspect_collection(
        collection: RemoteCollection,
        peer_urls: Vec<Url>,
        batch_size: NonZeroUsize,
    ) -> Result<Self> {
        let (client, info) = (collection.get_client(), collection.fetch_info().await?);
        let strict_mode = &info["config"]["strict_mode_config"];
        let open_peer =
            |url| RemoteCollection::new(client.with_base_url(url), collection.get_name());
        let mut source = Self {
            peers: peer_urls.into_iter().map(open_peer).collect(),
            is_liveshard: client.is_liveshard().await?,
            allows_exact_counts: strict_mode["enabled"] != true
                || strict_mode["search_allow_exact"] != false,
            fan_out_parameter: None,
            unnamed_peers: BTreeMap::new(),
            collection,
            batch_size,
        };
        if !source.is_liveshard {
            source.unnamed_peers = source.list_unnamed_peers().await?;
            source.fan_out_parameter = ["read_fan_out_factor", "read_fan_out_delay_ms"]
                .into_iter()
                .find(|key| info["config"]["params"][key].as_u64() > Some(0));
        }
        Ok(source)
    }

    /// Returns the collection's description, with the datatypes that it stores.
    pub async fn fetch_info(&self) -> Result<Value> {
        let mut info = self.collection.fetch_info().await?;
        let has_float16 =
            (list_vectors(&info).iter()).any(|(_, params)| params["datatype"] == "float16");
        let mut ignores_float16 = false;
        // The releases before 0.4.0 have no warning that names such vectors.
        if self.is_liveshard && has_float16 {
            let client = self.collection.get_client();
            let overview: Value = (client.fetch_resource(&["cluster", "overview"]).await)
                .context("cannot read the cluster version, on which the stored datatype depends")?;
            ignores_float16 =
                overview["cluster_version"].as_u64() < Some(ClusterVersion::V4.0.into());
        }
        declare_stored_datatypes(&mut info, ignores_float16);
        Ok(info)
    }

    /// Returns the remedy if a peer without a URL has a shard with at least `min_replica_count` replicas.
    pub fn describe_missing_urls(&self, min_replica_count: usize) -> Option<String> {
        let peers = self
            .unnamed_peers
            .iter()
            .filter(|(_, count)| **count >= min_replica_count);
        let peer_ids = peers.map(|(id, _)| id).collect_vec();
        (!peer_ids.is_empty())
            .then(|| format!("Pass --source-peer-url for each of Qdrant's peers {peer_ids:?}"))
    }

    /// Returns the reason why some replica may have a point that no count includes.
    pub fn describe_uncounted_replicas(&self) -> Option<String> {
        if let Some(key) = self.fan_out_parameter {
            return Some(format!(
                "the source has `{key}` set, so a peer may answer from another peer's replica. Set it to 0 in Qdrant"
            ));
        }
        // Qdrant returns the minimum and the upper median, which is the maximum of two counts.
        let remedy = self.describe_missing_urls(if self.allows_exact_counts { 3 } else { 2 })?;
        Some(format!(
            "a point on a minority of the source's replicas is visible only through their peers. {remedy}"
        ))
    }

    pub async fn count_points(&self) -> Result<u64> {
        self.count_through_peer(&self.collection).await
    }

    /// Returns the lowest and the highest count that any named peer reports.
    pub async fn count_through_all_peers(&self) -> Result<(u64, u64)> {
        let counts =
            try_join_all(self.iter_peers().map(|peer| self.count_through_peer(peer))).await?;
        Ok(counts
            .into_iter()
            .minmax()
            .into_option()
            .expect("--source-url names a peer"))
    }

    async fn count_through_peer(&self, peer: &RemoteCollection) -> Result<u64> {
        if self.allows_exact_counts {
            return peer.count_points(Consistency::One).await;
        }
        let (mut point_count, mut offset) = (0, None);
        loop {
            let page = peer.scroll_points(offset, self.batch_size, false).await?;
            point_count += page.points.len() as u64;
            offset = page.next_page_offset;
            if offset.is_none() {
                return Ok(point_count);
            }
        }
    }

    fn iter_peers(&self) -> impl Iterator<Item = &RemoteCollection> {
        once(&self.collection).chain(&self.peers)
    }

    async fn list_unnamed_peers(&self) -> Result<BTreeMap<u64, usize>> {
        let infos =
            try_join_all(self.iter_peers().map(RemoteCollection::fetch_cluster_info)).await?;
        let list_replicas = |key: &str| infos[0][key].as_array().into_iter().flatten();
        let get_shard_id = |replica: &Value| replica["shard_id"].as_u64();
        let replica_counts = (list_replicas("local_shards").chain(list_replicas("remote_shards")))
            .counts_by(get_shard_id);
        let peers = list_replicas("remote_shards")
            .filter(|replica| {
                infos
                    .iter()
                    .all(|info| info["peer_id"] != replica["peer_id"])
            })
            .filter_map(|replica| {
                Some((
                    replica["peer_id"].as_u64()?,
                    replica_counts[&get_shard_id(replica)],
                ))
            });
        Ok(peers.into_grouping_map().max().into_iter().collect())
    }
}

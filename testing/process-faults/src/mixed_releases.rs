//! Compares the hits of an unchanged collection before and during a rolling upgrade.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use liveshard_testkit::{ClusterOptions, LocalCluster};
use rand::{Rng, SeedableRng, rngs::StdRng};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    client::NodeClient,
    retry::retry_until_success,
    upgrade::{Release, ReleaseLauncher},
};

const NODE_COUNT: usize = 3;
const POINT_COUNT: usize = 30_000;
const UPSERT_LEN: usize = 2_000;
const DIMENSION: usize = 32;
const QUERY_COUNT: usize = 60;

/// The distance and the replication factor of each collection. With two replicas, the shards form three
/// groups, whose searches have a probe plan.
const COLLECTIONS: [(&str, usize); 2] = [("Cosine", 2), ("Dot", 3)];

/// Returns how many of the searches found other hits after all nodes but one were upgraded, and the
/// number of searches.
pub async fn count_changed_searches(
    directory: &Path,
    previous_binary_path: &Path,
    binary_path: &Path,
) -> Result<(usize, usize)> {
    let launcher = Arc::new(ReleaseLauncher::new(previous_binary_path, binary_path));
    let options = ClusterOptions::new(directory, NODE_COUNT);
    let mut cluster = LocalCluster::start_nodes(launcher.clone(), options).await?;
    let mut clients = Vec::new();
    for node in cluster.get_nodes() {
        clients.push(NodeClient::new(node.get_http_url())?.with_long_timeout());
    }
    for (distance, replication_factor) in COLLECTIONS {
        load_collection(&clients[0], distance, replication_factor).await?;
    }
    let expected_hits = search_collections(&clients[0]).await?;
    for (index, node) in cluster.get_nodes_mut().iter_mut().enumerate().skip(1) {
        node.terminate_process().await?;
        launcher.set_release(index, Release::Current);
        node.start_process()?;
        node.wait_until_ready().await?;
    }
    let (mut changed_count, mut search_count) = (0, 0);
    for client in &clients {
        let hits = search_collections(client).await?;
        changed_count += (hits.iter().zip(&expected_hits))
            .filter(|(actual, expected)| actual != expected)
            .count();
        search_count += hits.len();
    }
    Ok((changed_count, search_count))
}

fn generate_vector(random: &mut StdRng) -> Vec<f32> {
    Vec::from_iter((0..DIMENSION).map(|_| random.random_range(-1.0..1.0)))
}

async fn load_collection(
    client: &NodeClient,
    distance: &str,
    replication_factor: usize,
) -> Result<()> {
    let path = format!("/collections/{distance}");
    let params = json!({
        "vectors": {"size": DIMENSION, "distance": distance},
        "shard_number": 3,
        "replication_factor": replication_factor,
    });
    client.send_request(Method::PUT, &path, &params).await?;
    let index = json!({"field_name": "class", "field_schema": "integer"});
    (client.send_request(Method::PUT, &format!("{path}/index?wait=true"), &index)).await?;
    let mut random = StdRng::seed_from_u64(1);
    for start in (0..POINT_COUNT).step_by(UPSERT_LEN) {
        let points = Vec::from_iter((start..start + UPSERT_LEN).map(|id| {
            json!({"id": id, "vector": generate_vector(&mut random), "payload": {"class": id % 20}})
        }));
        let (path, body) = (
            format!("{path}/points?wait=true"),
            json!({"points": points}),
        );
        client.send_request(Method::PUT, &path, &body).await?;
    }
    Ok(())
}

/// Returns the ids that each search finds, once the collections are indexed.
async fn search_collections(client: &NodeClient) -> Result<Vec<Vec<Value>>> {
    let mut results = Vec::new();
    for (distance, _) in COLLECTIONS {
        let path = format!("/collections/{distance}");
        retry_until_success(|| async {
            let info = client.get_result(&path).await?;
            ensure!(info["status"] == "green", "{path} is {}", info["status"]);
            Ok(())
        })
        .await?;
        let mut random = StdRng::seed_from_u64(2);
        for query_index in 0..QUERY_COUNT {
            let class_count = [20, 12, 3][query_index % 3];
            let condition = json!({"key": "class", "range": {"lt": class_count}});
            let request = json!({
                "query": generate_vector(&mut random),
                "filter": (class_count < 20).then(|| json!({"must": [condition]})),
                "limit": 10 + 20 * (query_index % 2),
                // A low effort misses many neighbors, so any other order of the probes changes the hits.
                "params": {"hnsw_ef": (query_index % 5 > 0).then_some(16)},
            });
            let path = format!("{path}/points/query");
            let result = client.send_request(Method::POST, &path, &request).await?;
            let hits = result["points"].as_array().into_iter().flatten();
            results.push(Vec::from_iter(hits.map(|hit| hit["id"].clone())));
        }
    }
    ensure!(results.iter().all(|ids| ids.len() >= 10), "too few hits");
    Ok(results)
}

//! Extreme legal requests to real processes.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use clap::ValueEnum;
use itertools::Itertools;
use liveshard_bench::extreme::{ExtremeClient, Outcome, RequestKind};
use liveshard_testkit::{
    ClusterOptions, EnvironmentOptions, FaultCluster, LiveshardLauncher, wait_until,
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

const MEMORY_LIMIT_BYTES: u64 = 2 << 30;

async fn start_cluster(node_count: usize, has_memory_cgroups: bool) -> (TempDir, FaultCluster) {
    let directory = TempDir::new().unwrap();
    let launcher = LiveshardLauncher {
        binary_path: std::env::var("LIVESHARD_BINARY")
            .unwrap_or(env!("CARGO_BIN_EXE_liveshard").into())
            .into(),
        extra_arguments: Vec::new(),
    };
    let options = ClusterOptions::new(directory.path(), node_count);
    let environment_options = EnvironmentOptions {
        has_memory_cgroups,
        ..EnvironmentOptions::default()
    };
    (
        directory,
        FaultCluster::start_nodes_in_environments(Arc::new(launcher), options, environment_options)
            .await
            .unwrap(),
    )
}

fn limit_memory(cluster: &FaultCluster, limit_bytes: u64) {
    for node in cluster.get_nodes() {
        node.get_environment()
            .get_memory_cgroup()
            .unwrap()
            .limit_memory(limit_bytes)
            .unwrap();
    }
}

/// Returns the status. `path` is relative to the collection `c`.
async fn send_request(
    client: &reqwest::Client,
    node_url: &str,
    method: Method,
    path: &str,
    body: &Value,
) -> u16 {
    let request = client.request(method, format!("{node_url}/collections/c{path}"));
    let mut response = request.json(body).send().await.unwrap();
    while let Ok(Some(_)) = response.chunk().await {}
    response.status().as_u16()
}

/// Each task and job of a request keeps its reservation, so this also shows that all have ended.
async fn wait_until_memory_is_released(cluster: &FaultCluster) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for node in cluster.get_nodes() {
        let url = format!("{}/metrics", node.get_http_url());
        let is_released = async || {
            let metrics = client.get(&url).send().await?.text().await?;
            Ok(metrics.contains("\nliveshard_reserved_memory_bytes 0\n"))
        };
        let (timeout, interval) = (Duration::from_mins(1), Duration::from_millis(20));
        wait_until(
            "the release of all reserved memory",
            timeout,
            interval,
            is_released,
        )
        .await
        .unwrap();
    }
}

/// The first round sends each request at its full size, and the second more copies of a random size.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root and the memory cgroup controller"]
async fn under_a_memory_limit_each_request_succeeds_or_is_refused_with_its_limit() {
    let seed = std::env::var("SEED").map_or(1, |text| text.parse().unwrap());
    let mut kinds = match std::env::var("REQUESTS") {
        Ok(names) => names
            .split(',')
            .map(|name| RequestKind::from_str(name, false).unwrap())
            .collect(),
        Err(_) => RequestKind::value_variants().to_vec(),
    };
    let (mut rng, (_directory, mut cluster)) =
        (SmallRng::seed_from_u64(seed), start_cluster(3, true).await);
    limit_memory(&cluster, MEMORY_LIMIT_BYTES);
    let mut client = ExtremeClient::new(&cluster).unwrap();
    for is_full_size in [true, false] {
        kinds.shuffle(&mut rng);
        for &kind in &kinds {
            let scale = if is_full_size {
                1.0
            } else {
                rng.random_range(0.15..1.0_f64).powi(2)
            };
            let mut request = kind.build_request(scale);
            if !is_full_size {
                request.copy_count += rng.random_range(3..16);
            }
            let description = format!(
                "seed {seed}: {} x {kind:?} at scale {scale:.3}",
                request.copy_count
            );
            let loading = client.load_dataset(&request).await;
            cluster.check_processes().and(loading).expect(&description);
            let start_time = Instant::now();
            let outcomes = client
                .send_copies(&request, rng.random_range(0..3))
                .await
                .unwrap();
            let groups = outcomes
                .iter()
                .into_group_map_by(|&outcome| std::mem::discriminant(outcome));
            let summary = groups
                .values()
                .map(|group| format!("{} x {:?}", group.len(), group[0]))
                .join(", ");
            println!("{description}, {:.1?}: {summary}", start_time.elapsed());
            cluster.check_processes().expect(&description);
            let has_failure = outcomes
                .iter()
                .any(|outcome| matches!(outcome, Outcome::Failure(_)));
            assert!(!has_failure, "{description}: {summary}");
        }
    }
    wait_until_memory_is_released(&cluster).await;
    cluster.check_processes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_and_oversized_reads_end_on_every_node() {
    let (_directory, cluster) = start_cluster(3, false).await;
    let mut client = ExtremeClient::new(&cluster).unwrap();
    for (kind, expected_text) in [
        (RequestKind::ExpiringBatch, "timeout of 1s"),
        (RequestKind::ExpiringGrpcCalls, ""),
        (RequestKind::Groups, "422"),
    ] {
        let request = kind.build_request(1.0);
        client.load_dataset(&request).await.unwrap();
        for outcome in client.send_copies(&request, 0).await.unwrap() {
            assert!(
                matches!(&outcome, Outcome::Refusal(text) if text.contains(expected_text))
                    || outcome == Outcome::Success && expected_text.is_empty(),
                "{kind:?}: {outcome:?}"
            );
        }
        wait_until_memory_is_released(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root and the memory cgroup controller"]
async fn filters_on_many_shards_stay_within_the_memory_limit() {
    let (_directory, mut cluster) = start_cluster(1, true).await;
    limit_memory(&cluster, MEMORY_LIMIT_BYTES);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = cluster.get_nodes()[0].get_http_url();
    let points = (0..5_000)
        .map(|id| json!({"id": id, "vector": [id, 1], "payload": {"number": id, "text": "a"}}));
    for (path, body) in [
        (
            "",
            json!({"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 128}),
        ),
        (
            "/index",
            json!({"field_name": "number", "field_schema": "integer"}),
        ),
        (
            "/index",
            json!({"field_name": "text", "field_schema": "text"}),
        ),
        ("/points", json!({"points": Vec::from_iter(points)})),
    ] {
        assert_eq!(
            send_request(&client, &url, Method::PUT, path, &body).await,
            200
        );
    }
    let numbers = json!({"key": "number", "match": {"any": Vec::from_iter(0..1_000_000)}});
    let words = json!({"key": "text", "match": {"text_any": (0..12_000).join(",")}});
    let keyword = json!({"key": "name", "match": {"value": "x".repeat(30 << 20)}});
    let prefetches = vec![json!({"query": [1, 2]}); 64];
    for (query, expected_status) in [
        (
            json!({"query": [1, 2], "limit": 1_000, "params": {"exact": true}, "filter": {"must": numbers}}),
            200,
        ),
        (
            json!({"limit": 100, "filter": {"should": vec![words; 200]}}),
            422,
        ),
        (
            json!({"prefetch": prefetches, "query": {"fusion": "rrf"}, "filter": {"must": keyword}}),
            422,
        ),
    ] {
        let status = send_request(&client, &url, Method::POST, "/points/query", &query).await;
        assert_eq!(status, expected_status);
    }
    wait_until_memory_is_released(&cluster).await;
    cluster.check_processes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root and the memory cgroup controller"]
async fn large_searches_on_a_wide_cluster_stay_within_the_memory_limit() {
    let (_directory, mut cluster) = start_cluster(24, true).await;
    limit_memory(&cluster, 512 << 20);
    let client = reqwest::Client::builder()
        .no_proxy()
        .no_gzip()
        .build()
        .unwrap();
    let urls = Vec::from_iter(
        cluster.get_nodes()[..12]
            .iter()
            .map(|node| node.get_http_url()),
    );
    let config = json!({"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 8, "replication_factor": 3});
    assert_eq!(
        send_request(&client, &urls[0], Method::PUT, "", &config).await,
        200
    );
    for id in 0..400 {
        let body = json!({"points": [{"id": id, "vector": [id, 1], "payload": {"text": "x".repeat(150_000)}}]});
        assert_eq!(
            send_request(&client, &urls[0], Method::PUT, "/points", &body).await,
            200
        );
    }
    // The small searches exhaust the budget of frames, so that the large ones are batched.
    for (limit, round_count, client_count) in [(10, 200, 12), (100, 1, 48)].repeat(3) {
        let query = json!({"query": [1, 2], "limit": limit, "with_payload": limit == 100});
        let clients = urls.iter().cycle().take(client_count).map(async |url| {
            for _ in 0..round_count {
                let status =
                    send_request(&client, url, Method::POST, "/points/query", &query).await;
                assert!(matches!(status, 200 | 429), "{status}");
            }
        });
        futures::future::join_all(clients).await;
    }
    wait_until_memory_is_released(&cluster).await;
    cluster.check_processes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root and the memory cgroup controller"]
async fn payload_updates_stay_within_a_memory_limit_that_was_set_before_the_start() {
    let (_directory, mut cluster) = start_cluster(3, true).await;
    cluster.terminate_processes().await.unwrap();
    limit_memory(&cluster, MEMORY_LIMIT_BYTES);
    for node in cluster.get_nodes_mut() {
        node.start_process().unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    let mut client = ExtremeClient::new(&cluster).unwrap();
    let mut request = RequestKind::SetPayload.build_request(0.193);
    request.copy_count = 4;
    client.load_dataset(&request).await.unwrap();
    let outcomes = client.send_copies(&request, 0).await.unwrap();
    cluster.check_processes().unwrap();
    let is_failure = |outcome| matches!(outcome, &Outcome::Failure(_));
    assert!(!outcomes.iter().any(is_failure), "{outcomes:?}");
    wait_until_memory_is_released(&cluster).await;
    cluster.check_processes().unwrap();
}

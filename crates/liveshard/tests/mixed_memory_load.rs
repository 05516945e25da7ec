//! A seeded mix of requests, connections and operations on real processes with little memory.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_testkit::{
    ClusterOptions, EnvironmentOptions, FaultCluster, FaultNode, LiveshardLauncher, wait_until,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use reqwest::{Client, Method};
use serde_json::{Value, json};
use tempfile::TempDir;

const MEMORY_LIMIT_BYTES: u64 = 384 << 20;
/// The allocator's free and partly used pages are not charged.
const MAX_ACCOUNT_ERROR_BYTES: u64 = MEMORY_LIMIT_BYTES / 4;
const WORKER_COUNT: u64 = 24;
const STEP_COUNT: usize = 25;
const ID_COUNT: u64 = 400_000;
/// These points exist from the start, and are never deleted.
const UPDATED_POINT_COUNT: u64 = 2_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RECOVERY_TIMEOUT: Duration = Duration::from_mins(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The method, the path relative to the collection, and the body.
type Request = (Method, &'static str, Value);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    UpsertManyPoints,
    UpsertLargePayloads,
    SetPayload,
    FillVectors,
    DeletePoints,
    Search,
    Scroll,
    OpenConnections,
    CreateIndex,
    CreateSnapshot,
    Split,
}

impl Action {
    fn from_rng(rng: &mut SmallRng) -> Self {
        match rng.random_range(0..100) {
            0..30 => Self::UpsertManyPoints,
            30..40 => Self::UpsertLargePayloads,
            40..48 => Self::SetPayload,
            48..56 => Self::FillVectors,
            56..60 => Self::DeletePoints,
            60..75 => Self::Search,
            75..85 => Self::Scroll,
            85..95 => Self::OpenConnections,
            95..97 => Self::CreateIndex,
            97..99 => Self::CreateSnapshot,
            _ => Self::Split,
        }
    }

    fn build_request(self, rng: &mut SmallRng) -> Request {
        let first_id = rng.random_range(UPDATED_POINT_COUNT..ID_COUNT);
        let updated_ids = 0..rng.random_range(1..UPDATED_POINT_COUNT);
        match self {
            Self::UpsertManyPoints => {
                build_upsert(first_id..first_id + rng.random_range(1..4_000), 0)
            }
            Self::UpsertLargePayloads => {
                build_upsert(ID_COUNT..ID_COUNT + rng.random_range(1..60), 100_000)
            }
            Self::SetPayload => {
                let payload = json!({"text": "y".repeat(rng.random_range(1..10_000))});
                let body = json!({"points": Vec::from_iter(updated_ids), "payload": payload});
                (Method::POST, "/points/payload", body)
            }
            Self::FillVectors => {
                let points =
                    updated_ids.map(|id| json!({"id": id, "vector": {"b": vec![id % 9; 256]}}));
                (
                    Method::PUT,
                    "/points/vectors",
                    json!({"points": Vec::from_iter(points)}),
                )
            }
            Self::DeletePoints => {
                let ids = Vec::from_iter(first_id..first_id + 5_000);
                (Method::POST, "/points/delete", json!({"points": ids}))
            }
            Self::Search => {
                let filter = json!({"must": {"key": "numbers", "range": {"gte": first_id}}});
                let limit = rng.random_range(1..2_000);
                let body = json!({"query": [1, 2], "using": "a", "filter": filter, "limit": limit});
                (Method::POST, "/points/query", body)
            }
            Self::Scroll => {
                let body = json!({"limit": updated_ids.end, "with_vector": true});
                (Method::POST, "/points/scroll", body)
            }
            Self::OpenConnections => {
                let filter =
                    json!({"must": {"has_id": Vec::from_iter(first_id..first_id + 15_000)}});
                (Method::POST, "/points/count", json!({"filter": filter}))
            }
            Self::CreateIndex => (
                Method::PUT,
                "/index",
                json!({"field_name": "text", "field_schema": "text"}),
            ),
            Self::CreateSnapshot => (Method::POST, "/snapshots", Value::Null),
            Self::Split => (
                Method::POST,
                "/split",
                json!({"shard_number": 4 << rng.random_range(0..4)}),
            ),
        }
    }
}

fn build_upsert(ids: std::ops::Range<u64>, text_bytes: usize) -> Request {
    let points = ids.map(|id| {
        let payload = json!({"numbers": Vec::from_iter(30 * id..30 * id + 30), "text": "x".repeat(text_bytes)});
        json!({"id": id, "vector": {"a": [id % 97, id % 89]}, "payload": payload})
    });
    (
        Method::PUT,
        "/points",
        json!({"points": Vec::from_iter(points)}),
    )
}

fn create_client() -> Client {
    let builder = Client::builder().no_proxy().tls_certs_only([]);
    builder.timeout(REQUEST_TIMEOUT).build().unwrap()
}

/// Returns the status, or `None` after a timeout or a closed connection.
async fn send_request(
    client: &Client,
    node: &FaultNode,
    (method, path, body): &Request,
) -> Option<u16> {
    let url = format!("{}/collections/c{path}", node.get_http_url());
    let mut response = client
        .request(method.clone(), url)
        .json(body)
        .send()
        .await
        .ok()?;
    while response.chunk().await.ok()?.is_some() {}
    Some(response.status().as_u16())
}

async fn retry_request(client: &Client, node: &FaultNode, request: &Request) {
    let is_done = async || {
        Ok(matches!(
            send_request(client, node, request).await,
            Some(200 | 409)
        ))
    };
    (wait_until(request.1, RECOVERY_TIMEOUT, POLL_INTERVAL, is_done).await).unwrap();
}

/// Returns the outcome of each request, and clients whose connections are idle.
async fn run_worker(
    cluster: &FaultCluster,
    seed: u64,
) -> (Vec<(Action, Option<u16>)>, Vec<Client>) {
    let (mut rng, mut outcomes, mut clients) = (
        SmallRng::seed_from_u64(seed),
        Vec::new(),
        vec![create_client()],
    );
    for _ in 0..STEP_COUNT {
        let action = Action::from_rng(&mut rng);
        let request = action.build_request(&mut rng);
        let node = &cluster.get_nodes()[rng.random_range(0..3)];
        let mut copy_count = 1;
        if action == Action::OpenConnections {
            clients.push(create_client());
            copy_count = 12;
        }
        let copies = (0..copy_count).map(|_| send_request(clients.last().unwrap(), node, &request));
        outcomes.extend(
            join_all(copies)
                .await
                .into_iter()
                .map(|status| (action, status)),
        );
    }
    (outcomes, clients)
}

fn read_anonymous_bytes(node: &FaultNode) -> u64 {
    let cgroup = node.get_environment().get_memory_cgroup().unwrap();
    cgroup.read_anonymous_bytes().unwrap()
}

/// Any request may be refused or time out, so the outcome does not depend on the machine's speed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root and the memory cgroup controller"]
async fn mixed_load_under_a_small_memory_limit_ends_no_node() {
    let seed: u64 = std::env::var("SEED").map_or(1, |text| text.parse().unwrap());
    let directory = TempDir::new().unwrap();
    let binary_path =
        std::env::var("LIVESHARD_BINARY").unwrap_or(env!("CARGO_BIN_EXE_liveshard").into());
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: binary_path.into(),
        extra_arguments: Vec::new(),
    });
    let environment_options = EnvironmentOptions {
        has_memory_cgroups: true,
        ..EnvironmentOptions::default()
    };
    let options = ClusterOptions::new(directory.path(), 3);
    let mut cluster =
        FaultCluster::start_nodes_in_environments(launcher, options, environment_options)
            .await
            .unwrap();
    for node in cluster.get_nodes() {
        let cgroup = node.get_environment().get_memory_cgroup().unwrap();
        cgroup.limit_memory(MEMORY_LIMIT_BYTES).unwrap();
    }
    cluster.terminate_processes().await.unwrap();
    for node in cluster.get_nodes_mut() {
        node.start_process().unwrap();
    }
    cluster.wait_until_ready().await.unwrap();

    let initial_bytes = read_anonymous_bytes(&cluster.get_nodes()[0]);
    let client = create_client();
    let vectors =
        json!({"a": {"size": 2, "distance": "Dot"}, "b": {"size": 256, "distance": "Dot"}});
    for request in [
        (
            Method::PUT,
            "",
            json!({"vectors": vectors, "shard_number": 2}),
        ),
        (
            Method::PUT,
            "/index",
            json!({"field_name": "numbers", "field_schema": "integer"}),
        ),
        build_upsert(0..UPDATED_POINT_COUNT, 0),
    ] {
        retry_request(&client, &cluster.get_nodes()[0], &request).await;
    }
    let workers = (0..WORKER_COUNT).map(|index| run_worker(&cluster, seed * WORKER_COUNT + index));
    let (outcomes, _idle_clients): (Vec<_>, Vec<_>) = join_all(workers).await.into_iter().unzip();
    let mut counts = BTreeMap::<_, usize>::new();
    (outcomes.into_iter().flatten()).for_each(|outcome| *counts.entry(outcome).or_default() += 1);
    println!("seed {seed}: {counts:?}");
    cluster.check_processes().unwrap();
    assert!(counts.keys().all(|&(_, status)| status != Some(500)));

    for node in cluster.get_nodes() {
        retry_request(&client, node, &(Method::POST, "/points/count", json!({}))).await;
        retry_request(
            &client,
            node,
            &(Method::POST, "/points/delete", json!({"points": [0]})),
        )
        .await;
        let is_account_accurate = async || {
            let metrics = client
                .get(format!("{}/metrics", node.get_http_url()))
                .send()
                .await?
                .text()
                .await?;
            let is_charge = |name: &str| {
                ["point", "reserved", "borrowed"]
                    .map(|kind| format!("liveshard_{kind}_memory_bytes"))
                    .contains(&name.into())
            };
            let values = metrics
                .lines()
                .filter_map(|line| line.split_once(' ').filter(|(name, _)| is_charge(name)));
            let charged_bytes: u64 = values.map(|(_, value)| value.parse::<u64>().unwrap()).sum();
            let measured_bytes = read_anonymous_bytes(node).saturating_sub(initial_bytes);
            println!(
                "charged {} MiB, measured {} MiB",
                charged_bytes >> 20,
                measured_bytes >> 20
            );
            Ok(charged_bytes.abs_diff(measured_bytes) <= MAX_ACCOUNT_ERROR_BYTES)
        };
        (wait_until(
            "the account to match the memory",
            RECOVERY_TIMEOUT,
            POLL_INTERVAL,
            is_account_accurate,
        )
        .await)
            .unwrap();
    }
    cluster.check_processes().unwrap();
}

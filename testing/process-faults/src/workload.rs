//! Random requests to random nodes, and the final reads.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use itertools::Itertools;
use liveshard_history::{Key, Outcome, Write, WriteId};
use parking_lot::Mutex;
use rand::{random_bool, random_range};
use reqwest::{Method, StatusCode};
use serde_json::json;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    client::{NodeClient, RequestError},
    points::*,
    recorder::{COLLECTION_PATH, Recorder, scan_collection},
    report::Report,
    retry::retry_until_success,
    topology::{REPLICA_COUNT, check_health, fetch_placement},
};

const MAX_REQUESTS_PER_NODE: usize = 8;
const MAX_BATCH_KEY_COUNT: usize = 5;
const INITIAL_BATCH_KEY_COUNT: usize = 500;

#[derive(Clone, clap::Args)]
pub struct WorkloadOptions {
    /// Number of shards of the collection
    #[arg(long, default_value_t = 6)]
    pub shard_count: u32,
    /// Number of splits that double the shard count
    #[arg(long, default_value_t = 0)]
    pub split_count: u32,
    /// Number of points that are written first, and give transfers their size
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(100..))]
    pub initial_point_count: u64,
    /// Mean interval between the requests to each node
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    pub request_interval: Duration,
}

pub struct Workload {
    pub(crate) nodes: Vec<NodeClient>,
    pub(crate) options: WorkloadOptions,
    pub(crate) recorder: Recorder,
    next_write_id: AtomicU64,
    next_key: AtomicU64,
    last_upsert_ids: Mutex<BTreeMap<Key, WriteId>>,
}

impl Workload {
    /// Creates and fills the collection. `urls` are the REST addresses of all nodes of the cluster.
    pub async fn create_collection(urls: Vec<String>, options: WorkloadOptions) -> Result<Self> {
        let url_count = urls.len();
        ensure!(
            url_count > REPLICA_COUNT,
            "got {url_count} URLs, expected more than {REPLICA_COUNT}"
        );
        let initial_keys = MUTABLE_KEYS.end..MUTABLE_KEYS.end + options.initial_point_count;
        let body = json!({
            "vectors": {"size": DIMENSION_COUNT, "distance": "Euclid"},
            "shard_number": options.shard_count,
            "replication_factor": REPLICA_COUNT,
        });
        let workload = Self {
            nodes: urls.into_iter().map(NodeClient::new).try_collect()?,
            options,
            recorder: Recorder::new(),
            next_write_id: AtomicU64::new(INITIAL_WRITE_IDS.end),
            next_key: AtomicU64::new(initial_keys.end),
            last_upsert_ids: Mutex::default(),
        };
        workload.wait_until_healthy().await?;
        let node = workload.choose_node().with_long_timeout();
        ensure!(
            node.get_result(COLLECTION_PATH).await.is_err(),
            "{COLLECTION_PATH} already exists"
        );
        retry_until_success(|| async {
            match node.send_request(Method::PUT, COLLECTION_PATH, &body).await {
                Ok(_) | Err(RequestError::Status(StatusCode::CONFLICT, _)) => Ok(()),
                Err(error) => Err(error).context("cannot create the collection"),
            }
        })
        .await?;
        for keys in initial_keys.collect_vec().chunks(INITIAL_BATCH_KEY_COUNT) {
            let next_write_id = AtomicU64::new(INITIAL_WRITE_IDS.start);
            retry_until_success(|| async {
                let write = Write::Upsert(next_write_id.fetch_add(1, SeqCst));
                let outcome = workload.recorder.write_keys(&node, keys, write).await;
                ensure!(
                    outcome == Outcome::Acknowledged,
                    "an initial upsert has the outcome {outcome:?}"
                );
                Ok(())
            })
            .await?;
        }
        Ok(workload)
    }

    /// Sends requests, moves shards and restores snapshots until `faults` returns. Then waits for
    /// the cluster to converge, reads every point through every node, and checks the history.
    pub async fn run_during(&self, faults: impl Future<Output = Result<()>>) -> Report {
        let stop = CancellationToken::new();
        let run_faults = async {
            let _guard = stop.drop_guard_ref();
            faults.await
        };
        let clients = join_all(self.nodes.iter().map(|node| self.run_client(node, &stop)));
        let operator = stop.run_until_cancelled(self.run_operator());
        let (mut result, ..) = tokio::join!(run_faults, clients, operator);
        if result.is_ok() {
            result = self.read_final_state().await;
        }
        if let Err(error) = result {
            self.recorder.record_violation(format!("{error:#}"));
        }
        self.recorder.check_history()
    }

    pub fn get_success_count(&self, operation: &str) -> u64 {
        self.recorder.get_success_count(operation)
    }

    pub(crate) async fn wait_for_success_counts(
        &self,
        expected_counts: &[(&str, u64)],
    ) -> Result<()> {
        retry_until_success(|| async {
            for &(operation, expected_count) in expected_counts {
                let count = self.get_success_count(operation);
                ensure!(
                    count >= expected_count,
                    "{operation} succeeded {count} times, expected {expected_count}"
                );
            }
            Ok(())
        })
        .await
    }

    pub(crate) async fn wait_until_healthy(&self) -> Result<()> {
        retry_until_success(|| check_health(&self.nodes)).await
    }

    pub(crate) fn choose_node(&self) -> &NodeClient {
        &self.nodes[random_range(0..self.nodes.len())]
    }

    pub(crate) fn get_next_write_id(&self) -> WriteId {
        self.next_write_id.load(SeqCst)
    }

    pub(crate) fn get_used_keys(&self) -> Range<Key> {
        0..self.next_key.load(SeqCst)
    }

    pub(crate) async fn insert_new_key(&self, node: &NodeClient) -> (Key, Outcome) {
        let key = self.next_key.fetch_add(1, SeqCst);
        let write = Write::Upsert(self.next_write_id.fetch_add(1, SeqCst));
        (key, self.recorder.write_keys(node, &[key], write).await)
    }

    async fn read_final_state(&self) -> Result<()> {
        retry_until_success(|| async {
            check_health(&self.nodes).await?;
            let transfers = fetch_placement(self.choose_node()).await?.shard_transfers;
            ensure!(transfers.is_empty(), "transfers remain: {transfers:?}");
            Ok(())
        })
        .await?;
        for node in &self.nodes {
            let scan = retry_until_success(|| async {
                Ok(scan_collection(node, COLLECTION_PATH, self.get_used_keys()).await?)
            });
            let (interval, pages) = self.recorder.measure_interval(scan).await;
            for (keys, points) in pages.with_context(|| format!("cannot scan {}", node.url))? {
                self.recorder.record_points(interval, keys, &points);
            }
        }
        Ok(())
    }

    /// Each node has its own client, so that a silent node delays no request to the others.
    async fn run_client(&self, node: &NodeClient, stop: &CancellationToken) {
        let interval = self.options.request_interval;
        stream::repeat(())
            .then(|()| sleep(random_range(Duration::ZERO..=2 * interval)))
            .take_until(stop.cancelled())
            .for_each_concurrent(MAX_REQUESTS_PER_NODE, |()| self.send_random_request(node))
            .await;
    }

    async fn send_random_request(&self, node: &NodeClient) {
        let key_count = if random_bool(0.6) {
            1
        } else {
            MAX_BATCH_KEY_COUNT
        };
        // Low keys are far more frequent than high ones, which stay unchanged for long periods.
        let choose_key = |_| random_range(0..=random_range(MUTABLE_KEYS));
        let mut keys = (0..key_count).map(choose_key).unique().collect_vec();
        let outcome = match random_range(0..10) {
            0..3 => return self.send_random_read(node, &keys).await,
            3..5 => {
                let (key, outcome) = self.insert_new_key(node).await;
                keys = vec![key];
                outcome
            }
            _ => self.send_random_write(node, &keys).await,
        };
        // A replica is most likely to be stale immediately after the acknowledgement.
        if outcome == Outcome::Acknowledged {
            let read = self.send_random_read(self.choose_node(), &keys);
            let _ = tokio::time::timeout(Duration::from_millis(500), read).await;
        }
    }

    async fn send_random_write(&self, node: &NodeClient, keys: &[Key]) -> Outcome {
        let write_id = self.next_write_id.fetch_add(1, SeqCst);
        let upsert_id = self.get_last_upsert_id(keys[0]);
        let write = match random_range(0..12) {
            0..6 => Write::Upsert(write_id),
            6..9 => Write::Update(write_id),
            9 => Write::Delete,
            10 => Write::UpdateIf {
                upsert_id,
                update_id: write_id,
            },
            _ => Write::DeleteIf { upsert_id },
        };
        let outcome = self.recorder.write_keys(node, keys, write).await;
        if let (Write::Upsert(id), Outcome::Acknowledged) = (write, outcome) {
            self.last_upsert_ids
                .lock()
                .extend(keys.iter().map(|&key| (key, id)));
        }
        outcome
    }

    async fn send_random_read(&self, node: &NodeClient, keys: &[Key]) {
        let (recorder, key) = (&self.recorder, keys[0]);
        match random_range(0..8) {
            0 => recorder.search_keys(node, keys).await,
            1 => {
                let vector = create_vector(key, self.get_last_upsert_id(key));
                recorder.search_neighbors(node, vector).await;
            }
            2 => recorder.count_keys(node, keys).await,
            3 => {
                let count = self.options.initial_point_count;
                recorder.count_initial_points(node, count).await;
            }
            4 if MUTABLE_KEYS.contains(&key) => {
                recorder.scroll_keys(node, key, random_range(1..=12)).await;
            }
            _ => recorder.retrieve_keys(node, keys).await,
        }
    }

    fn get_last_upsert_id(&self, key: Key) -> WriteId {
        *self
            .last_upsert_ids
            .lock()
            .get(&key)
            .unwrap_or(&INITIAL_WRITE_IDS.start)
    }
}

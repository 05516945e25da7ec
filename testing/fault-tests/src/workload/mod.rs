//! Clients of one collection, whose requests are recorded and checked against G1, G2 and G9.

mod clients;
mod requests;
mod searches;

use std::{cell::Cell, collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_history::{History, Key, Value, Write, WriteId};
use liveshard_model::{Error, Service};
use liveshard_runtime::Task;
use parking_lot::Mutex;

pub(crate) use self::searches::RecallCounts;
use crate::{TestCluster, create_collection_request};

/// The keys that the random clients write.
pub const MUTABLE_KEYS: Range<Key> = 0..24;
/// The first key of [`Workload::load_static_points`]. The keys between [`MUTABLE_KEYS`] and this one
/// are free for scripted writes.
pub const FIRST_STATIC_KEY: Key = 1_000_000;
const LOAD_BATCH_POINT_COUNT: usize = 128;

/// Clones share all state.
#[derive(Clone)]
pub struct Workload {
    cluster: TestCluster,
    collection_name: &'static str,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    history: History,
    last_write_id: WriteId,
    /// Every key that an upsert was sent for, with the id of the last acknowledged one, or 0.
    last_upsert_ids: BTreeMap<Key, WriteId>,
    /// The lowest id of an upsert that was sent for one of [`MUTABLE_KEYS`].
    first_mutable_upsert_id: Option<WriteId>,
    static_point_count: u64,
    /// The static points that no write with an unknown outcome can change.
    known_values: BTreeMap<Key, Value>,
    in_flight_write_count: usize,
    statistics: WorkloadStatistics,
    /// A client ends after its current request once this is empty.
    clients: Vec<Task<()>>,
    /// The requests for which a client has stopped waiting, each with its host index.
    overdue_requests: Vec<(usize, Task<()>)>,
}

/// Covers the requests whose node was ready at the call and still ran at the return.
#[derive(Clone, Debug, Default)]
pub struct WorkloadStatistics {
    pub read_count: u64,
    pub write_count: u64,
    pub max_read_latency: Duration,
    pub max_write_latency: Duration,
    /// The failed requests, which the other fields exclude.
    pub errors: Vec<Error>,
}

impl Workload {
    /// `collection_name` may be an alias. The collection must be empty.
    pub fn new(cluster: &TestCluster, collection_name: &'static str) -> Self {
        Self {
            cluster: cluster.clone(),
            collection_name,
            state: Arc::default(),
        }
    }

    pub async fn create_collection(
        cluster: &TestCluster,
        name: &'static str,
        shard_count: u32,
        replication_factor: u32,
    ) -> Self {
        cluster
            .retry_request(|node| async move {
                let request = create_collection_request(shard_count, replication_factor);
                match node.create_collection(name, request).await {
                    Err(Error::AlreadyExists(_)) => Ok(()),
                    result => result,
                }
            })
            .await;
        Self::new(cluster, name)
    }

    /// Adds `point_count` points that the random clients read and never change.
    pub async fn load_static_points(&self, point_count: u64) {
        let end_key = {
            let mut state = self.state.lock();
            state.static_point_count += point_count;
            FIRST_STATIC_KEY + state.static_point_count
        };
        for keys in (end_key - point_count..end_key)
            .collect_vec()
            .chunks(LOAD_BATCH_POINT_COUNT)
        {
            let has_failed = &Cell::new(false);
            let upsert = self.cluster.retry_on_hosts(|host| async move {
                let upsert_id = self.allocate_write_id();
                let result = self.write_keys(&host, keys, Write::Upsert(upsert_id)).await;
                result
                    .map(|_| upsert_id)
                    .inspect_err(|_| has_failed.set(true))
            });
            let value = Value {
                upsert_id: upsert.await,
                update_id: None,
            };
            if !has_failed.get() {
                (self.state.lock().known_values).extend(keys.iter().map(|&key| (key, value)));
            }
        }
    }

    pub fn get_collection_name(&self) -> &'static str {
        self.collection_name
    }

    pub fn allocate_write_id(&self) -> WriteId {
        let mut state = self.state.lock();
        state.last_write_id += 1;
        state.last_write_id
    }

    /// Returns the statistics since the previous call.
    pub fn take_statistics(&self) -> WorkloadStatistics {
        std::mem::take(&mut self.state.lock().statistics)
    }

    /// Panics if the history violates G1, G2 or G9. No write may be in flight.
    pub fn check_history(&self) {
        check_history(self.collection_name, &self.state.lock().history);
    }

    /// Stops the clients, waits for convergence, reads all keys, and checks the history and the
    /// equality of the replicas. All faults must have ended, except that hosts may stay stopped.
    pub async fn finish_and_check(&self) {
        self.stop_clients().await;
        self.check_history();
        self.cluster.wait_for_convergence().await;
        let keys = &self.list_keys(..);
        self.cluster
            .retry_on_hosts(|host| async move { self.retrieve_keys(&host, keys).await })
            .await;
        self.check_history();
        self.wait_for_overdue_requests().await;
        self.cluster.wait_for_equal_replicas().await;
    }

    /// Returns the keys in `range` that may exist.
    pub fn list_keys(&self, range: impl std::ops::RangeBounds<Key>) -> Vec<Key> {
        self.state
            .lock()
            .last_upsert_ids
            .range(range)
            .map(|(key, _)| *key)
            .collect()
    }
}

pub(crate) fn check_history(name: &str, history: &History) {
    let violations = history.find_violations();
    if let Some(violation) = violations.first() {
        panic!(
            "{violation}\n(the first of {} violations in `{name}`)",
            violations.len()
        );
    }
}

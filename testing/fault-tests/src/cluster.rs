//! The hosts of one simulated cluster.

use std::{sync::Arc, time::Duration};

use liveshard_history::Interval;
use liveshard_model::{ClusterVersion, NodeId, Payload, Result, Service, UpdateCollection};
use liveshard_node::{ClusterOptions, Node, NodeOptions};
use liveshard_runtime::{Runtime, Task};
use liveshard_shard_map::{Collection, ControllerPolicy, NodeLocation, ShardMap};
use liveshard_simulator::{Simulation, wait_until};
use liveshard_storage::StorageOptions;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Host, logging::initialize_logging};

pub const REBUILD_DELAY: Duration = Duration::from_secs(5);
/// The bound of G4, and the time after which a minority's heartbeats have expired.
pub const GUARANTEE_TIMEOUT: Duration = Duration::from_secs(2);
/// The virtual time within which a cluster without faults must recover.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const RACK_COUNT: usize = 3;

/// Clones share all state.
#[derive(Clone)]
pub struct TestCluster {
    pub simulation: Simulation,
    hosts: Arc<Mutex<Vec<Host>>>,
    latest_map: Arc<Mutex<Option<Arc<ShardMap>>>>,
    last_timestamp_us: Arc<Mutex<u64>>,
    /// The runtime of a machine that no fault affects.
    client_runtime: Runtime,
}

impl TestCluster {
    /// Creates hosts on which no process runs yet. Host 0 has `bootstrap`, and every host has the
    /// addresses of all hosts in `join_addresses`.
    pub fn new(simulation: &Simulation, host_count: usize) -> Self {
        initialize_logging(Instant::now() - simulation.get_elapsed_time());
        let hosts = (0..host_count).map(|index| create_host(simulation, index, host_count));
        Self {
            simulation: simulation.clone(),
            hosts: Arc::new(Mutex::new(hosts.collect())),
            latest_map: Arc::default(),
            last_timestamp_us: Arc::default(),
            client_runtime: simulation.add_node("client").get_runtime(),
        }
    }

    pub async fn start(simulation: &Simulation, host_count: usize) -> Self {
        Self::start_with_options(simulation, host_count, |_| {}).await
    }

    /// Returns once all nodes are ready and the metadata group has its final voters.
    pub async fn start_with_options(
        simulation: &Simulation,
        host_count: usize,
        update_options: impl Fn(&mut NodeOptions),
    ) -> Self {
        let cluster = Self::new(simulation, host_count);
        cluster.start_hosts(update_options).await;
        cluster
    }

    /// Like `start_with_options`, for the hosts of `new`.
    pub async fn start_hosts(&self, update_options: impl Fn(&mut NodeOptions)) {
        for host in self.list_hosts() {
            host.update_options(&update_options);
            host.restart_process();
        }
        wait_until(RECOVERY_TIMEOUT, || {
            self.list_hosts().iter().all(Host::is_ready)
        })
        .await;
        self.wait_for_convergence().await;
    }

    /// Adds a host on which no process runs yet.
    pub fn add_host(&self) -> Host {
        let mut hosts = self.hosts.lock();
        let host = create_host(&self.simulation, hosts.len(), hosts.len());
        hosts.push(host.clone());
        host
    }

    pub fn get_host(&self, index: usize) -> Host {
        self.hosts.lock()[index].clone()
    }

    pub fn list_hosts(&self) -> Vec<Host> {
        self.hosts.lock().clone()
    }

    /// A paused process counts as running.
    pub fn list_running_hosts(&self) -> Vec<Host> {
        let mut hosts = self.list_hosts();
        hosts.retain(|host| host.machine.is_running());
        hosts
    }

    /// Returns the host whose latest process has joined as `node_id`.
    pub fn find_host(&self, node_id: NodeId) -> Option<Host> {
        self.hosts
            .lock()
            .iter()
            .find(|host| host.find_node_id() == Some(node_id))
            .cloned()
    }

    /// Returns a random element of `items`, unless it is empty.
    pub fn choose_item<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items = Vec::from_iter(items);
        (!items.is_empty())
            .then(|| items.swap_remove(self.simulation.generate_in_range(0..items.len())))
    }

    /// Sleeps for up to `max_duration_ms`. Short durations are more likely than long ones.
    pub async fn sleep_random_duration(&self, max_duration_ms: u64) {
        let limit_ms = max_duration_ms >> (2 * self.simulation.generate_in_range(0..3));
        sleep(Duration::from_millis(
            self.simulation.generate_in_range(0..=limit_ms),
        ))
        .await;
    }

    /// Returns a random host, which runs a process if any host does.
    pub fn choose_host(&self) -> Host {
        self.choose_item(self.list_running_hosts())
            .unwrap_or_else(|| self.get_host(0))
    }

    /// Returns the newest map that a node has published. Its version never decreases.
    pub fn load_latest_map(&self) -> Arc<ShardMap> {
        let (hosts, mut latest_map) = (self.hosts.lock(), self.latest_map.lock());
        let maps = hosts
            .iter()
            .filter_map(Host::load_map)
            .chain(latest_map.take());
        *latest_map = maps.max_by_key(|map| map.version);
        latest_map.clone().expect("a node has joined the cluster")
    }

    pub fn get_collection(&self, name: &str) -> Arc<Collection> {
        let map = self.load_latest_map();
        map.resolve_name(name)
            .unwrap_or_else(|| panic!("collection {name} does not exist"))
            .clone()
    }

    pub fn has_collection(&self, name: &str) -> bool {
        self.load_latest_map().resolve_name(name).is_some()
    }

    /// Returns the hosts of the first shard of the collection `name`, the preferred leader first.
    pub fn list_first_shard_hosts(&self, name: &str) -> Vec<Host> {
        let node_ids = self.get_collection(name).shards[0].list_node_ids();
        node_ids
            .into_iter()
            .map(|id| self.find_host(id).expect("a host has the node id"))
            .collect()
    }

    /// Spawns a task that no fault affects.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.client_runtime.spawn_task(future)
    }

    /// Returns the call and return times of `request` for a history, and its output.
    pub async fn measure_interval<T>(&self, request: impl Future<Output = T>) -> (Interval, T) {
        let call_time = self.generate_timestamp_us();
        let output = request.await;
        (
            Interval {
                call_time,
                return_time: self.generate_timestamp_us(),
            },
            output,
        )
    }

    /// Reads a clock without an offset.
    pub fn get_unix_time(&self) -> Duration {
        self.client_runtime.get_unix_time()
    }

    /// Increases strictly, so that a history orders the events of one virtual instant.
    fn generate_timestamp_us(&self) -> u64 {
        let mut timestamp_us = self.last_timestamp_us.lock();
        *timestamp_us =
            (*timestamp_us + 1).max(self.simulation.get_elapsed_time().as_micros() as u64);
        *timestamp_us
    }

    /// Sends `request` to random hosts until it succeeds. Panics after [`RECOVERY_TIMEOUT`].
    pub async fn retry_request<T, F>(&self, request: impl Fn(Arc<Node>) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let request = &request;
        self.retry_on_hosts(|host| async move { host.run_request(request).await })
            .await
    }

    pub async fn set_replication_factor(&self, name: &'static str, replication_factor: u32) {
        self.retry_request(|node| async move {
            let update = UpdateCollection {
                replication_factor: Some(replication_factor),
                tuning_patch: Payload::default(),
            };
            node.update_collection(name, update).await
        })
        .await;
    }

    /// Calls `attempt` with random hosts until it succeeds. Panics after [`RECOVERY_TIMEOUT`].
    pub async fn retry_on_hosts<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn(Host) -> F,
    ) -> T {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            match attempt(self.choose_host()).await {
                Ok(output) => return output,
                Err(error) => assert!(
                    Instant::now() < deadline,
                    "a request still fails after {RECOVERY_TIMEOUT:?}: {error}"
                ),
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Spreads the hosts over five racks instead of three, so that nine or more have only five metadata voters.
pub fn use_five_racks(options: &mut NodeOptions) {
    let location = &mut options.cluster.location;
    let (name, _) = (location.peer_address.split_once(':')).expect("an address has a port");
    let index: usize = (name.trim_start_matches("host").parse()).expect("a name has an index");
    location.rack = format!("rack{}", index % 5);
}

/// The thresholds are so low that a few hundred writes rotate the WAL, purge logs and merge files.
fn create_host(simulation: &Simulation, index: usize, join_host_count: usize) -> Host {
    let format_address = |index| format!("host{index}:7000");
    let cluster_options = ClusterOptions {
        location: NodeLocation {
            peer_address: format_address(index),
            rack: format!("rack{}", index % RACK_COUNT),
        },
        bootstrap: index == 0,
        is_loopback_only: join_host_count == 1,
        join_addresses: (0..join_host_count).map(format_address).collect(),
        peer_markers: None,
        stopped_peer_ids: Vec::new(),
        max_cluster_version: ClusterVersion::LATEST,
        policy: ControllerPolicy {
            rebuild_delay: REBUILD_DELAY,
            ..ControllerPolicy::default()
        },
    };
    let mut options = NodeOptions::new(format_address(index), cluster_options);
    options.storage = StorageOptions::with_tiny_thresholds();
    options.wal.min_file_bytes = 8 << 10;
    options.wal.max_file_bytes = 32 << 10;
    options.wal.target_total_bytes = 512 << 10;
    options.replication.voter_retention_bytes = 2 << 10;
    Host::new(index, simulation.add_node(&format!("host{index}")), options)
}

//! A cluster with one loaded collection and running clients, and the steps that tests share.

mod probe;
mod replica_move;

use std::{fmt::Debug, ops::Deref, sync::Arc, time::Duration};

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Host, RECOVERY_TIMEOUT, TestCluster, Workload};
use liveshard_history::{Key, Write};
use liveshard_model::{
    CollectionStatus, Error, JsonObject, Payload, Result, Service, ShardId, ShardOperation,
    UpdateCollection,
};
use liveshard_node::NodeOptions;
use liveshard_replica::ShardReplica;
use liveshard_shard_map::Shard;
use liveshard_simulator::{SimulatedNetwork, run_simulation, wait_until};
use tokio::time::{sleep, timeout};

pub use liveshard_fault_tests::assert_error_contains;
pub use probe::Probe;
pub use replica_move::Move;

pub const COLLECTION: &str = "products";
/// Keys that only the tests write. They are numerous enough to reach every shard.
pub const SCRIPTED_KEYS: [Key; 8] = [100, 101, 102, 103, 104, 105, 106, 107];
const CLIENT_COUNT: usize = 2;

/// The steps of a target, up to the publication of its replica.
pub const INSTALL_FAILPOINTS: [&str; 8] = [
    "transfer.fetch_manifest",
    "transfer.write_chunk",
    "transfer.sync",
    "transfer.commit",
    "transfer.replace",
    "transfer.rename",
    "transfer.start_learner",
    "transfer.publish",
];
pub const CUTOVER_FAILPOINTS: [&str; 3] = [
    "transfer.enter_joint",
    "transfer.complete",
    "transfer.retire",
];

#[derive(Clone, Copy)]
pub struct Layout {
    pub host_count: usize,
    pub shard_count: u32,
    pub replication_factor: u32,
    pub point_count: u64,
    pub update_options: fn(&mut NodeOptions),
}

impl Layout {
    /// Dead nodes are not rebuilt, so that the controller does not interfere with the script.
    pub fn new(host_count: usize, shard_count: u32) -> Self {
        Self {
            host_count,
            shard_count,
            replication_factor: 3,
            point_count: 300,
            update_options: disable_rebuilds,
        }
    }

    pub fn with_replication_factor(self, replication_factor: u32) -> Self {
        Self {
            replication_factor,
            ..self
        }
    }

    pub fn with_point_count(self, point_count: u64) -> Self {
        Self {
            point_count,
            ..self
        }
    }

    pub fn with_options(self, update_options: fn(&mut NodeOptions)) -> Self {
        Self {
            update_options,
            ..self
        }
    }

    pub fn with_rebuilds(self) -> Self {
        self.with_options(|_| {})
    }

    /// Runs `script`, and then checks the history, convergence, and that no request has failed.
    pub fn run_scenario(self, script: impl AsyncFnOnce(&Scenario)) {
        let seed = std::env::var("SCENARIO_SEED").map_or(1, |seed| seed.parse().unwrap());
        run_simulation(seed, async |simulation| {
            let cluster =
                TestCluster::start_with_options(&simulation, self.host_count, self.update_options)
                    .await;
            let workload = Workload::create_collection(
                &cluster,
                COLLECTION,
                self.shard_count,
                self.replication_factor,
            )
            .await;
            workload.load_static_points(self.point_count).await;
            cluster.wait_for_convergence().await;
            workload.start_clients(CLIENT_COUNT);
            let scenario = Scenario { cluster, workload };
            scenario.assert_service().await;
            script(&scenario).await;
            scenario.wait_for_convergence().await;
            scenario.assert_service().await;
            scenario.workload.finish_and_check().await;
            assert_eq!(scenario.workload.take_statistics().errors, []);
        });
    }
}

pub fn disable_rebuilds(options: &mut NodeOptions) {
    options.cluster.policy.rebuild_delay = Duration::from_secs(3600);
}

pub struct Scenario {
    cluster: TestCluster,
    pub workload: Workload,
}

impl Deref for Scenario {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

/// Methods without a `shard_index` refer to the first shard.
impl Scenario {
    pub fn get_network(&self) -> &SimulatedNetwork {
        self.simulation.get_network()
    }

    pub fn isolate_hosts<'a>(&self, hosts: impl IntoIterator<Item = &'a Host>) {
        self.get_network()
            .isolate_nodes(hosts.into_iter().map(|host| &host.machine));
    }

    pub fn get_shard(&self, shard_index: usize) -> Arc<Shard> {
        self.get_collection(COLLECTION).shards[shard_index].clone()
    }

    pub fn get_replica(&self, host: &Host) -> Arc<ShardReplica> {
        host.find_replica(self.get_shard(0).key)
            .expect("the replica runs")
    }

    /// Whether the replica on `host` reports itself as the leader.
    pub fn is_leader(&self, host: &Host) -> bool {
        self.get_replica(host).get_group().get_status().is_leader
    }

    /// Whether the latest map has an authoritative replica on `host`.
    pub fn has_replica(&self, host: &Host) -> bool {
        self.get_shard(0).find_replica(host.get_node_id()).is_some()
    }

    /// Returns the hosts of the authoritative replicas, the leader first.
    pub fn list_replica_hosts(&self, shard_index: usize) -> Vec<Host> {
        let shard = self.get_shard(shard_index);
        let node_ids = shard.list_node_ids().into_iter();
        let mut hosts: Vec<_> = node_ids.filter_map(|id| self.find_host(id)).collect();
        hosts.sort_by_key(|host| {
            let status = host
                .find_replica(shard.key)
                .map(|replica| replica.get_group().get_status());
            std::cmp::Reverse(status.map(|status| (status.is_leader, status.term)))
        });
        hosts
    }

    /// Returns the first `N` of [`Self::list_replica_hosts`].
    pub fn get_replica_hosts<const N: usize>(&self) -> [Host; N] {
        std::array::from_fn(|index| self.list_replica_hosts(0)[index].clone())
    }

    /// Returns the running hosts that have no member of the shard.
    pub fn list_spare_hosts(&self, shard_index: usize) -> Vec<Host> {
        let (shard, mut hosts) = (self.get_shard(shard_index), self.list_running_hosts());
        hosts.retain(|host| shard.find_member(host.get_node_id()).is_none());
        hosts
    }

    pub async fn find_metadata_leader(&self) -> Host {
        loop {
            let info = self
                .retry_request(|node| async move { node.get_cluster_info().await })
                .await;
            if let Some(host) = info.metadata_leader.and_then(|id| self.find_host(id)) {
                return host;
            }
            sleep_seconds(0.1).await;
        }
    }

    /// Plans a move from the shard's leader to a spare host.
    pub fn plan_move(&self, shard_index: usize) -> Move<'_> {
        let spare_hosts = self.list_spare_hosts(shard_index);
        Move {
            scenario: self,
            shard_index,
            source: self.list_replica_hosts(shard_index).remove(0),
            target: spare_hosts[shard_index % spare_hosts.len()].clone(),
        }
    }

    pub fn plan_move_between(&self, source: &Host, target: &Host) -> Move<'_> {
        Move {
            scenario: self,
            shard_index: 0,
            source: source.clone(),
            target: target.clone(),
        }
    }

    /// Returns the first ready host that has the latest map and reaches a majority of the nodes.
    pub fn choose_operator_host(&self) -> Host {
        let hosts = self.list_hosts().into_iter().filter(|host| {
            host.is_ready() && host.get_node().get_cluster().unwrap().has_node_majority()
        });
        hosts
            .rev()
            .max_by_key(|host| host.load_map().unwrap().version)
            .expect("a host has a node majority")
    }

    pub async fn change_shard(&self, shard_index: usize, operation: ShardOperation) -> Result<()> {
        let shard_id = ShardId(shard_index as _);
        self.choose_operator_host()
            .run_request(
                |node| async move { node.change_shard(COLLECTION, shard_id, operation).await },
            )
            .await
    }

    pub async fn drop_replica(&self, host: &Host) -> Result<()> {
        let node_id = host.get_node_id();
        self.change_shard(0, ShardOperation::DropReplica { node_id })
            .await
    }

    /// Returns at the instant at which `leader` appends a joint configuration.
    pub async fn wait_for_joint_entry(&self, leader: &Host) {
        let mut statuses = self.get_replica(leader).get_group().subscribe_status();
        statuses
            .wait_for(|status| status.effective_configuration.is_joint())
            .await
            .unwrap();
    }

    /// Also changes the tuning parameters, so that every call changes the configuration.
    pub async fn update_collection(&self, replication_factor: Option<u32>) {
        let marker = (
            "marker".to_owned(),
            self.workload.allocate_write_id().into(),
        );
        let tuning_patch = Payload::from_object(&JsonObject::from_iter([marker]));
        let update = UpdateCollection {
            replication_factor,
            tuning_patch,
        };
        self.choose_operator_host()
            .run_request(|node| async move { node.update_collection(COLLECTION, update).await })
            .await
            .unwrap();
    }

    /// Asserts that a configuration change commits and applies on `hosts` within the bound of G4.
    pub async fn assert_metadata_progress_on(&self, hosts: &[Host]) {
        let apply_change = async {
            self.update_collection(None).await;
            let version = self.load_latest_map().version;
            wait_for_condition(|| {
                hosts
                    .iter()
                    .all(|host| host.load_map().unwrap().version >= version)
            })
            .await;
        };
        timeout(GUARANTEE_TIMEOUT, apply_change)
            .await
            .expect("G4: the change applies in time");
    }

    pub async fn assert_metadata_progress(&self) {
        self.assert_metadata_progress_on(&self.list_running_hosts())
            .await;
    }

    /// Asserts that no request has failed so far, that reads and writes complete during the next
    /// second, and that none remains blocked.
    pub async fn assert_service(&self) {
        assert_eq!(self.workload.take_statistics().errors, []);
        sleep_seconds(1.0).await;
        self.restart_clients().await;
        let statistics = self.workload.take_statistics();
        assert_eq!(statistics.errors, []);
        assert!(statistics.read_count > 0 && statistics.write_count > 0);
    }

    /// Ends a period in which requests may fail, because some host or shard had no quorum.
    pub async fn end_outage(&self) {
        self.get_network().heal_partitions();
        sleep(GUARANTEE_TIMEOUT).await;
        self.wait_for_convergence().await;
        self.restart_clients().await;
        self.workload.take_statistics();
    }

    /// Waits for the requests in flight.
    async fn restart_clients(&self) {
        self.workload.stop_clients().await;
        self.workload.start_clients(CLIENT_COUNT);
    }

    pub async fn upsert_scripted_keys(&self, host: &Host) -> Result<u64> {
        let write = Write::Upsert(self.workload.allocate_write_id());
        self.workload.write_keys(host, &SCRIPTED_KEYS, write).await
    }

    /// Retrieves, scrolls, counts and searches. The history check finds a stale result.
    pub async fn read_scripted_keys(&self, host: &Host) -> Result<()> {
        let (retrieved, scrolled, counted, found) = futures::join!(
            self.workload.retrieve_keys(host, &SCRIPTED_KEYS),
            self.workload
                .scroll_keys(host, SCRIPTED_KEYS[0], SCRIPTED_KEYS.len()),
            self.workload.count_keys(host, Some(&SCRIPTED_KEYS)),
            self.workload.search_keys(host, &SCRIPTED_KEYS),
        );
        retrieved.and(scrolled).and(counted).and(found).map(drop)
    }

    /// Waits until the running replicas have purged their logs beyond the current last entry.
    pub async fn wait_for_log_purge(&self) {
        let key = self.get_shard(0).key;
        let replicas = Vec::from_iter(
            self.list_hosts()
                .iter()
                .filter_map(|host| host.find_replica(key)),
        );
        let iterate_progress = || {
            replicas
                .iter()
                .map(|replica| replica.get_group().get_progress())
        };
        let last_index = iterate_progress()
            .map(|progress| progress.last_index)
            .max()
            .unwrap();
        wait_for_condition(|| {
            iterate_progress().all(|progress| progress.purged_index > last_index + 10)
        })
        .await;
    }

    pub async fn wait_for_indexing(&self) {
        self.retry_request(|node| async move {
            let info = node.get_collection_info(COLLECTION).await?;
            match info.status {
                CollectionStatus::Green => Ok(()),
                _ => Err(Error::Unavailable(format!("{info:?}"))),
            }
        })
        .await;
    }

    pub async fn wait_until_empty(&self, host: &Host) {
        let node_id = host.get_node_id();
        wait_for_condition(|| self.load_latest_map().iter_node_members(node_id).count() == 0).await;
    }

    pub async fn drain_host(&self, host: &Host) {
        let node_id = host.get_node_id();
        self.choose_operator_host()
            .run_request(|node| async move { node.set_node_draining(node_id, true).await })
            .await
            .unwrap();
        self.wait_until_empty(host).await;
    }

    /// Sends the request to another host, because a removed node exits.
    pub async fn remove_host(&self, host: &Host, force: bool) {
        let node_id = host.get_node_id();
        self.get_host((host.index + 1) % self.list_hosts().len())
            .run_request(|node| async move { node.remove_node(node_id, force).await })
            .await
            .unwrap();
    }

    pub fn hold_on_all_hosts(&self, name: &'static str) -> Probe {
        Probe::hold_on_hosts(&self.list_hosts(), name)
    }
}

#[track_caller]
pub fn wait_for_condition(condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
    wait_until(RECOVERY_TIMEOUT, condition)
}

pub async fn sleep_seconds(seconds: f64) {
    sleep(Duration::from_secs_f64(seconds)).await;
}

#[track_caller]
pub fn assert_unavailable(result: Result<impl Debug>) {
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
}

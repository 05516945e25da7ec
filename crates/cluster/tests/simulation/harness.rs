//! Simulated nodes that run the transport, the WAL, replication and the cluster, but no shards.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_cluster::{Cluster, ClusterOptions, Exit, create_init_channel, join_cluster};
use liveshard_model::*;
use liveshard_replication::{Replication, ReplicationOptions};
use liveshard_runtime::Runtime;
use liveshard_shard_map::*;
use liveshard_simulator::{SimulatedNode, Simulation, wait_until};
use liveshard_transport::Transport;
use liveshard_wal::{Wal, WalOptions};
use parking_lot::Mutex;

pub const REBUILD_DELAY: Duration = Duration::from_secs(10);
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The bound of G4 and G7.
pub const GUARANTEE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct ProcessState {
    cluster: Option<Cluster>,
    exit: Option<Result<Exit>>,
}

pub struct Host {
    pub node: SimulatedNode,
    pub options: ClusterOptions,
    state: Arc<Mutex<ProcessState>>,
}

async fn start_cluster(options: ClusterOptions, runtime: Runtime) -> Result<Cluster> {
    let transport = Transport::start(runtime.clone(), &options.location.peer_address).await?;
    let membership = join_cluster(&options, &runtime, &transport, create_init_channel().1).await?;
    let wal = Wal::open(&runtime, WalOptions::default()).await.unwrap();
    let options = ReplicationOptions {
        rebuild_delay: REBUILD_DELAY,
        voter_retention_bytes: 1024,
        ..Default::default()
    };
    let replication = Replication::start(runtime, transport, wal, options).await?;
    Ok(Cluster::start(membership, replication))
}

impl Host {
    pub fn restart_process(&self) {
        let runtime = self.node.restart_process();
        *self.state.lock() = ProcessState::default();
        let (startup, state) = (
            start_cluster(self.options.clone(), runtime.clone()),
            self.state.clone(),
        );
        let run_process = async move {
            let exit = match startup.await {
                Ok(cluster) => {
                    state.lock().cluster = Some(cluster.clone());
                    Ok(cluster.wait_for_exit().await)
                }
                Err(error) => Err(error),
            };
            state.lock().exit = Some(exit);
        };
        runtime.spawn_task(run_process).detach();
    }

    pub fn restart_with_empty_disk(&self) {
        self.node.kill_process();
        self.node.get_disk().wipe_content();
        self.restart_process();
    }

    pub fn is_member(&self) -> bool {
        self.state.lock().cluster.is_some()
    }

    pub fn get_cluster(&self) -> Cluster {
        self.state
            .lock()
            .cluster
            .clone()
            .expect("the node has joined")
    }

    pub fn get_exit(&self) -> Option<Result<Exit>> {
        self.state.lock().exit.clone()
    }

    pub fn get_node_id(&self) -> NodeId {
        self.get_cluster().get_node_id()
    }

    pub fn load_map(&self) -> Arc<ShardMap> {
        self.get_cluster().load_map()
    }

    /// Runs `request` as a task of the node.
    pub async fn run_request<F>(&self, request: impl FnOnce(Cluster) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.node.run_task(request(self.get_cluster())).await
    }

    pub async fn submit_command(&self, command: Command) -> Result<MapVersion> {
        self.run_request(|cluster| async move { cluster.submit_command(command).await })
            .await
    }

    pub async fn read_linearizable_map(&self) -> Result<Arc<ShardMap>> {
        self.run_request(|cluster| async move { cluster.read_linearizable_map().await })
            .await
    }

    pub async fn create_collection(&self, name: &'static str) -> Result<()> {
        self.run_request(|cluster| async move {
            cluster
                .create_collection(name, create_request(), async |_| Ok(()))
                .await
        })
        .await
    }

    pub async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()> {
        self.run_request(|cluster| async move { cluster.remove_node(node_id, force).await })
            .await
    }
}

pub fn create_request() -> CreateCollection {
    CreateCollection {
        vectors: VectorSchema::new(),
        shard_count: None,
        replication_factor: None,
        tuning: Payload::default(),
    }
}

/// A command that always succeeds.
pub fn create_empty_command() -> Command {
    Command::UpdateAliases {
        operations: Vec::new(),
        rebind_version: None,
    }
}

pub struct Harness {
    pub hosts: Vec<Host>,
}

impl Harness {
    /// Host 0 has `bootstrap` and the others join it. No process runs yet.
    pub fn new(simulation: &Simulation, host_count: usize) -> Self {
        let create_host = |index| Host {
            node: simulation.add_node(&format!("host{index}")),
            options: ClusterOptions {
                location: NodeLocation {
                    peer_address: format!("host{index}:7000"),
                    rack: format!("rack{}", index % 3),
                },
                bootstrap: index == 0,
                is_loopback_only: true,
                join_addresses: Vec::from_iter((index > 0).then(|| "host0:7000".into())),
                peer_markers: None,
                stopped_peer_ids: Vec::new(),
                max_cluster_version: ClusterVersion::LATEST,
                policy: ControllerPolicy {
                    rebuild_delay: REBUILD_DELAY,
                    ..Default::default()
                },
            },
            state: Arc::default(),
        };
        Self {
            hosts: (0..host_count).map(create_host).collect(),
        }
    }

    pub async fn start_cluster(simulation: &Simulation, host_count: usize) -> Self {
        let harness = Self::new(simulation, host_count);
        harness.restart_all().await;
        harness
    }

    pub async fn restart_all(&self) -> Arc<ShardMap> {
        self.hosts.iter().for_each(Host::restart_process);
        self.wait_for_convergence().await
    }

    pub fn list_running_hosts(&self) -> Vec<&Host> {
        let hosts = self.hosts.iter();
        hosts
            .filter(|host| host.node.is_running() && host.get_exit().is_none())
            .collect()
    }

    /// Waits until all running hosts have one map, in which they have their configured locations
    /// and hold all votes of a metadata group of the expected size.
    pub async fn wait_for_convergence(&self) -> Arc<ShardMap> {
        wait_until(TIMEOUT, || {
            let hosts = self.list_running_hosts();
            if !hosts.iter().all(|host| host.is_member()) {
                return false;
            }
            let map = hosts[0].load_map();
            let group = &map.metadata_group;
            let expected_count = [1, 1, 3, 3, 5][map.nodes.len().min(5) - 1];
            let running_voters = hosts
                .iter()
                .filter_map(|host| group.find_member(host.get_node_id()));
            group.change.is_none()
                && group.voters.len() == expected_count
                && running_voters.count() == expected_count
                && hosts.iter().all(|host| {
                    host.load_map() == map
                        && (map.nodes.get(&host.get_node_id())).is_some_and(|node| {
                            let is_holder = group.find_member(node.id).is_some()
                                || map
                                    .iter_shards()
                                    .any(|shard| shard.find_replica(node.id).is_some());
                            node.location == host.options.location
                                && node.is_counted_in_majority == is_holder
                        })
                })
        })
        .await;
        self.list_running_hosts()[0].load_map()
    }

    /// Returns the running hosts: the metadata leader, the other voters, then the rest.
    pub async fn list_hosts_by_role(&self) -> Vec<&Host> {
        let hosts = self.list_running_hosts();
        let map = hosts[0].read_linearizable_map().await.unwrap();
        let info = hosts[0]
            .run_request(|cluster| async move { cluster.get_cluster_info().await })
            .await;
        let hosts = hosts.into_iter().sorted_by_key(|host| {
            let node_id = host.get_node_id();
            (
                node_id != info.metadata_leader.unwrap(),
                map.metadata_group.find_member(node_id).is_none(),
            )
        });
        hosts.collect()
    }
}

pub async fn wait_for_delivery(hosts: &[&Host], version: MapVersion) {
    wait_until(GUARANTEE_TIMEOUT, || {
        hosts.iter().all(|host| host.load_map().version >= version)
    })
    .await;
}

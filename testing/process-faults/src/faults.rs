//! Injects faults into a local cluster under the workload.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use itertools::{Itertools, iproduct};
use liveshard_history::Outcome;
use liveshard_testkit::{
    ClusterOptions, DiskOptions, DiskSpeed, EnvironmentOptions, FaultCluster, FaultNode, Launcher,
    LiveshardLauncher, NodeConfig, cut_power,
};
use rand::{random_range, seq::SliceRandom};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Report, Workload, WorkloadOptions, operator::COMPLETED_SPLIT, proxy::PeerProxies};

const SERVER_COUNT: usize = 5;
const MINORITY_SERVER_COUNT: usize = 2;
/// A fault lasts up to twice as long, so about half of them start rebuilds.
const REBUILD_DELAY: Duration = Duration::from_secs(2);
const HEARTBEAT_EXPIRY_DELAY: Duration = Duration::from_secs(2);
const MINORITY_WRITES_PER_NODE: usize = 12;
const DISK_OPTIONS: DiskOptions = DiskOptions {
    capacity_bytes: 4 << 30,
    write_cache_bytes: 16 << 20,
};
/// A run continues until each of these has succeeded, so that it cannot pass without them.
const REQUIRED_OPERATIONS: [&str; 10] = [
    "upsert",
    "update",
    "delete",
    "retrieve",
    "search",
    "exact search",
    "scroll",
    "count",
    "move_shard",
    "scan of a restore",
];

/// Each fault hits random nodes for a random duration.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill {
        node_count: usize,
    },
    /// Requires `FaultOptions::disk_speed`.
    PowerLoss {
        node_count: usize,
    },
    Pause {
        node_count: usize,
    },
    Terminate,
    EmptyDisk,
    OldDisk,
    /// Separates two nodes from the other three, and checks G7.
    Partition,
    /// Blocks a random third of the directed links.
    OneWayPartition,
}

pub struct FaultOptions {
    pub binary_path: PathBuf,
    /// Receives the data and the logs of the five nodes.
    pub directory: PathBuf,
    pub faults: Vec<Fault>,
    /// Gives each node a throttled disk, which requires root.
    pub disk_speed: Option<DiskSpeed>,
    /// Gives the collection a backup schedule, and checks restores to a time.
    pub restores_to_time: bool,
    pub workload: WorkloadOptions,
}

/// Starts a cluster, and injects `options.faults` in order under the workload.
pub async fn run_faults(options: FaultOptions) -> Result<Report> {
    let proxies = PeerProxies::start_listeners(SERVER_COUNT).await?;
    let launcher = ProxiedLauncher {
        launcher: LiveshardLauncher {
            binary_path: options.binary_path.clone(),
            extra_arguments: vec![
                format!("--rebuild-delay={REBUILD_DELAY:?}"),
                format!("--cluster-secret={:032x}", rand::random::<u128>()),
                format!(
                    "--backup-store={}",
                    options.directory.join("backups").display()
                ),
            ],
        },
        proxy_addresses: proxies.addresses.clone(),
    };
    let cluster_options = ClusterOptions::new(&options.directory, SERVER_COUNT);
    let environment_options = EnvironmentOptions {
        disk: options.disk_speed.map(|_| DISK_OPTIONS),
        ..EnvironmentOptions::default()
    };
    let mut cluster = FaultCluster::spawn_nodes_in_environments(
        Arc::new(launcher),
        cluster_options,
        environment_options,
    )
    .await?;
    for node in cluster.get_nodes() {
        register_process(&proxies, node);
        if let Some(disk) = node.get_environment().get_disk() {
            disk.set_speed(options.disk_speed);
        }
    }
    cluster.wait_until_ready().await?;
    let urls = cluster.get_nodes().iter().map(FaultNode::get_http_url);
    let workload = Workload::create_collection(urls.collect(), options.workload.clone());
    let workload = Arc::new(workload.await?);
    let restores_to_time = options.restores_to_time;
    if restores_to_time {
        workload.schedule_backups().await?;
    }
    let mut injector = Injector {
        cluster,
        proxies,
        workload: workload.clone(),
        options,
    };
    // Mounts and process exits block, so they must not share a task with the clients.
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let executor = tokio::runtime::Handle::current();
    let injection = tokio::task::spawn_blocking(move || {
        let _ = sender.send(executor.block_on(injector.inject_faults()));
        injector
    });
    let faults = async { receiver.await? };
    let report = match restores_to_time {
        true => workload.run_during(workload.restore_during(faults)).await,
        false => workload.run_during(faults).await,
    };
    injection.await?.cluster.check_processes()?;
    Ok(report)
}

struct ProxiedLauncher {
    launcher: LiveshardLauncher,
    proxy_addresses: Vec<SocketAddr>,
}

impl Launcher for ProxiedLauncher {
    fn build_command(&self, node: &NodeConfig, cluster_nodes: &[NodeConfig]) -> Command {
        let mut peers = cluster_nodes.to_vec();
        for peer in &mut peers {
            peer.peer_address = self.proxy_addresses[peer.index];
        }
        let mut command = self.launcher.build_command(node, &peers);
        command.arg(format!(
            "--advertise-addr={}",
            self.proxy_addresses[node.index]
        ));
        command
    }
}

fn register_process(proxies: &PeerProxies, node: &FaultNode) {
    let (config, process) = (
        node.get_config(),
        node.get_process().expect("the node is running"),
    );
    proxies.register_process(config.index, process.get_pid(), config.peer_address);
}

struct Injector {
    cluster: FaultCluster,
    proxies: PeerProxies,
    workload: Arc<Workload>,
    options: FaultOptions,
}

impl Injector {
    async fn inject_faults(&mut self) -> Result<()> {
        for fault in self.options.faults.clone() {
            sleep(random_range(REBUILD_DELAY / 4..REBUILD_DELAY)).await;
            let mut indexes = (0..SERVER_COUNT).collect_vec();
            indexes.shuffle(&mut rand::rng());
            let time_us = self.workload.recorder.get_time_us();
            let time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
            println!("{time}, at {time_us} us: {fault:?} on the first of the nodes {indexes:?}");
            let result = self.inject_fault(fault, &indexes).await;
            self.cluster.check_processes()?;
            result.with_context(|| format!("during {fault:?}"))?;
        }
        let mut expected_counts = Vec::from(REQUIRED_OPERATIONS.map(|operation| (operation, 1)));
        expected_counts.push((COMPLETED_SPLIT, self.options.workload.split_count.into()));
        self.workload
            .wait_for_success_counts(&expected_counts)
            .await
    }

    async fn inject_fault(&mut self, fault: Fault, indexes: &[usize]) -> Result<()> {
        let duration = random_range(Duration::ZERO..2 * REBUILD_DELAY);
        match fault {
            Fault::Kill { node_count } => {
                // Pauses first, so that no node observes the exit of another.
                self.apply_to_nodes(&indexes[..node_count], FaultNode::pause_process)?;
                for &index in &indexes[..node_count] {
                    self.get_node(index).kill_process();
                }
            }
            Fault::PowerLoss { node_count } => {
                self.apply_to_nodes(&indexes[..node_count], FaultNode::pause_process)?;
                self.apply_to_nodes(&indexes[..node_count], cut_power)?;
            }
            Fault::Pause { node_count } => {
                self.apply_to_nodes(&indexes[..node_count], FaultNode::pause_process)?;
            }
            Fault::Terminate => {
                // A process that has not installed its signal handler yet dies of the signal.
                self.get_node(indexes[0]).wait_until_ready().await?;
                let status = self.get_node(indexes[0]).terminate_process().await?;
                ensure!(status.success(), "node {} exited with {status}", indexes[0]);
            }
            Fault::EmptyDisk => {
                self.workload.wait_until_healthy().await?;
                replace_data(self.get_node(indexes[0]), None)?;
            }
            Fault::OldDisk => self.roll_back_disk(indexes[0]).await?,
            Fault::Partition => {
                let (minority, majority) = indexes.split_at(MINORITY_SERVER_COUNT);
                let links = iproduct!(minority, majority).flat_map(|(&a, &b)| [(a, b), (b, a)]);
                // While a node has two ids or none, two nodes need not be a minority.
                self.workload.wait_until_healthy().await?;
                self.proxies.set_blocked_links(links);
                self.check_minority_refuses_writes(minority).await?;
            }
            Fault::OneWayPartition => {
                let links = iproduct!(0..SERVER_COUNT, 0..SERVER_COUNT);
                self.proxies
                    .set_blocked_links(links.filter(|_| rand::random_ratio(1, 3)));
            }
        }
        sleep(duration).await;
        self.end_fault()
    }

    fn end_fault(&mut self) -> Result<()> {
        self.proxies.set_blocked_links([]);
        for node in self.cluster.get_nodes_mut() {
            match node.get_process() {
                Some(_) => node.resume_process()?,
                None => node.start_process()?,
            }
            register_process(&self.proxies, node);
        }
        Ok(())
    }

    async fn roll_back_disk(&mut self, index: usize) -> Result<()> {
        let image_directory = self.options.directory.join("old-disk");
        let node = self.get_node(index);
        node.kill_process();
        copy_directory(&node.get_config().data_directory, &image_directory)?;
        self.end_fault()?;
        self.workload.wait_until_healthy().await?;
        sleep(random_range(Duration::ZERO..REBUILD_DELAY)).await;
        replace_data(self.get_node(index), Some(&image_directory))?;
        Ok(std::fs::remove_dir_all(image_directory)?)
    }

    async fn check_minority_refuses_writes(&self, minority: &[usize]) -> Result<()> {
        let (workload, start_time) = (&self.workload, Instant::now());
        let check_writes = || async {
            let delay = start_time.elapsed();
            let writes = iproduct!(minority, 0..MINORITY_WRITES_PER_NODE)
                .map(|(&index, _)| workload.insert_new_key(&workload.nodes[index]));
            for (key, outcome) in join_all(writes).await {
                ensure!(
                    outcome == Outcome::Refused,
                    "G7: the minority {minority:?} did not refuse key {key}, sent {delay:?} after the split: {outcome:?}"
                );
            }
            Ok(())
        };
        check_writes().await?;
        sleep_until(start_time + HEARTBEAT_EXPIRY_DELAY).await;
        check_writes().await
    }

    fn get_node(&mut self, index: usize) -> &mut FaultNode {
        &mut self.cluster.get_nodes_mut()[index]
    }

    fn apply_to_nodes(
        &mut self,
        indexes: &[usize],
        action: fn(&mut FaultNode) -> Result<()>,
    ) -> Result<()> {
        indexes
            .iter()
            .try_for_each(|&index| action(self.get_node(index)))
    }
}

/// Kills `node`, and replaces its data with `image_directory` or with nothing.
fn replace_data(node: &mut FaultNode, image_directory: Option<&Path>) -> Result<()> {
    node.kill_process();
    let data_directory = &node.get_config().data_directory;
    std::fs::remove_dir_all(data_directory)?;
    match image_directory {
        Some(image_directory) => copy_directory(image_directory, data_directory)?,
        None => std::fs::create_dir(data_directory)?,
    }
    node.get_environment()
        .get_disk()
        .map_or(Ok(()), |disk| disk.sync_filesystem())
}

/// Preserves hard links, which snapshots use.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    let mut command = Command::new("cp");
    let status = command.arg("--archive").args([source, target]).status()?;
    ensure!(status.success(), "{command:?} failed with {status}");
    Ok(())
}

//! A cluster of server processes on loopback addresses.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;

use crate::node::wait_until_nodes_ready;
use crate::ports::PortReservation;
use crate::{Launcher, LocalNode, NodeConfig, NodeEnvironment, ResourceUsage};

const PORT_STRIDE: usize = 10;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Holds `node-<index>/` and `node-<index>.log`. The caller deletes it.
    pub directory: PathBuf,
    pub node_count: usize,
    /// Node `i` is in rack `rack-<i % rack_count>`. With 0, nodes name no rack.
    pub rack_count: usize,
    /// Node `i` uses `base_port + 10 * i` (REST), `+ 1` (gRPC) and `+ 2` (peers).
    /// With `None`, nodes use free ports.
    pub base_port: Option<u16>,
    /// The CPUs of each node. Nodes beyond the end of the list are not pinned.
    pub cpus_by_node: Vec<Vec<usize>>,
}

impl ClusterOptions {
    pub fn new(directory: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            directory: directory.into(),
            node_count,
            rack_count: 0,
            base_port: None,
            cpus_by_node: Vec::new(),
        }
    }

    fn reserve_ports(&self, node_index: usize) -> Result<[PortReservation; 3]> {
        let reserve_port = |offset: usize| {
            let Some(base_port) = self.base_port else {
                return PortReservation::reserve_free_port();
            };
            let port = usize::from(base_port) + PORT_STRIDE * node_index + offset;
            ensure!(
                (1..=usize::from(u16::MAX)).contains(&port),
                "port {port} of node {node_index} is outside 1..=65535"
            );
            PortReservation::reserve_port(port as u16)
        };
        Ok([reserve_port(0)?, reserve_port(1)?, reserve_port(2)?])
    }
}

/// Dropping a cluster kills its processes and then drops their environments.
pub struct LocalCluster<E: NodeEnvironment = ()> {
    nodes: Vec<LocalNode<E>>,
    environment_options: E::Options,
    options: ClusterOptions,
    launcher: Arc<dyn Launcher>,
}

impl LocalCluster {
    /// Starts `options.node_count` nodes, on their existing data if any, and waits until all are ready.
    pub async fn start_nodes(launcher: Arc<dyn Launcher>, options: ClusterOptions) -> Result<Self> {
        Self::start_nodes_in_environments(launcher, options, ()).await
    }

    /// Like `start_nodes`, but waits only if the launcher's startup is sequential.
    pub async fn spawn_nodes(launcher: Arc<dyn Launcher>, options: ClusterOptions) -> Result<Self> {
        Self::spawn_nodes_in_environments(launcher, options, ()).await
    }
}

impl<E: NodeEnvironment> LocalCluster<E> {
    /// Like `start_nodes`, and gives each node an environment created from `environment_options`.
    pub async fn start_nodes_in_environments(
        launcher: Arc<dyn Launcher>,
        options: ClusterOptions,
        environment_options: E::Options,
    ) -> Result<Self> {
        let mut cluster =
            Self::spawn_nodes_in_environments(launcher, options, environment_options).await?;
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Like `spawn_nodes`, and gives each node an environment created from `environment_options`.
    pub async fn spawn_nodes_in_environments(
        launcher: Arc<dyn Launcher>,
        options: ClusterOptions,
        environment_options: E::Options,
    ) -> Result<Self> {
        let node_count = options.node_count;
        ensure!(node_count > 0, "node_count is 0, expected at least 1");
        let mut cluster = Self {
            nodes: Vec::new(),
            environment_options,
            options,
            launcher,
        };
        cluster.spawn_additional_nodes(node_count, None).await?;
        Ok(cluster)
    }

    /// Starts `node_count` more nodes with the next indexes, and waits until they are ready.
    /// `rack` replaces the rack that their indexes imply.
    pub async fn add_nodes(&mut self, node_count: usize, rack: Option<&str>) -> Result<()> {
        let first_index = self.nodes.len();
        self.spawn_additional_nodes(node_count, rack).await?;
        wait_until_nodes_ready(self.nodes[first_index..].iter_mut().collect()).await
    }

    async fn spawn_additional_nodes(
        &mut self,
        node_count: usize,
        rack: Option<&str>,
    ) -> Result<()> {
        let options = &self.options;
        let first_index = self.nodes.len();
        let mut configs: Vec<_> = self.nodes.iter().map(|node| node.config.clone()).collect();
        let mut resources = Vec::new();
        for index in first_index..first_index + node_count {
            let ports = options.reserve_ports(index)?;
            let directory = std::path::absolute(options.directory.join(format!("node-{index}")))?;
            std::fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            let mut config = NodeConfig {
                index,
                log_path: directory.with_extension("log"),
                data_directory: directory,
                http_address: ports[0].address,
                grpc_address: ports[1].address,
                peer_address: ports[2].address,
                rack: rack.map(String::from).or(index
                    .checked_rem(options.rack_count)
                    .map(|rack| format!("rack-{rack}"))),
                cpus: options.cpus_by_node.get(index).cloned().unwrap_or_default(),
            };
            let environment = E::from_options(&self.environment_options, &mut config)?;
            configs.push(config);
            resources.push((index, ports, environment));
        }

        let cluster_nodes: Arc<[NodeConfig]> = configs.into();
        for (index, ports, environment) in resources {
            let mut node = LocalNode {
                process: None,
                environment,
                config: cluster_nodes[index].clone(),
                cluster_nodes: cluster_nodes.clone(),
                launcher: self.launcher.clone(),
                _ports: ports,
            };
            node.start_process()?;
            if self.launcher.is_startup_sequential() {
                node.wait_until_ready().await?;
            }
            self.nodes.push(node);
        }
        Ok(())
    }

    /// Returns all nodes by index, including stopped ones.
    pub fn get_nodes(&self) -> &[LocalNode<E>] {
        &self.nodes
    }

    pub fn get_nodes_mut(&mut self) -> &mut [LocalNode<E>] {
        &mut self.nodes
    }

    /// Waits until every running node is ready.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        wait_until_nodes_ready(self.iter_running_nodes().collect()).await
    }

    /// Returns an error if a process has exited by itself. Each exit is reported once.
    pub fn check_processes(&mut self) -> Result<()> {
        self.iter_running_nodes()
            .try_for_each(LocalNode::check_process)
    }

    /// Stops all running nodes at once and waits until they have exited. SIGINT skips the shutdown
    /// delay, because no node remains to take over their clients.
    pub async fn terminate_processes(&mut self) -> Result<()> {
        try_join_all(
            self.iter_running_nodes()
                .map(|node| node.stop_process(Signal::INT)),
        )
        .await?;
        Ok(())
    }

    /// Returns the sum over all running nodes.
    pub fn read_resource_usage(&self) -> Result<ResourceUsage> {
        let mut total = ResourceUsage::default();
        for process in self.nodes.iter().filter_map(LocalNode::get_process) {
            let usage = process.read_resource_usage()?;
            total.cpu_time += usage.cpu_time;
            total.resident_bytes += usage.resident_bytes;
        }
        Ok(total)
    }

    fn iter_running_nodes(&mut self) -> impl Iterator<Item = &mut LocalNode<E>> {
        self.nodes.iter_mut().filter(|node| node.process.is_some())
    }
}

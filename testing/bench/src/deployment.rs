//! The cluster under test: started by the benchmark, or already running.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use liveshard_load_generator::admin::{AdminClient, connect_to_nodes};
use liveshard_load_generator::client::Client;
use liveshard_testkit::{
    ClusterOptions, DiskOptions, DiskSpeed, DiskTraffic, EnvironmentOptions, FaultCluster,
    FaultNode, Launcher, LiveshardLauncher, MemoryCgroup, ResourceUsage, ThrottledDisk,
    list_allowed_cpus,
};
use tempfile::TempDir;

use crate::options::{DeploymentOptions, System};
use crate::qdrant::QdrantLauncher;

const DISK_OPTIONS: DiskOptions = DiskOptions {
    capacity_bytes: 100 << 30,
    write_cache_bytes: 0,
};

/// The CPUs of this process, read before it pins itself.
static ALLOWED_CPUS: std::sync::LazyLock<Vec<usize>> =
    std::sync::LazyLock::new(|| list_allowed_cpus().expect("a thread can read its own affinity"));

/// Returns the CPUs of each node and those of the benchmark itself.
pub fn assign_cpus(options: &DeploymentOptions) -> Result<(Vec<Vec<usize>>, &'static [usize])> {
    let Some(cpus_per_node) = options.cpus_per_node else {
        return Ok((Vec::new(), &ALLOWED_CPUS));
    };
    let node_count = options.node_count.saturating_add(options.spare_node_count);
    let server_cpu_count = cpus_per_node.saturating_mul(node_count).get();
    ensure!(
        server_cpu_count < ALLOWED_CPUS.len(),
        "the nodes need {server_cpu_count} CPUs and the benchmark needs 1, but {} are available",
        ALLOWED_CPUS.len()
    );
    let (server_cpus, client_cpus) = ALLOWED_CPUS.split_at(server_cpu_count);
    Ok((
        server_cpus
            .chunks(cpus_per_node.get())
            .map(Vec::from)
            .collect(),
        client_cpus,
    ))
}

/// Returns each node's anonymous memory in `allocations` plus `cache_bytes`, so later allocations
/// shrink the page cache. The nodes after the first `loaded_node_count` are spares that hold no
/// replica yet, and count with the mean allocation of the loaded nodes.
fn compute_memory_limits(
    allocations: &[u64],
    loaded_node_count: usize,
    cache_bytes: u64,
) -> Vec<u64> {
    let mut expected_allocations = allocations[..loaded_node_count].to_vec();
    let mean_bytes = expected_allocations.iter().sum::<u64>() / loaded_node_count as u64;
    expected_allocations.resize(allocations.len(), mean_bytes);
    expected_allocations
        .iter()
        .map(|bytes| bytes + cache_bytes)
        .collect()
}

pub struct Deployment {
    pub grpc_urls: Vec<String>,
    /// One client per node, by node index.
    pub admins: Vec<AdminClient>,
    /// `None` for a cluster that was already running. Dropped before `_directory`.
    pub cluster: Option<FaultCluster>,
    _directory: Option<TempDir>,
    options: DeploymentOptions,
}

impl Deployment {
    pub async fn from_options(options: DeploymentOptions) -> Result<Self> {
        let Some(binary_path) = &options.binary_path else {
            return Ok(Self {
                grpc_urls: options.grpc_urls.clone(),
                admins: options
                    .http_urls
                    .iter()
                    .map(|url| AdminClient::new(url, options.api_key.as_deref()))
                    .collect::<Result<_>>()?,
                cluster: None,
                _directory: None,
                options,
            });
        };
        let binary_path = std::path::absolute(binary_path)?;
        let extra_arguments = options.server_arguments.clone();
        let launcher: Arc<dyn Launcher> = match options.system {
            System::Liveshard => Arc::new(LiveshardLauncher {
                binary_path,
                extra_arguments,
            }),
            System::Qdrant => Arc::new(QdrantLauncher {
                binary_path,
                extra_arguments,
            }),
        };
        let directory = TempDir::with_prefix_in("liveshard-", &options.work_directory)?;
        let node_count = options.node_count.get();
        eprintln!(
            "Starting {node_count} nodes in {}",
            directory.path().display()
        );
        let cluster_options = ClusterOptions {
            rack_count: options.rack_count,
            cpus_by_node: assign_cpus(&options)?.0,
            ..ClusterOptions::new(directory.path(), node_count)
        };
        let environment_options = EnvironmentOptions {
            disk: options.disk_mib_per_second.map(|_| DISK_OPTIONS),
            has_memory_cgroups: options.page_cache_mib.is_some(),
            can_drop_packets: options.can_drop_packets,
        };
        let cluster = FaultCluster::start_nodes_in_environments(
            launcher,
            cluster_options,
            environment_options,
        )
        .await?;
        let admins = connect_to_nodes(cluster.get_nodes(), options.api_key.as_deref()).await?;
        Ok(Self {
            grpc_urls: cluster
                .get_nodes()
                .iter()
                .map(FaultNode::get_grpc_url)
                .collect(),
            admins,
            cluster: Some(cluster),
            _directory: Some(directory),
            options,
        })
    }

    /// The load sends no requests to these nodes.
    pub async fn add_spare_nodes(&mut self, rack: Option<&str>) -> Result<()> {
        let cluster = self.cluster.as_mut().expect("the options name a binary");
        cluster
            .add_nodes(self.options.spare_node_count, rack)
            .await?;
        for node in &cluster.get_nodes()[self.admins.len()..] {
            self.admins.push(AdminClient::new(
                &node.get_http_url(),
                self.options.api_key.as_deref(),
            )?);
        }
        Ok(())
    }

    pub fn create_client(&self) -> Result<Client> {
        let api_key = self.options.api_key.as_deref();
        Client::new(&self.grpc_urls, api_key, self.options.rack_count)
    }

    pub fn get_cluster(&self) -> &FaultCluster {
        self.cluster.as_ref().expect("the options name a binary")
    }

    pub fn get_node_mut(&mut self, node_index: usize) -> &mut FaultNode {
        let cluster = self.cluster.as_mut().expect("the options name a binary");
        &mut cluster.get_nodes_mut()[node_index]
    }

    /// Limits the disks and their page caches. Writes dirty pages first, so that a window does not
    /// measure the writeback of the ingestion.
    pub fn throttle_disks(&self) -> Result<()> {
        for disk in self.iter_disks() {
            disk.sync_filesystem()?;
            disk.set_speed(self.compute_disk_speed(1));
        }
        if let Some(cache_mib) = self.options.page_cache_mib {
            let allocations: Vec<u64> = (self.iter_memory_cgroups())
                .map(MemoryCgroup::read_anonymous_bytes)
                .collect::<Result<_>>()?;
            let cache_bytes = u64::from(cache_mib.get()) << 20;
            let limits =
                compute_memory_limits(&allocations, self.options.node_count.get(), cache_bytes);
            for (cgroup, limit) in self.iter_memory_cgroups().zip(limits) {
                cgroup.limit_memory(limit)?;
            }
        }
        Ok(())
    }

    pub fn unthrottle_disks(&self) -> Result<()> {
        self.iter_disks().for_each(|disk| disk.set_speed(None));
        self.iter_memory_cgroups()
            .try_for_each(MemoryCgroup::remove_limit)
    }

    pub fn slow_disk(&self, node_index: usize, slowdown_factor: u32) {
        let disk = self
            .iter_disks()
            .nth(node_index)
            .expect("the node has a throttled disk");
        disk.set_speed(self.compute_disk_speed(slowdown_factor));
    }

    fn compute_disk_speed(&self, slowdown_factor: u32) -> Option<DiskSpeed> {
        let bytes_per_second = u64::from(self.options.disk_mib_per_second?.get()) << 20;
        Some(DiskSpeed {
            bytes_per_second: bytes_per_second / u64::from(slowdown_factor),
            operations_per_second: self.options.disk_iops.get().div_ceil(slowdown_factor),
        })
    }

    /// Returns one entry per node, or none without throttled disks.
    pub fn list_disk_traffic(&self) -> Vec<DiskTraffic> {
        self.iter_disks().map(ThrottledDisk::get_traffic).collect()
    }

    /// Returns the CPU time of each node's process, or zero if it is not running.
    pub fn list_cpu_times(&self) -> Result<Vec<Duration>> {
        let read_cpu_time = |node: &FaultNode| match node.get_process() {
            Some(process) => Ok(process.read_resource_usage()?.cpu_time),
            None => Ok(Duration::ZERO),
        };
        self.iter_nodes().map(read_cpu_time).collect()
    }

    /// Returns an error if a server process has exited by itself.
    pub fn check_processes(&mut self) -> Result<()> {
        self.cluster
            .as_mut()
            .map_or(Ok(()), FaultCluster::check_processes)
    }

    pub fn read_resource_usage(&self) -> Result<Option<ResourceUsage>> {
        self.cluster
            .as_ref()
            .map(FaultCluster::read_resource_usage)
            .transpose()
    }

    fn iter_nodes(&self) -> impl Iterator<Item = &FaultNode> {
        self.cluster.iter().flat_map(FaultCluster::get_nodes)
    }

    fn iter_disks(&self) -> impl Iterator<Item = &ThrottledDisk> {
        self.iter_nodes()
            .filter_map(|node| node.get_environment().get_disk())
    }

    fn iter_memory_cgroups(&self) -> impl Iterator<Item = &MemoryCgroup> {
        self.iter_nodes()
            .filter_map(|node| node.get_environment().get_memory_cgroup())
    }

    fn copy_logs(&self) -> Result<()> {
        let Some(directory) = &self.options.log_directory else {
            return Ok(());
        };
        std::fs::create_dir_all(directory)?;
        for config in self.iter_nodes().map(FaultNode::get_config) {
            let destination = directory.join(format!("node-{}.log", config.index));
            std::fs::copy(&config.log_path, &destination)
                .with_context(|| destination.display().to_string())?;
        }
        Ok(())
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        // A crashed node is the likely cause of the error that ended the benchmark early.
        while let Err(error) = self.check_processes() {
            eprintln!("{error:#}");
        }
        if let Err(error) = self.copy_logs() {
            eprintln!("cannot copy the nodes' logs: {error:#}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_node_gets_the_memory_of_a_loaded_node() {
        assert_eq!(
            compute_memory_limits(&[100, 140, 10], 2, 200),
            [300, 340, 320]
        );
    }
}

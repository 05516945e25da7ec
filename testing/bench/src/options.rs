//! Options that all scenarios share.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;

use liveshard_load_generator::options::{CollectionOptions, TrafficOptions};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum System {
    Liveshard,
    Qdrant,
}

#[derive(Clone, clap::Args, Serialize)]
pub struct CommonOptions {
    /// Write the full report to this JSON file
    #[arg(long = "output")]
    pub(crate) output_path: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Cluster")]
    pub(crate) deployment: DeploymentOptions,
    #[command(flatten, next_help_heading = "Collection")]
    pub(crate) collection: CollectionOptions,
    #[command(flatten, next_help_heading = "Traffic")]
    pub(crate) traffic: TrafficOptions,
}

#[derive(Clone, clap::Args, Serialize)]
pub(crate) struct DeploymentOptions {
    /// The kind of server to measure
    #[arg(long, value_enum, default_value = "liveshard")]
    pub system: System,
    /// Start a local cluster from this server binary
    #[arg(long = "binary", required_unless_present = "grpc_urls")]
    pub binary_path: Option<PathBuf>,
    /// Use a running cluster: the gRPC URL of each node
    #[arg(long, value_delimiter = ',', requires = "http_urls")]
    #[arg(conflicts_with_all = ["binary_path", "node_count", "cpus_per_node", "disk_mib_per_second"])]
    pub grpc_urls: Vec<String>,
    /// Use a running cluster: the REST URL of each node
    #[arg(long, value_delimiter = ',', conflicts_with = "binary_path")]
    pub http_urls: Vec<String>,
    /// Use a running cluster: its API key
    #[arg(long, env = "LIVESHARD_API_KEY", hide_env_values = true)]
    #[serde(skip)]
    pub api_key: Option<String>,
    /// Number of server processes
    #[arg(long = "nodes", default_value = "6")]
    pub node_count: NonZeroUsize,
    /// Number of empty nodes that `rebuild` adds to the failed node's rack before the load
    #[arg(long = "spare-nodes", default_value_t = 0, requires = "binary_path")]
    pub spare_node_count: usize,
    /// Number of racks, with node `i` in rack `i` modulo this number; 0 names no racks
    #[arg(long = "racks", default_value_t = 0)]
    pub rack_count: usize,
    /// Pin each node to this many CPUs, and the benchmark to the remaining ones
    #[arg(long)]
    pub cpus_per_node: Option<NonZeroUsize>,
    /// Give each node a disk with this bandwidth, limited after ingestion (requires root)
    #[arg(long)]
    pub disk_mib_per_second: Option<NonZeroU32>,
    /// Operations per second of each throttled disk
    #[arg(long, default_value = "20000", requires = "disk_mib_per_second")]
    pub disk_iops: NonZeroU32,
    /// After ingestion, limit each node's memory to what it has allocated plus this size (a cgroup)
    #[arg(long, requires = "disk_mib_per_second")]
    pub page_cache_mib: Option<NonZeroU32>,
    /// Set by the scenario that drops packets.
    #[arg(skip)]
    pub can_drop_packets: bool,
    /// Parent of the temporary directory that holds the nodes' data
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub work_directory: PathBuf,
    /// Copy the nodes' logs to this directory at the end, also after a failure
    #[arg(long)]
    pub log_directory: Option<PathBuf>,
    /// An additional argument for each server process; may be repeated
    #[arg(long = "server-argument", allow_hyphen_values = true)]
    pub server_arguments: Vec<String>,
}

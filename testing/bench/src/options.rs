//! Options that all scenarios share.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use serde_json::{Map, Value};

use crate::catalog::FilterKind;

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

#[derive(Clone, clap::Args, Serialize)]
pub(crate) struct CollectionOptions {
    /// Directory written by tools/build_embeddings.py [default: synthetic vectors]
    #[arg(long = "dataset")]
    pub dataset_directory: Option<PathBuf>,
    /// Number of points to load
    #[arg(long = "points", default_value = "1000000")]
    pub point_count: NonZeroUsize,
    /// Dimension of synthetic vectors
    #[arg(long, default_value = "384", conflicts_with = "dataset_directory")]
    pub dimension: NonZeroUsize,
    /// Number of shards
    #[arg(long = "shards", default_value = "64")]
    pub shard_count: NonZeroU32,
    /// Number of replicas of each shard
    #[arg(long, default_value = "3")]
    pub replication_factor: NonZeroUsize,
    /// JSON object whose top-level keys replace those of the request that creates the collection
    #[arg(long, default_value = "{}")]
    pub collection_config: Map<String, Value>,
    /// Seed of the synthetic vectors and of the request sequence
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, clap::Args, Serialize)]
pub(crate) struct TrafficOptions {
    /// Number of distinct query vectors
    #[arg(long = "queries", default_value = "2000")]
    pub query_count: NonZeroUsize,
    /// Results per search
    #[arg(long, default_value = "10")]
    pub limit: NonZeroUsize,
    /// Filters that filtered searches use, in equal shares
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "price,category,brand,combined"
    )]
    pub filters: Vec<FilterKind>,
    /// Exponent of the Zipf distributions of queries and of written keys; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    pub zipf_exponent: f64,
    /// Time after which a request to a silent node is retried, once, on another node
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub request_timeout: Duration,
    /// Duration of the load before each window; its answers are checked, its latency is not reported
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub warmup: Duration,
    /// Use the lowest search effort that reaches this recall on the tuning queries
    #[arg(long, conflicts_with_all = ["hnsw_ef", "oversampling"])]
    pub target_recall: Option<f64>,
    /// Search effort [default: the server's]
    #[arg(long)]
    pub hnsw_ef: Option<u64>,
    /// Quantization oversampling factor [default: the server's]
    #[arg(long)]
    pub oversampling: Option<f64>,
    /// Request majority writes, strong ordering and quorum reads, which Qdrant omits by default
    #[arg(long = "strong-consistency")]
    pub is_strongly_consistent: bool,
}

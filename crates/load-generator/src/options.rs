//! The parameters of the collection and of the traffic.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use serde_json::{Map, Value};

use crate::COLLECTION_NAME;
use crate::catalog::FilterKind;

#[derive(Clone, clap::Args, Serialize)]
pub struct CollectionOptions {
    #[arg(skip = COLLECTION_NAME)]
    #[serde(skip)]
    pub name: &'static str,
    /// Directory written by tools/build_embeddings.py [default: synthetic vectors]
    #[arg(long = "dataset")]
    pub dataset_directory: Option<PathBuf>,
    /// Use the data set's short and misspelled queries, and categories that correlate with the vectors
    #[arg(long = "shop-queries", requires = "dataset_directory")]
    pub has_shop_queries: bool,
    /// Separate the synthetic vectors by category, so that the `category` filter usually excludes the neighborhood of the query
    #[arg(long = "distant-categories", conflicts_with = "dataset_directory")]
    pub has_distant_categories: bool,
    /// Give each point a sparse vector too, and fuse a dense and a sparse prefetch in about half of the searches
    #[arg(long = "hybrid")]
    pub is_hybrid: bool,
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
pub struct TrafficOptions {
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

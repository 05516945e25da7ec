//! Linearizable reads that cover each shard exactly once (G2, G9).

mod batch_tasks;
mod fan_out;
mod groups;
mod in_flight_limit;
mod joined_hits;
mod memory_retry;
mod mmr;
mod name_confirmation;
mod operations;
mod plan_lengths;
mod prefetch;
mod queries;
mod query_executor;
mod remote_part;
mod repeated_search;
mod request_memory;
mod requests;
mod search;
mod search_dispatch;
mod search_phases;
mod search_planning;
mod serving;
mod shard_groups;
mod shard_reader;
mod sparse_rounds;
mod sparse_search;
mod view_loads;

pub use fan_out::read_shards;
pub use groups::query_groups;
pub use name_confirmation::{refresh_collection, resolve_confirmed_collection, run_on_collection};
pub use operations::{CollectStatistics, FindIds, FindVersions, ReadOperation};
pub use queries::query_points;
pub use query_executor::QueryExecutor;
pub use request_memory::release_memory_above;
pub use requests::{count_facets, count_points, read_statistics, retrieve_points, scroll_points};
pub use shard_reader::ShardReader;

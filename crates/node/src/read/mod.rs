//! Linearizable reads that cover each shard exactly once (G2, G9).

mod coalescing;
mod delegation;
mod fan_out;
mod groups;
mod joined_hits;
mod memory_retry;
mod mmr;
mod operations;
mod prefetch;
mod queries;
mod remote_part;
mod repeated_search;
mod replica_weights;
mod requests;
mod router;
mod search;
mod serving;
mod shard_groups;

use std::sync::Arc;

pub(crate) use coalescing::SearchCoalescer;
pub(crate) use delegation::{DelegatePermits, SearchLoad};
pub(crate) use fan_out::{read_all_shards, read_shards};
pub(crate) use groups::query_groups;
pub(crate) use operations::{CollectStatistics, FindIds, FindVersions, ReadOperation};
pub(crate) use queries::{query_points, release_memory_above};
pub(crate) use remote_part::{RemoteParts, register_operation};
pub(crate) use requests::{
    check_map_version, count_facets, count_points, retrieve_points, scroll_points,
};
pub(crate) use router::ReadRouter;
pub(crate) use serving::ReadQueue;

use crate::context::Context;

pub(crate) fn register_handlers(context: &Arc<Context>) {
    remote_part::register_update_handler(context);
    context.register_handler(delegation::serve_delegated_search);
    register_operation::<search::Search>(context);
    register_operation::<repeated_search::RepeatedSearch>(context);
    register_operation::<operations::Retrieve>(context);
    register_operation::<operations::Scroll>(context);
    register_operation::<operations::Count>(context);
    register_operation::<operations::OrderPoints>(context);
    register_operation::<operations::CountFacets>(context);
    register_operation::<operations::CountUuidFacets>(context);
    register_operation::<operations::Sample>(context);
    register_operation::<operations::SearchByExamples>(context);
    register_operation::<FindIds>(context);
    register_operation::<FindVersions>(context);
    register_operation::<CollectStatistics>(context);
}

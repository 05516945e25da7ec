//! Linearizable reads that cover each shard exactly once (G2, G9).

mod coalescing;
mod delegation;
mod fan_out;
mod groups;
mod mmr;
mod operations;
mod prefetch;
mod queries;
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
pub(crate) use operations::{CollectStatistics, FindIds, ReadOperation};
pub(crate) use queries::query_points;
pub(crate) use requests::{count_facets, count_points, retrieve_points, scroll_points};
pub(crate) use router::ReadRouter;
pub(crate) use serving::{ReadQueue, serve_read};

use crate::context::Context;

pub(crate) fn register_handlers(context: &Arc<Context>) {
    context.register_handler(delegation::serve_delegated_search);
    context.register_handler(serve_read::<search::Search>);
    context.register_handler(serve_read::<operations::Retrieve>);
    context.register_handler(serve_read::<operations::Scroll>);
    context.register_handler(serve_read::<operations::Count>);
    context.register_handler(serve_read::<operations::OrderPoints>);
    context.register_handler(serve_read::<operations::CountFacets>);
    context.register_handler(serve_read::<operations::CountUuidFacets>);
    context.register_handler(serve_read::<operations::Sample>);
    context.register_handler(serve_read::<operations::SearchByExamples>);
    context.register_handler(serve_read::<FindIds>);
    context.register_handler(serve_read::<CollectStatistics>);
}

//! Reads on the replicas of one node, and the merging of the results of several nodes.
//!
//! Each read takes the views of all local shards of its request and uses them in every phase, so
//! the id, score, filter match and payload of a result come from one version of the point.
//! Requests must have passed the `prepare_*` methods of `CollectionConfig`.
//!
//! Short work runs on the calling task. Long computations run on `Pool::Query`, and long scans
//! read bounded batches and yield between them. See `journal/decisions/filter-planner.md`.

mod batch_reader;
mod best_hits;
mod candidates;
mod estimate_errors;
mod examples;
mod facets;
mod field_order;
mod fusion;
mod manhattan;
mod merge;
mod mmr;
mod paging;
mod phases;
mod request_size;
mod rescoring;
mod retrieve;
mod sampling;
mod scroll;
mod search;
mod selection;
mod shard_groups;
mod similarity;
mod sparse;
mod text;

use std::sync::Arc;

use liveshard_model::{Filter, Result, Statistics};
pub use liveshard_payload_index::{TextStatistics, ValueRules};
use liveshard_runtime::Runtime;
use liveshard_storage::View;

pub use batch_reader::reserve_parsing_memory;
pub use examples::{ExampleRequest, search_by_examples, sum_weighted_vectors};
pub use facets::{
    FacetCounts, PartialFacets, count_facet_values, count_frequent_values, estimate_facet_bytes,
    merge_facet_counts,
};
pub use field_order::{OrderRequest, compare_ordered_records, merge_ordered_records, order_points};
pub use fusion::{fuse_rankings, rank_by_formula};
pub use merge::{merge_retrieved_records, merge_scroll_pages, merge_search_results};
pub use mmr::select_diverse_hits;
pub use paging::{Page, PagePlan, PageSearch};
pub use phases::{
    CodebookPlan, PageMerge, PageOutput, PageRequest, PlanUsage, RoundPlanner, round_query_vector,
    serve_page,
};
pub use request_size::estimate_copy_bytes;
pub use rescoring::{compare_ranks, compare_scored_records, passes_threshold};
pub use retrieve::retrieve_points;
pub use sampling::{PartialSample, SampleRequest, merge_samples, sample_points};
pub use scroll::{PartialPage, find_matching_ids, scroll_points};
pub use search::{SearchRequest, search_points};
pub use shard_groups::{
    GroupedViews, PartialHits, ShardOrigin, ViewOrigin, append_new_hits, merge_partial_hits,
    search_shard_groups,
};
pub use similarity::convert_to_score;
pub use sparse::{Frequencies, SparseRequest, count_sparse_frequencies, search_sparse_vectors};
pub use text::{TextRequest, TextSearch};

/// One view of each of a set of distinct shards of one collection.
pub type Views = Arc<[Arc<View>]>;

/// Returns the exact number of points that match `filter`.
pub async fn count_points(runtime: &Runtime, views: &Views, filter: &Filter) -> Result<u64> {
    let selection = selection::Selection::new(runtime, views, filter.clone()).await?;
    let rows = selection.find_matching_rows().await?;
    Ok(rows.iter().map(|rows| rows.len() as u64).sum())
}

/// Returns about how many points of `view` match `filter`, without reading any.
pub async fn estimate_match_count(
    runtime: &Runtime,
    view: Arc<View>,
    filter: &Filter,
) -> Result<f64> {
    let selection = selection::Selection::new(runtime, &[view].into(), filter.clone()).await?;
    Ok(selection.estimate.possible_count)
}

pub fn collect_statistics(views: &[Arc<View>]) -> Statistics {
    views.iter().map(|view| view.get_statistics()).sum()
}

//! Times the parts of searches, while the shards receive writes.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use itertools::iproduct;
use liveshard_index::SearchScope;
use liveshard_model::{NodeId, ProbeBudget, ProbeRound, Projection, SearchEffort};
use liveshard_query::{
    CodebookPlan, GroupedViews, PageMerge, PageOutput, SearchRequest, ViewOrigin, Views, serve_page,
};
use liveshard_runtime::Runtime;

use crate::{
    Options,
    cache::get_process_time,
    catalog::{Neighbors, Product, create_filter},
    collection::PARAMS,
    shard::Shard,
};

const LIMIT: usize = 10;

pub struct Query<'a> {
    pub vector: &'a [f32],
    pub plan: CodebookPlan,
    pub neighbors: Neighbors,
}

/// The results of all queries with one filter.
#[derive(Default)]
pub struct Figures {
    times: Vec<Duration>,
    found_count: usize,
    candidate_count: usize,
    /// Equal for two builds that return the same candidates.
    candidate_checksum: usize,
}

impl Figures {
    /// Returns the last columns of a row of the output.
    pub fn format_columns(mut self) -> String {
        let times = &mut self.times;
        times.sort();
        format!(
            "{:.3},{},{},{},{},{}",
            self.found_count as f32 / times.len() as f32,
            self.candidate_count / times.len(),
            self.candidate_checksum,
            times.iter().sum::<Duration>().as_micros() as usize / times.len(),
            times[times.len() / 2].as_micros(),
            times[times.len() * 99 / 100].as_micros(),
        )
    }
}

/// Runs each query with each of `filter_indexes`, which alternate. The times are those of the whole
/// process, so they include the background work that overlaps with a search.
pub async fn measure_searches(
    runtime: &Runtime,
    shards: &mut [Shard],
    queries: &[Query<'_>],
    options: &Options,
    filter_indexes: &[usize],
    list_count: u32,
) -> Result<Vec<Figures>> {
    let (start_time, mut write_count) = (Instant::now(), 0);
    let mut all_figures = Vec::from_iter(filter_indexes.iter().map(|_| Figures::default()));
    for (step, position) in iproduct!(0..queries.len(), 0..filter_indexes.len()) {
        // Consecutive searches have different queries, so they share no cached list.
        let query_index = (step + position * queries.len() / filter_indexes.len()) % queries.len();
        let (query, filter_index) = (&queries[query_index], filter_indexes[position]);
        let figures = &mut all_figures[position];
        let write_rate = options.write_rate / options.shard_count as f64 * shards.len() as f64;
        while (write_count as f64) < start_time.elapsed().as_secs_f64() * write_rate {
            shards[write_count % shards.len()].change_points(1).await?;
            write_count += 1;
        }
        let request = SearchRequest {
            vector: query.vector.into(),
            vector_name: String::new(),
            distance: PARAMS.distance,
            filter: create_filter(filter_index, query_index),
            limit: LIMIT,
            score_threshold: None,
            effort: match list_count {
                0 => SearchEffort::Default,
                _ => SearchEffort::Budgeted(
                    100,
                    ProbeBudget {
                        list_count,
                        round: ProbeRound::First,
                    },
                ),
            },
            probe_plan: None,
            scope: Some(SearchScope {
                shard_count: options.shard_count,
                limit: LIMIT,
            }),
            projection: Projection::default(),
        };
        let plan = Some(query.plan.clone());
        let mut merge = PageMerge::new(
            &[request],
            options.shard_count,
            plan,
            false,
            liveshard_model::ClusterVersion::LATEST,
        );
        let (_, request) = merge.plan_round().remove(0);
        let views: Views = shards.iter().map(|shard| shard.store.load_view()).collect();
        let origin = ViewOrigin {
            node_id: NodeId(1),
            shards: Vec::new(),
        };
        let views = GroupedViews::new(Arc::new([views]), origin);

        let start_cpu_time = get_process_time();
        let output = serve_page(runtime, &views, None, &request).await?;
        figures.times.push(get_process_time() - start_cpu_time);

        let ids = list_candidate_ids(&output)?;
        for &id in &ids {
            let queries = Product::new(id).list_matching_queries()[filter_index];
            let is_match = queries.is_some_and(|(first, stride)| query_index % stride == first);
            ensure!(
                is_match,
                "point {id} fails the filter of query {query_index}"
            );
        }
        figures.candidate_count += ids.len();
        figures.candidate_checksum += ids.iter().sum::<usize>();
        figures.found_count += usize::from(ids.contains(&query.neighbors[filter_index].1));
    }
    Ok(all_figures)
}

fn list_candidate_ids(output: &PageOutput) -> Result<Vec<usize>> {
    let output = serde_json::to_value(output)?;
    let candidates = output["Scanned"]["scans"][0]["candidates"].as_array();
    let candidates = candidates.with_context(|| format!("the part returned {output}"))?;
    let to_id = |candidate: &serde_json::Value| {
        let id = candidate["id"]["Integer"].as_u64();
        Ok(id.with_context(|| format!("{candidate} has no integer id"))? as usize)
    };
    candidates.iter().map(to_id).collect()
}

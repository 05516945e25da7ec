//! Times the searches of a slice.

use std::time::Duration;

use liveshard_index::{
    AllowedRows, CandidateRequest, Codebook, LazyFilter, PostingSegment, Postings, SearchScope,
    ShardPostings, get_row_as_id, try_find_candidates,
};
use liveshard_model::SearchEffort;
use liveshard_rows::{Bitset, Row, RowSet, prefetch_address};

use crate::Options;
use crate::collection::{FILTER_BOUNDS, Neighbors, generate_filter_value};
use crate::support::{get_thread_time, map_in_parallel};

const LIMIT: usize = 10;
/// The longest plan that a coordinator makes. A shorter one moves ranking into the measured part.
const PLANNED_LIST_COUNT: usize = 2500;

pub struct Slice {
    codebook: Codebook,
    shards: Vec<Vec<PostingSegment>>,
    /// The rows of any shard.
    rows: RowSet,
    /// By id.
    filter_values: Vec<u16>,
    total_shard_count: usize,
}

/// The two ways in which the query planner applies a filter.
#[derive(Clone, Copy, Debug, PartialEq)]
enum FilterMethod {
    /// Tests a column for the rows that score well.
    Lazy,
    /// Has a bitset of the matches. The time to compute it is not measured.
    Bitset,
}

impl Slice {
    pub fn new(
        codebook: Codebook,
        shards: Vec<Vec<PostingSegment>>,
        shard_row_count: usize,
        total_shard_count: usize,
    ) -> Self {
        Self {
            rows: (0..shard_row_count as Row).collect(),
            filter_values: map_in_parallel(shards.len() * shard_row_count, |ids| {
                ids.map(generate_filter_value).collect()
            }),
            codebook,
            shards,
            total_shard_count,
        }
    }

    pub fn print_measurements(&self, queries: &[(&[f32], Neighbors)], options: &Options) {
        println!(
            "selectivity,method,effort,recall_at_1,candidates,mean_us,p50_us,p99_us,planning_us"
        );
        for (filter_index, bound) in FILTER_BOUNDS.into_iter().enumerate() {
            let selectivity = f32::from(bound) / f32::from(FILTER_BOUNDS[0]);
            let methods: &[_] = match selectivity {
                _ if selectivity > options.max_selectivity => &[],
                1.0 => &[FilterMethod::Lazy],
                0.05.. => &[FilterMethod::Lazy, FilterMethod::Bitset],
                _ => &[FilterMethod::Bitset],
            };
            for &method in methods {
                for &effort in &options.efforts {
                    for _ in 0..options.repetitions {
                        let figures = self.measure_searches(queries, filter_index, method, effort);
                        println!("{selectivity},{method:?},{effort},{figures}");
                    }
                }
            }
        }
    }

    fn to_id(&self, shard_index: usize, row: Row) -> usize {
        shard_index * self.rows.len() + row as usize
    }

    /// Returns the last columns of a row of the output.
    fn measure_searches(
        &self,
        queries: &[(&[f32], Neighbors)],
        filter_index: usize,
        method: FilterMethod,
        effort_percent: u32,
    ) -> String {
        let get_value = |shard_index, row| &self.filter_values[self.to_id(shard_index, row)];
        let is_match =
            |shard_index, row| *get_value(shard_index, row) < FILTER_BOUNDS[filter_index];
        let prefetch_row = |shard_index, row| prefetch_address(get_value(shard_index, row));
        let filter = (filter_index > 0 && method == FilterMethod::Lazy).then_some(LazyFilter {
            is_match: &is_match,
            prefetch_row: &prefetch_row,
            materialization_cost_ns: u64::MAX,
        });
        let matches = Vec::from_iter((0..self.shards.len()).map(|shard_index| {
            let rows = self.rows.iter().filter(|&row| is_match(shard_index, row));
            Bitset::from_row_set(&rows.collect())
        }));
        let shards = Vec::from_iter(self.shards.iter().zip(&matches).map(|(segments, matches)| {
            ShardPostings {
                postings: segments.iter().map(Postings::Segment).collect(),
                allowed_rows: match method {
                    FilterMethod::Lazy => AllowedRows::Shared(&self.rows),
                    FilterMethod::Bitset => AllowedRows::Flat(matches),
                },
                live_row_count: self.rows.len(),
            }
        }));

        let start_time = get_thread_time();
        let plans = Vec::from_iter(
            queries
                .iter()
                .map(|(query, _)| self.codebook.plan_list_count(query, PLANNED_LIST_COUNT)),
        );
        let planning_us = (get_thread_time() - start_time).as_micros() as usize / queries.len();
        let (mut times, mut found_count, mut candidate_count) = (Vec::new(), 0, 0);
        for ((query, neighbors), plan) in queries.iter().zip(&plans) {
            let request = CandidateRequest {
                query,
                limit: LIMIT,
                effort: SearchEffort::Scaled(effort_percent),
                margin_factor: 1.0,
                probe_plan: Some(plan),
                scope: Some(SearchScope {
                    shard_count: self.total_shard_count,
                    limit: LIMIT,
                }),
            };
            let start_time = get_thread_time();
            let candidates = try_find_candidates(
                &self.codebook,
                &request,
                &shards,
                &get_row_as_id,
                filter,
                u64::MAX,
            )
            .expect("the search has no cost limit");
            times.push(get_thread_time() - start_time);
            candidate_count += candidates.len();
            found_count += usize::from(candidates.iter().any(|(candidate, _)| {
                self.to_id(candidate.shard_index, candidate.row) == neighbors[filter_index].1
            }));
        }
        times.sort();
        format!(
            "{:.3},{},{},{},{},{planning_us}",
            found_count as f32 / times.len() as f32,
            candidate_count / times.len(),
            times.iter().sum::<Duration>().as_micros() as usize / times.len(),
            times[times.len() / 2].as_micros(),
            times[times.len() * 99 / 100].as_micros(),
        )
    }
}

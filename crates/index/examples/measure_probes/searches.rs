//! Times the searches of a slice.

use std::time::Duration;

use liveshard_index::{
    AllowedRows, Candidate, CandidateRequest, Codebook, PostingSegment, Postings, ProbePlan,
    ScoreEstimate, SearchScope, ShardPostings, choose_next_round, get_row_as_id,
    try_find_candidates,
};
use liveshard_model::{ClusterVersion, ProbeBudget, ProbeRound, SearchEffort};
use liveshard_rows::{Bitset, Row, RowSet};

use crate::Options;
use crate::collection::{Collection, FILTER_BOUNDS};
use crate::neighbors::Neighbors;
use crate::support::{get_thread_time, map_in_parallel};

const LIMIT: usize = 10;
/// The longest plan that a coordinator makes. A shorter one moves ranking into the measured part.
const PLANNED_LIST_COUNT: usize = 8192;

pub struct Query<'a> {
    pub vector: &'a [f32],
    pub slice_neighbors: Neighbors,
    pub global_neighbors: Neighbors,
}

/// The rows of one shard. The last shard of a slice has its queries' neighbors in the other shards.
pub struct Shard {
    segments: Vec<PostingSegment>,
    ids: Vec<usize>,
    /// The matches of each filter.
    matches: [Bitset; FILTER_BOUNDS.len()],
    rows: RowSet,
}

impl Shard {
    pub fn new(collection: &Collection, segments: Vec<PostingSegment>, ids: Vec<usize>) -> Self {
        let values = map_in_parallel(ids.len(), |rows| {
            Vec::from_iter(rows.map(|row| collection.generate_filter_value(ids[row])))
        });
        let rows: RowSet = (0..ids.len() as Row).collect();
        let matches = FILTER_BOUNDS.map(|bound| {
            let rows = rows.iter().filter(|&row| values[row as usize] < bound);
            Bitset::from_row_set(&rows.collect())
        });
        Self {
            segments,
            ids,
            matches,
            rows,
        }
    }

    fn get_postings(&self, filter_index: usize) -> ShardPostings<'_> {
        ShardPostings {
            postings: self.segments.iter().map(Postings::Segment).collect(),
            allowed_rows: match filter_index {
                0 => AllowedRows::Live(&self.rows),
                _ => AllowedRows::Flat(&self.matches[filter_index]),
            },
            live_row_count: self.rows.len(),
        }
    }
}

pub struct Slice<'a> {
    pub codebook: Codebook,
    pub shards: Vec<Shard>,
    pub options: &'a Options,
}

impl Slice<'_> {
    pub fn print_measurements(&self, queries: &[Query]) {
        let start_time = get_thread_time();
        let plan_query = |query: &Query| {
            (self.codebook).plan_list_count(
                query.vector,
                PLANNED_LIST_COUNT,
                ClusterVersion::LATEST,
            )
        };
        let plans = Vec::from_iter(queries.iter().map(plan_query));
        let planning_time = (get_thread_time() - start_time) / queries.len() as u32;
        eprintln!("planning {PLANNED_LIST_COUNT} lists: {planning_time:?}");
        println!(
            "selectivity,budget,slice_recall_at_1,recall_at_10,hard_fraction,mean_us,p50_us,p99_us,hard_mean_us"
        );
        for (filter_index, bound) in FILTER_BOUNDS.into_iter().enumerate() {
            let selectivity = f32::from(bound) / f32::from(FILTER_BOUNDS[0]);
            if selectivity > self.options.max_selectivity {
                continue;
            }
            for _ in 0..self.options.repetitions {
                for &list_count in &self.options.budgets {
                    let figures = self.measure_searches(queries, &plans, filter_index, list_count);
                    println!("{selectivity},{list_count},{figures}");
                }
            }
        }
    }

    /// Returns the last columns of a row of the output. The percentiles exclude hard queries.
    fn measure_searches(
        &self,
        queries: &[Query],
        plans: &[ProbePlan],
        filter_index: usize,
        list_count: u32,
    ) -> String {
        let Options {
            shard_count,
            local_shard_count,
            ..
        } = *self.options;
        let shards =
            Vec::from_iter((self.shards.iter()).map(|shard| shard.get_postings(filter_index)));
        let search_shards = |shards: &[ShardPostings], plan, round| {
            let request = CandidateRequest {
                query: &[],
                limit: LIMIT,
                effort: match list_count {
                    0 => SearchEffort::Default,
                    _ => SearchEffort::Budgeted(100, ProbeBudget { list_count, round }),
                },
                margin_factor: 1.0,
                cluster_version: ClusterVersion::LATEST,
                probe_plan: Some(plan),
                scope: Some(SearchScope {
                    // The neighbors from other shards must not change the slice's share.
                    shard_count: shard_count * shards.len() / local_shard_count,
                    limit: LIMIT,
                }),
            };
            try_find_candidates(
                &self.codebook,
                &request,
                shards,
                &get_row_as_id,
                None,
                u64::MAX,
            )
            .expect("the search has no cost limit")
        };
        let count_found = |candidates: &[(Candidate, Option<ScoreEstimate>)],
                           best: &[(f32, usize)]| {
            let get_id = |found: &Candidate| self.shards[found.shard_index].ids[found.row as usize];
            let is_found = |id| candidates.iter().any(|(found, _)| get_id(found) == id);
            best.iter().filter(|&&(_, id)| is_found(id)).count()
        };

        // This pass has the merged candidates of all shards, as the coordinator does.
        let mut global_count = 0;
        let query_rounds = Vec::from_iter(queries.iter().zip(plans).map(|(query, plan)| {
            let mut rounds = vec![ProbeRound::First];
            let candidates = loop {
                let round = rounds[rounds.len() - 1];
                let candidates = search_shards(&shards, plan, round);
                match choose_next_round(
                    round,
                    candidates.iter().filter_map(|found| found.1),
                    LIMIT,
                    ClusterVersion::LATEST,
                ) {
                    Some(round) => rounds.push(round),
                    None => break candidates,
                }
            };
            global_count +=
                count_found(&candidates, &query.global_neighbors[filter_index][..LIMIT]);
            rounds
        }));
        let (mut times, mut hard_times, mut slice_count) = (Vec::new(), Vec::new(), 0);
        for ((query, plan), rounds) in queries.iter().zip(plans).zip(query_rounds) {
            let (shards, start_time) = (&shards[..local_shard_count], get_thread_time());
            let mut candidates = Vec::new();
            for &round in &rounds {
                candidates = search_shards(shards, plan, round);
            }
            let times = if rounds.len() > 1 {
                &mut hard_times
            } else {
                &mut times
            };
            times.push(get_thread_time() - start_time);
            slice_count += count_found(&candidates, &query.slice_neighbors[filter_index][..1]);
        }
        times.sort();
        let sum_micros = |times: &[Duration]| times.iter().sum::<Duration>().as_micros() as usize;
        let query_count = queries.len() as f32;
        format!(
            "{:.3},{},{:.3},{},{},{},{}",
            slice_count as f32 / query_count,
            // Without a budget, the neighbors from other shards would end the probing early.
            match list_count > 0 || local_shard_count == shard_count {
                true => format!("{:.3}", global_count as f32 / LIMIT as f32 / query_count),
                false => String::new(),
            },
            hard_times.len() as f32 / query_count,
            (sum_micros(&times) + sum_micros(&hard_times)) / queries.len(),
            times.get(times.len() / 2).map_or(0, Duration::as_micros),
            times
                .get(times.len() * 99 / 100)
                .map_or(0, Duration::as_micros),
            sum_micros(&hard_times) / hard_times.len().max(1),
        )
    }
}

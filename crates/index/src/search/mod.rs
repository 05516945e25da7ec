//! Candidate search over all local postings of a request.

mod allowed_rows;
mod centroid_range;
mod difficulty;
mod effort;
mod list_filter;
mod list_ranking;
mod neighborhood;
mod plan;
mod pool;
mod probe;
mod probe_indexes;
mod probe_table;
mod refinement;
mod released;
mod runs;
mod scanner;
mod sources;

use std::borrow::Cow;

use liveshard_model::{ClusterVersion, Distance, PointId, ProbeRound, SearchEffort};
use liveshard_rows::Row;
use serde::{Deserialize, Serialize};

use crate::{Codebook, PartitionedPostings, PostingBuffer, PostingSegment, compute_score};
pub use allowed_rows::{AllowedRows, FilteredRows};
pub use effort::Effort;
use list_ranking::ListRanking;
pub use plan::ProbePlan;
use pool::Pool;
pub use probe::{
    MAX_PLANNED_LIST_COUNT, choose_next_round, compute_scan_effort, count_planned_lists,
};
use probe::{ProbeOutcome, Prober};
pub use released::ReleasedProbePlan;
use scanner::Scanner;

/// Widens the calibrated error bounds, for the kinds of query that calibration averages out. A
/// search below the default effort accepts their misses.
const CONFIDENCE_FACTOR: f32 = 1.15;

/// Widens the bounds further for a hard query and in a scan of all codes. Almost equal
/// vectors share their code errors, so one large error can exclude all results of such a query.
const SCAN_CONFIDENCE_FACTOR: f32 = 1.5;

/// A hard query or a scan of more matches sets `Pool::is_refined`.
const MAX_UNREFINED_MATCH_COUNT: usize = 20_000;

#[derive(Clone, Copy, Debug)]
pub enum Postings<'a> {
    Segment(&'a PostingSegment),
    Buffer(&'a PostingBuffer),
    Partitioned(&'a PartitionedPostings),
}

/// All postings of one shard under the searched codebook. No row is in two of them.
#[derive(Clone, Debug)]
pub struct ShardPostings<'a> {
    pub postings: Vec<Postings<'a>>,
    /// The live rows, or the filter's matches. May include rows that are not in `postings`.
    pub allowed_rows: AllowedRows<'a>,
    /// At most this many rows of `postings` are not deleted.
    pub live_row_count: usize,
}

/// Takes a shard index and an allowed row. Of many equal vectors, a search returns those with the
/// lowest ids.
pub type PointIdLookup<'a> = &'a dyn Fn(usize, Row) -> PointId;

/// Stands in for the ids of a search that may return any of several equal vectors.
pub fn get_row_as_id(_shard_index: usize, row: Row) -> PointId {
    PointId::Integer(row.into())
}

#[derive(Clone, Copy, Debug)]
pub struct CandidateRequest<'a> {
    /// Not read if there is a `probe_plan`.
    pub query: &'a [f32],
    pub limit: usize,
    /// `Exact` returns every allowed row.
    pub effort: SearchEffort,
    /// Multiplies the error bounds and the probes. It is 1 unless an earlier search for the query had
    /// larger errors than its `ScoreEstimate`s allow.
    pub margin_factor: f32,
    /// Must come from the same codebook. Without it, the search makes its own, with the same result.
    pub probe_plan: Option<&'a ProbePlan>,
    /// `None` if the searched shards are all shards.
    pub scope: Option<SearchScope>,
    /// Selects the rules of the oldest release that a replica may run, so that all return the same rows.
    pub cluster_version: ClusterVersion,
}

/// The whole search, of which a request covers some shards. Shards are hash partitions, so only the
/// best few results of the request survive the merge, and those are found in fewer lists.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchScope {
    pub shard_count: usize,
    /// The number of results after the merge.
    pub limit: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// An index into the `shards` of `find_candidates`.
    pub shard_index: usize,
    pub row: Row,
}

/// What the codes predict for a candidate: its dot product with the direction of the query, or minus
/// half its squared Euclidean distance. No codebook affects these units, and higher is better.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoreEstimate {
    score: f32,
    deviation: f32,
    /// The half-width of the interval with which the search chose its candidates.
    margin: f32,
    /// See `choose_next_round`.
    is_late: bool,
    is_distant: bool,
}

impl ScoreEstimate {
    pub fn get_score(self) -> f32 {
        self.score
    }

    /// A candidate is not among the best `limit` if that many lower bounds exceed its upper bound.
    pub fn get_lower_bound(self) -> f32 {
        self.score - self.margin
    }

    pub fn get_upper_bound(self) -> f32 {
        self.score + self.margin
    }

    /// Returns the error for the candidate's exact `score`, which is in the units of the estimate. The
    /// unit of the error is the assumed standard deviation.
    pub fn measure_error(self, score: f32) -> f32 {
        (self.score - score) / self.deviation
    }
}

/// Converts the exact scores of one query to the units of `ScoreEstimate`.
#[derive(Clone, Copy, Debug)]
pub struct ScoreScale {
    /// `None` for a distance.
    query_length: Option<f32>,
}

impl ScoreScale {
    pub fn new(distance: Distance, query: &[f32]) -> Self {
        let compute_length = || compute_score(distance, query, query).sqrt();
        Self {
            query_length: distance.is_similarity().then(compute_length),
        }
    }

    /// Whether `convert_score` preserves the order of the scores.
    pub fn is_monotonic(self) -> bool {
        self.query_length.is_none_or(f32::is_normal)
    }

    /// `score` is a similarity or, also in a Manhattan search, a Euclidean distance.
    pub fn convert_score(self, score: f32) -> f32 {
        (self.query_length).map_or(-0.5 * score * score, |length| score / length)
    }
}

/// A filter that is evaluated only for the rows whose codes score well.
#[derive(Clone, Copy)]
pub struct LazyFilter<'a> {
    /// Takes a shard index and one of that shard's `allowed_rows`.
    pub is_match: &'a dyn Fn(usize, Row) -> bool,
    /// Called for a batch of rows before `is_match`, with the same arguments.
    pub prefetch_row: &'a dyn Fn(usize, Row),
    /// The estimated cost of computing all matches instead.
    pub materialization_cost_ns: u64,
    /// The estimated fraction of the allowed rows that match.
    pub selectivity: f32,
}

/// Returns the distinct allowed rows to rescore with `compute_score`, sorted by shard and row.
/// There are at least `limit`, or all allowed rows of the postings. Usually there are 1.5 to 5
/// times `limit`; data that is hard for the codes yields more.
pub fn find_candidates(
    codebook: &Codebook,
    request: &CandidateRequest,
    shards: &[ShardPostings],
) -> Vec<Candidate> {
    try_find_candidates(codebook, request, shards, &get_row_as_id, None, u64::MAX)
        .expect("only a lazy filter or a cost limit abandons a search")
        .into_iter()
        .map(|(candidate, _)| candidate)
        .collect()
}

/// Why `try_find_candidates` stopped without a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbandonReason {
    /// It is cheaper to compute all matches of the filter and to search with those.
    FilterTooSelective,
    CostLimitExceeded,
}

/// Like `find_candidates`, for the allowed rows that also match `filter`, and only while the
/// estimated cost stays below `max_cost_ns`. No caller can know the cost beforehand: a query that
/// is unrelated to the data scans at least the code budget.
pub fn try_find_candidates(
    codebook: &Codebook,
    request: &CandidateRequest,
    shards: &[ShardPostings],
    get_point_id: PointIdLookup,
    filter: Option<LazyFilter>,
    max_cost_ns: u64,
) -> Result<Vec<(Candidate, Option<ScoreEstimate>)>, AbandonReason> {
    // Calibration omits the scan of sparse queries: its effort must suffice for those that probe.
    let effort = Effort {
        requires_scan: true,
        ..codebook.effort.raise_to_minimum(codebook.space.params)
    };
    search_postings(
        codebook,
        effort,
        request,
        shards,
        get_point_id,
        filter,
        max_cost_ns,
    )
}

pub fn search_postings(
    codebook: &Codebook,
    default_effort: Effort,
    request: &CandidateRequest,
    shards: &[ShardPostings],
    get_point_id: PointIdLookup,
    filter: Option<LazyFilter>,
    max_cost_ns: u64,
) -> Result<Vec<(Candidate, Option<ScoreEstimate>)>, AbandonReason> {
    if request.limit == 0 {
        return Ok(Vec::new());
    }
    let effort_percent = request.effort.get_percent();
    let plan = (request.probe_plan).map_or_else(
        || Cow::Owned(codebook.plan_query(request.query, request.cluster_version)),
        Cow::Borrowed,
    );
    let query = codebook.unpack_query(&plan);
    let mut effort = default_effort.scale_by_percent(effort_percent);
    effort.confidence *= request.margin_factor;
    let has_wide_bounds = effort_percent >= 100;
    if has_wide_bounds {
        effort.confidence *= CONFIDENCE_FACTOR;
    }
    effort = effort.adapt_to_query(&plan, &query);
    let sources = sources::Sources::new(shards, codebook.get_list_count(), get_point_id);
    if request.effort == SearchEffort::Exact || sources.match_count <= request.limit {
        return match filter {
            None => Ok(Vec::from_iter(
                sources
                    .list_allowed_rows()
                    .into_iter()
                    .map(|candidate| (candidate, None)),
            )),
            Some(_) => Err(AbandonReason::FilterTooSelective),
        };
    }
    let (merged_limit, row_share) = request.scope.map_or((request.limit, 1.0), |scope| {
        (
            scope.limit,
            (shards.len() as f32 / scope.shard_count as f32).min(1.0),
        )
    });
    let create_scanner = |effort| {
        let pool = Pool::new(
            &sources,
            &query,
            effort,
            request.limit,
            merged_limit,
            row_share,
        );
        Scanner::new(codebook, &query, &sources, pool, filter)
    };
    let mut hard_effort = effort;
    if has_wide_bounds {
        hard_effort.confidence *= SCAN_CONFIDENCE_FACTOR;
    }
    // The narrow bounds have dropped rows, so each further attempt starts with an empty pool.
    let create_hard_scanner = || {
        let mut scanner = create_scanner(hard_effort);
        scanner.pool.is_refined = sources.match_count > MAX_UNREFINED_MATCH_COUNT
            && plan.released_lists.is_none()
            && codebook.get_layout().get_refinement_plane_count() > 0;
        scanner
    };
    let scan_all_codes = || {
        if request.cluster_version >= ClusterVersion::V5 {
            let mut scanner = create_hard_scanner();
            if scanner.try_scan_as_one_batch() {
                return Ok(scanner.select_candidates());
            }
        }
        let mut scanner = create_hard_scanner();
        scanner.scan_allowed_rows(plan.released_lists.is_some());
        Ok(scanner.select_candidates())
    };
    let mut ranking = ListRanking::new(codebook, &query, &plan);
    let find_own_list =
        || (plan.own_list).unwrap_or_else(|| codebook.find_own_list(request.query, &query));
    let effort_factor = request.margin_factor * effort_percent as f32 / 100.0;

    let (mut budget, version) = (request.effort.get_budget(), request.cluster_version);
    let runs_all_rounds = request.effort.get_round() == Some(ProbeRound::All);
    loop {
        let round = budget.map_or(ProbeRound::Converging, |budget| budget.round);
        let mut scanner = match round {
            ProbeRound::Second => create_hard_scanner(),
            _ => create_scanner(effort),
        };
        let mut previous_outcome = None;
        loop {
            let mut prober = Prober::new(&mut scanner, &mut ranking, max_cost_ns, version);
            if let Some(budget) = budget.filter(|_| round == ProbeRound::Converging) {
                let list_count = effort_factor * budget.list_count as f32;
                prober.limit_probes(list_count, merged_limit, row_share);
            }
            let outcome = match (
                previous_outcome,
                budget.filter(|_| round != ProbeRound::Converging),
            ) {
                (Some(ProbeOutcome::Displaced), _) => {
                    let budget =
                        prober.plan_code_budget(budget, effort_factor, merged_limit, row_share);
                    prober.probe_matching_lists(find_own_list, budget)?
                }
                (Some(ProbeOutcome::HardQuery { code_budget }), _) => {
                    let outcome = prober.probe_hard_query(find_own_list, code_budget)?;
                    prober.verify_outcome(outcome)
                }
                (_, Some(budget)) => {
                    let outcome = prober.probe_planned_lists(
                        find_own_list,
                        budget,
                        effort_factor,
                        merged_limit,
                        row_share,
                    )?;
                    prober.verify_outcome(outcome)
                }
                (_, None) => {
                    let outcome = prober.probe_lists(find_own_list, effort_factor, row_share)?;
                    prober.verify_outcome(outcome)
                }
            };
            drop(prober);
            if outcome == ProbeOutcome::Complete {
                break;
            }
            drop(scanner);
            if outcome == ProbeOutcome::ScanRequired {
                return scan_all_codes();
            }
            (scanner, previous_outcome) = (create_hard_scanner(), Some(outcome));
        }
        let candidates = scanner.select_candidates();
        let estimates = candidates.iter().filter_map(|&(_, estimate)| estimate);
        let next_round =
            runs_all_rounds.then(|| choose_next_round(round, estimates, request.limit, version));
        match budget.as_mut().zip(next_round.flatten()) {
            Some((budget, round)) => budget.round = round,
            None => return Ok(candidates),
        }
    }
}

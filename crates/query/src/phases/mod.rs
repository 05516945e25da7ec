//! A search of several shard groups that is planned once and rescored globally. See
//! `journal/decisions/search-phases.md`.
//!
//! Each node scans its groups for candidates with estimated scores. The coordinator selects those
//! that can be hits, and has the same nodes read their vectors and records. The hits are a function
//! of the groups' candidates alone, so it changes no result that a node reads some of them in advance.

mod merge;
mod query_vector;
mod rescore;
mod scan;

use std::sync::Arc;

use liveshard_index::{ProbePlan, ScoreEstimate, SearchScope};
use liveshard_model::{
    ContentHash, Distance, Filter, PointId, ProbeRound, Projection, Record, Result, SearchEffort,
    Vector, VectorName, limits::ResultSize,
};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::{GroupedViews, SearchRequest, ViewOrigin};
pub use merge::{PageMerge, PlanUsage, RoundPlanner};
use query_vector::QueryVector;
pub use query_vector::round_query_vector;

/// A plan, and the hash of its codebook.
pub type CodebookPlan = Arc<(ContentHash, ProbePlan)>;

/// The searches of one page, without their vector.
#[derive(Clone, Serialize, Deserialize)]
struct PageQuery {
    vector_name: VectorName,
    distance: Distance,
    filter: Filter,
    score_threshold: Option<f32>,
    effort: SearchEffort,
    shard_count: usize,
    rankings: Vec<RankingQuery>,
}

#[derive(Clone, Serialize, Deserialize)]
struct RankingQuery {
    /// The number of hits to rank. Only this determines their order.
    depth: usize,
    /// How many of those to return.
    limit: usize,
    projection: Projection,
    /// Whether each group ranks `depth` hits by their exact scores. No second phase follows.
    is_exhaustive: bool,
    /// The current round, if the coordinator chooses the rounds of a probe budget.
    round: Option<ProbeRound>,
}

impl RankingQuery {
    /// Otherwise a candidate's id and version are its whole record.
    fn needs_records(&self) -> bool {
        self.projection != Projection::default()
    }
}

impl PageQuery {
    /// Returns the search of one group for `limit` rows, without the filter and the projection.
    fn to_group_request(
        &self,
        vector: Vector,
        ranking: &RankingQuery,
        limit: usize,
    ) -> SearchRequest {
        let mut effort = self.effort;
        if let Some(round) = ranking.round {
            effort.set_round(round);
        }
        SearchRequest {
            vector,
            vector_name: self.vector_name.clone(),
            distance: self.distance,
            filter: Filter::default(),
            limit,
            score_threshold: self.score_threshold,
            effort,
            probe_plan: None,
            scope: Some(SearchScope {
                shard_count: self.shard_count,
                limit: ranking.depth,
            }),
            projection: Projection::default(),
        }
    }
}

/// What a coordinator asks of one node for one page.
#[derive(Clone, Serialize, Deserialize)]
pub struct PageRequest {
    query: Arc<PageQuery>,
    /// With it, a scan also reads the candidates that the coordinator is likely to select.
    vector: Option<QueryVector>,
    probe_plan: Option<CodebookPlan>,
    /// One for each ranking. Without them, or if one of their points has changed, the node scans.
    reads: Option<Vec<CandidateReads>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct CandidateReads {
    /// The id and the scanned version of each candidate to score.
    points: Vec<(PointId, u64)>,
    /// The record of a candidate with a lower score is not read. The unit is that of `ScoreEstimate`.
    min_record_score: f32,
}

#[derive(Serialize, Deserialize)]
pub struct PageOutput(PageOutcome);

#[derive(Serialize, Deserialize)]
enum PageOutcome {
    Scanned {
        /// One for each ranking.
        scans: Vec<RankingScan>,
        /// See `PlanUsage`.
        used_list_count: u32,
    },
    /// One for each of the `CandidateReads::points` of each ranking.
    Rescored(Vec<Vec<ExactValues>>),
    /// A group cannot be scanned with the probe plan alone.
    NeedsVector,
    /// The views passed no barrier, and are not known to be as recent as the scanned ones.
    Outdated,
}

/// The candidates of one node's groups.
#[derive(Default, Serialize, Deserialize)]
struct RankingScan {
    candidates: Vec<ScanCandidate>,
    /// For how many hits each group was searched.
    group_limits: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
struct ScanCandidate {
    id: PointId,
    version: u64,
    group_index: u32,
    /// A candidate without one is always selected.
    estimate: Option<ScoreEstimate>,
    exact: Option<ExactValues>,
}

#[derive(Serialize, Deserialize)]
struct ExactValues {
    score: f32,
    record: Option<Box<Record>>,
}

impl ScanCandidate {
    fn can_reach(&self, score: f32) -> bool {
        !(self.estimate).is_some_and(|estimate| estimate.get_upper_bound() < score)
    }
}

/// Returns the `rank`-th best lower bound of `candidates`, or negative infinity if there are fewer.
fn find_lower_bound<'a>(candidates: impl Iterator<Item = &'a ScanCandidate>, rank: usize) -> f32 {
    let bounds = candidates.filter_map(|candidate| Some(candidate.estimate?.get_lower_bound()));
    find_nth_highest(bounds, rank)
}

fn find_nth_highest(values: impl Iterator<Item = f32>, rank: usize) -> f32 {
    let mut values = Vec::from_iter(values.filter(|value| !value.is_nan()));
    match values.len().checked_sub(rank.max(1)) {
        Some(index) => *values.select_nth_unstable_by(index, f32::total_cmp).1,
        None => f32::NEG_INFINITY,
    }
}

impl PageOutput {
    pub fn measure_size(&self, size: &ResultSize) -> Result<()> {
        match &self.0 {
            PageOutcome::Scanned { scans, .. } => scans.iter().try_for_each(|scan| {
                size.add_memory_bytes(size_of_val(&*scan.candidates));
                let values = scan.candidates.iter().flat_map(|entry| &entry.exact);
                size.add_records(values.filter_map(|exact| exact.record.as_deref()))
            }),
            PageOutcome::Rescored(rankings) => {
                let values = rankings.iter().flatten();
                size.add_records(values.filter_map(|exact| exact.record.as_deref()))
            }
            PageOutcome::NeedsVector | PageOutcome::Outdated => Ok(()),
        }
    }
}

/// Serves `request`. `scanned_origin` is that of the first phase, if this is a later one. Unless it
/// names this node, `views` must have passed a read barrier.
pub async fn serve_page(
    runtime: &Runtime,
    views: &GroupedViews,
    scanned_origin: Option<&ViewOrigin>,
    request: &PageRequest,
) -> Result<PageOutput> {
    let origin = views.get_origin();
    if let Some(scanned) = scanned_origin.filter(|scanned| scanned.node_id == origin.node_id) {
        if !origin.is_successor_of(scanned) {
            return Ok(PageOutput(PageOutcome::Outdated));
        }
        if let Some(values) = rescore::read_unchanged_points(views, scanned, request).await? {
            return Ok(PageOutput(PageOutcome::Rescored(values)));
        }
    }
    let Some(scans) = scan::scan_groups(runtime, views, request).await? else {
        return Ok(PageOutput(PageOutcome::NeedsVector));
    };
    let plan = request.probe_plan.as_deref();
    Ok(PageOutput(PageOutcome::Scanned {
        scans,
        used_list_count: plan.map_or(0, |(_, plan)| plan.take_used_list_count()),
    }))
}

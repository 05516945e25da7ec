//! The coordinator's choice of candidates and hits, as a state machine without I/O.

use std::sync::Arc;

use itertools::Itertools;
use liveshard_index::{ScoreScale, choose_next_round};
use liveshard_model::{ClusterVersion, Error, ProbeRound, Record, Result, ScoredRecord};

use super::{
    CandidateReads, CodebookPlan, PageOutcome, PageOutput, PageQuery, PageRequest, QueryVector,
    RankingQuery, RankingScan, ScanCandidate, find_lower_bound, find_nth_highest,
};
use crate::{
    SearchRequest, ViewOrigin, compare_ranks, estimate_errors::ErrorSample,
    rescoring::passes_threshold,
};

/// The round after this many is exhaustive, and therefore the last. So writes cannot starve a search.
/// The count starts over when a ranking advances, which each does at most three times. Otherwise the
/// deeper rankings of a page could make the first one exhaustive, and so change its hits.
const MAX_ORDINARY_ROUND_COUNT: usize = 5;

/// Records are read down to the lower bound that is this many ranks below the last hit, plus one for
/// every `HITS_PER_SPARE_RECORD` hits.
const SPARE_RECORD_COUNT: usize = 1;
const HITS_PER_SPARE_RECORD: usize = 10;

/// Collects the outputs of the nodes for one page.
pub struct PageMerge {
    query: Arc<PageQuery>,
    vector: QueryVector,
    scale: ScoreScale,
    probe_plan: Option<CodebookPlan>,
    /// Whether a scan of all shards sends the vector.
    sends_vector: bool,
    /// They cover each shard once. Empty if all shards must be scanned.
    parts: Vec<Part>,
    round_count: usize,
    /// Below version 5, the rounds are those of a coordinator of release 0.4.0.
    cluster_version: ClusterVersion,
    planner: Option<Box<dyn RoundPlanner>>,
    /// That of `probe_plan`, in its first scan of all shards.
    plan_usage: Option<PlanUsage>,
    /// The hits of each ranking, once all are complete.
    hits: Option<Vec<Vec<Position>>>,
}

/// Makes the probe plans of one page, and learns their lengths.
pub trait RoundPlanner: Send + Sync {
    /// Returns the plan for a later round of the probe budget.
    fn plan_round(&mut self, round: ProbeRound) -> CodebookPlan;

    /// Takes the usage of the latest plan.
    fn record_usage(&mut self, usage: PlanUsage);
}

/// How many lists the groups have needed.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlanUsage {
    pub group_count: usize,
    /// The other groups have scanned all their matches.
    pub probing_group_count: usize,
    /// The most lists of a group.
    pub list_count: usize,
}

/// One node's shards, as of one instant each.
struct Part {
    origin: Arc<ViewOrigin>,
    /// One for each ranking, or none if the node needs the vector.
    scans: Vec<RankingScan>,
    /// For each ranking, the indexes of the candidates that the current round reads.
    pending_indexes: Vec<Vec<usize>>,
}

/// The index of a part, and that of one of its candidates.
type Position = (usize, usize);

enum Progress {
    Complete(Vec<Position>),
    /// The candidates to read, and their `CandidateReads::min_record_score`.
    Incomplete(Vec<Position>, f32),
    /// A group may have omitted a hit, or the estimates had larger errors than their bounds allow.
    Unreliable,
}

impl PageMerge {
    /// `requests` are the searches of one page, and differ only in their scopes, limits and
    /// projections. Without `sends_vector`, the first phase reads no vector or record.
    pub fn new(
        requests: &[SearchRequest],
        shard_count: usize,
        probe_plan: Option<CodebookPlan>,
        sends_vector: bool,
        cluster_version: ClusterVersion,
    ) -> Self {
        let rankings = requests.iter().map(|request| RankingQuery {
            depth: request.scope.map_or(request.limit, |scope| scope.limit),
            limit: request.limit,
            projection: request.projection.clone(),
            is_exhaustive: false,
            round: (request.effort.get_round() == Some(ProbeRound::All))
                .then_some(ProbeRound::First),
        });
        let request = &requests[0];
        Self {
            query: Arc::new(PageQuery {
                vector_name: request.vector_name.clone(),
                distance: request.distance,
                filter: request.filter.clone(),
                score_threshold: request.score_threshold,
                effort: request.effort,
                shard_count,
                rankings: rankings.collect(),
            }),
            vector: QueryVector::new(request.vector.clone()),
            scale: ScoreScale::new(request.distance, &request.vector),
            sends_vector: sends_vector || probe_plan.is_none(),
            probe_plan,
            parts: Vec::new(),
            round_count: 0,
            cluster_version,
            planner: None,
            plan_usage: Some(PlanUsage::default()),
            hits: None,
        }
    }

    /// `planner` has made the probe plan. Without one, all rounds use that plan.
    pub fn with_planner(mut self, planner: Option<Box<dyn RoundPlanner>>) -> Self {
        self.planner = planner;
        self
    }

    /// Returns the requests of the next round, or none once the hits are complete. Each goes to the
    /// shards of its origin, or else to all shards, and `add_outputs` must receive its outputs.
    pub fn plan_round(&mut self) -> Vec<(Option<Arc<ViewOrigin>>, PageRequest)> {
        if self.hits.is_some() {
            return Vec::new();
        }
        self.round_count += 1;
        if let Some(usage) = self.plan_usage.take_if(|usage| usage.group_count > 0)
            && let Some(planner) = &mut self.planner
        {
            planner.record_usage(usage);
        }
        self.advance_probe_rounds();
        if !self.parts.is_empty() {
            let progress = (0..self.query.rankings.len()).map(|index| self.find_progress(index));
            let progress = progress.collect_vec();
            if (progress.iter()).all(|progress| matches!(progress, Progress::Complete(_))) {
                let hits = progress.into_iter().filter_map(|progress| match progress {
                    Progress::Complete(positions) => Some(positions),
                    _ => None,
                });
                self.hits = Some(hits.collect());
                return Vec::new();
            }
            for (index, progress) in progress.iter().enumerate() {
                if matches!(progress, Progress::Unreliable) {
                    self.set_exhaustive(index);
                    self.restart_scans();
                }
            }
            if !self.parts.is_empty() && self.round_count <= MAX_ORDINARY_ROUND_COUNT {
                return self.plan_reads(progress);
            }
        }
        if self.round_count > MAX_ORDINARY_ROUND_COUNT {
            (0..self.query.rankings.len()).for_each(|index| self.set_exhaustive(index));
        }
        let request = PageRequest {
            query: self.query.clone(),
            vector: self.sends_vector.then(|| self.vector.clone()),
            probe_plan: self.probe_plan.clone(),
            reads: None,
        };
        vec![(None, request)]
    }

    /// Discards all candidates if a ranking needs a further round of its probe budget.
    fn advance_probe_rounds(&mut self) {
        if self.parts.is_empty() || self.parts.iter().any(|part| part.scans.is_empty()) {
            return;
        }
        let rankings = self.query.rankings.iter().enumerate();
        let next_rounds = Vec::from_iter(rankings.filter_map(|(index, ranking)| {
            let estimates =
                (self.iterate_candidates(index)).filter_map(|(_, found)| found.estimate);
            Some((
                index,
                choose_next_round(
                    ranking.round?,
                    estimates,
                    ranking.depth,
                    self.cluster_version,
                )?,
            ))
        }));
        if let Some(&(_, round)) = next_rounds.last()
            && let Some(planner) = &mut self.planner
        {
            self.probe_plan = Some(planner.plan_round(round));
            self.plan_usage = Some(PlanUsage::default());
        }
        for (index, round) in next_rounds {
            Arc::make_mut(&mut self.query).rankings[index].round = Some(round);
            self.restart_scans();
        }
    }

    /// Discards all candidates, after a ranking has advanced to a further probe round or to an exhaustive one.
    fn restart_scans(&mut self) {
        self.parts.clear();
        if self.cluster_version >= ClusterVersion::V5 {
            self.round_count = 1;
        }
    }

    /// All rankings are scanned again, because they must show each shard at the same instant.
    fn set_exhaustive(&mut self, ranking_index: usize) {
        Arc::make_mut(&mut self.query).rankings[ranking_index].is_exhaustive = true;
        self.sends_vector = true;
        self.parts.clear();
    }

    fn plan_reads(
        &mut self,
        progress: Vec<Progress>,
    ) -> Vec<(Option<Arc<ViewOrigin>>, PageRequest)> {
        let mut min_record_scores = vec![f32::INFINITY; progress.len()];
        for (ranking_index, progress) in progress.into_iter().enumerate() {
            if let Progress::Incomplete(positions, min_record_score) = progress {
                min_record_scores[ranking_index] = min_record_score;
                for (part_index, index) in positions {
                    let pending_indexes = &mut self.parts[part_index].pending_indexes;
                    pending_indexes.resize_with(min_record_scores.len(), Vec::new);
                    pending_indexes[ranking_index].push(index);
                }
            }
        }
        let parts = (self.parts.iter())
            .filter(|part| part.scans.is_empty() || !part.pending_indexes.is_empty());
        Vec::from_iter(parts.map(|part| {
            let reads = (part.scans.iter().zip(&part.pending_indexes)).zip(&min_record_scores);
            let reads = reads.map(|((scan, indexes), &min_record_score)| CandidateReads {
                points: (indexes.iter().map(|&index| &scan.candidates[index]))
                    .map(|candidate| (candidate.id, candidate.version))
                    .collect(),
                min_record_score,
            });
            let request = PageRequest {
                query: self.query.clone(),
                vector: Some(self.vector.clone()),
                probe_plan: None,
                reads: (!part.scans.is_empty()).then(|| reads.collect()),
            };
            (Some(part.origin.clone()), request)
        }))
    }

    /// Takes the outputs for the request that `plan_round` returned with `origin`. A new scan replaces
    /// all candidates of its shards, so no hits of one shard come from two instants.
    pub fn add_outputs(
        &mut self,
        origin: Option<&Arc<ViewOrigin>>,
        outputs: Vec<(Arc<ViewOrigin>, PageOutput)>,
    ) -> Result<()> {
        let mut scanned_part = None;
        if let Some(origin) = origin {
            let is_requested = |part: &Part| Arc::ptr_eq(&part.origin, origin);
            // Another output of this round may have been outdated.
            let Some(index) = self.parts.iter().position(is_requested) else {
                return Ok(());
            };
            scanned_part = Some(self.parts.swap_remove(index));
        }
        for (origin, PageOutput(outcome)) in outputs {
            let scans = match (outcome, scanned_part.take()) {
                (PageOutcome::Outdated, _) => {
                    self.parts.clear();
                    break;
                }
                (PageOutcome::Rescored(rankings), Some(mut part)) => {
                    let pending_indexes = std::mem::take(&mut part.pending_indexes);
                    let rankings = pending_indexes.into_iter().zip(rankings);
                    for (scan, (indexes, values)) in part.scans.iter_mut().zip(rankings) {
                        for (index, exact) in indexes.into_iter().zip(values) {
                            scan.candidates[index].exact = Some(exact);
                        }
                    }
                    self.parts.push(part);
                    continue;
                }
                (PageOutcome::NeedsVector, _) => Vec::new(),
                (
                    PageOutcome::Scanned {
                        scans,
                        used_list_count,
                    },
                    _,
                ) if scans.len() == self.query.rankings.len() => {
                    if let Some(usage) = &mut self.plan_usage {
                        let group_count = scans[0].group_limits.len();
                        usage.group_count += group_count;
                        usage.probing_group_count += group_count * usize::from(used_list_count > 0);
                        usage.list_count = usage.list_count.max(used_list_count as usize);
                    }
                    scans
                }
                _ => {
                    return Err(Error::Internal(format!(
                        "peer {} returned an output that does not match its search",
                        origin.node_id
                    )));
                }
            };
            self.parts.push(Part {
                origin,
                scans,
                pending_indexes: Vec::new(),
            });
        }
        Ok(())
    }

    /// Returns the hits of each ranking. `plan_round` must have returned no request.
    pub fn into_hits(mut self) -> Vec<Vec<ScoredRecord>> {
        let rankings = self.hits.expect("the rounds have ended").into_iter();
        Vec::from_iter(rankings.enumerate().map(|(ranking_index, positions)| {
            Vec::from_iter(positions.into_iter().map(|(part_index, index)| {
                let candidate = &mut self.parts[part_index].scans[ranking_index].candidates[index];
                let exact = candidate.exact.take().expect("a hit has a score");
                let record = exact.record.map_or(
                    Record {
                        id: candidate.id,
                        version: candidate.version,
                        payload: None,
                        vectors: None,
                        order_value: None,
                    },
                    |record| *record,
                );
                let score = exact.score;
                ScoredRecord { score, record }
            }))
        }))
    }

    fn iterate_candidates(
        &self,
        ranking_index: usize,
    ) -> impl Iterator<Item = (Position, &ScanCandidate)> {
        self.parts
            .iter()
            .enumerate()
            .flat_map(move |(part_index, part)| {
                let scan = part.scans.get(ranking_index);
                let candidates = scan.map_or(&[][..], |scan| &scan.candidates);
                (candidates.iter().enumerate())
                    .map(move |(index, candidate)| ((part_index, index), candidate))
            })
    }

    /// Selects the candidates that reach the `depth`-th best lower bound, and then those that reach
    /// the `depth`-th best exact score among them. Other exact scores are ignored.
    fn find_progress(&self, ranking_index: usize) -> Progress {
        let (query, ranking) = (&self.query, &self.query.rankings[ranking_index]);
        let iterate_all = || (self.iterate_candidates(ranking_index)).map(|(_, entry)| entry);
        let mut min_score = find_lower_bound(iterate_all(), ranking.depth);
        let (mut scored, mut unscored) = self.select_candidates(ranking_index, min_score);
        let has_all_scans = self.parts.iter().all(|part| !part.scans.is_empty());
        if unscored.is_empty() && has_all_scans {
            let scores = (scored.iter()).map(|&(score, ..)| self.scale.convert_score(score));
            let last_score = find_nth_highest(scores, ranking.depth);
            if last_score < min_score {
                min_score = last_score;
                (scored, unscored) = self.select_candidates(ranking_index, min_score);
            }
        }
        if !(unscored.is_empty() && has_all_scans) {
            let rank = ranking.limit + SPARE_RECORD_COUNT + ranking.limit / HITS_PER_SPARE_RECORD;
            return Progress::Incomplete(unscored, find_lower_bound(iterate_all(), rank));
        }

        let mut errors = ErrorSample::default();
        for &(score, _, candidate) in &scored {
            if let Some(estimate) = candidate.estimate {
                errors.add_score(estimate, self.scale.convert_score(score));
            }
        }
        let has_large_errors = errors.find_margin_factor().is_some();
        scored
            .retain(|&(score, ..)| passes_threshold(query.distance, score, query.score_threshold));
        scored.sort_unstable_by(|left, right| {
            compare_ranks(query.distance, (left.0, left.2.id), (right.0, right.2.id))
        });
        let leading_hits = &scored[..scored.len().min(ranking.depth.saturating_sub(1))];
        if !ranking.is_exhaustive
            && (has_large_errors || self.has_exhausted_group(ranking_index, leading_hits))
        {
            return Progress::Unreliable;
        }
        scored.truncate(ranking.limit);
        let lacks_record = |candidate: &ScanCandidate| {
            let exact = candidate.exact.as_ref();
            ranking.needs_records() && exact.is_none_or(|exact| exact.record.is_none())
        };
        let missing = scored.iter().filter(|hit| lacks_record(hit.2));
        match Vec::from_iter(missing.map(|hit| hit.1)) {
            missing if missing.is_empty() => {
                Progress::Complete(scored.iter().map(|hit| hit.1).collect())
            }
            missing => Progress::Incomplete(missing, f32::NEG_INFINITY),
        }
    }

    /// Returns the candidates that can reach `min_score`: those with an exact score, and the others.
    fn select_candidates(
        &self,
        ranking_index: usize,
        min_score: f32,
    ) -> (Vec<(f32, Position, &ScanCandidate)>, Vec<Position>) {
        (self.iterate_candidates(ranking_index))
            .filter(|(_, candidate)| candidate.can_reach(min_score))
            .partition_map(|(position, candidate)| match &candidate.exact {
                Some(exact) => itertools::Either::Left((exact.score, position, candidate)),
                None => itertools::Either::Right(position),
            })
    }

    /// Whether a group has as many of `hits` as it was searched for. Its next row could follow them.
    fn has_exhausted_group(
        &self,
        ranking_index: usize,
        hits: &[(f32, Position, &ScanCandidate)],
    ) -> bool {
        let groups = (hits.iter())
            .map(|&(_, (part_index, _), candidate)| (part_index, candidate.group_index as usize));
        let mut counts = groups.sorted_unstable().dedup_with_count();
        counts.any(|(hit_count, (part_index, group_index))| {
            let limits = &self.parts[part_index].scans[ranking_index].group_limits;
            limits
                .get(group_index)
                .is_none_or(|&limit| hit_count >= limit)
        })
    }
}

#[cfg(test)]
mod tests;

//! The first phase: the candidates of a node's groups.

use std::sync::Arc;

use liveshard_index::{Candidate, ScoreEstimate};
use liveshard_model::{ProbeRound, Result, Vector};
use liveshard_runtime::{
    Runtime,
    request_scope::{reserve_memory, reserve_temporary_memory},
};

use super::{
    ExactValues, PageRequest, RankingQuery, RankingScan, ScanCandidate, find_lower_bound,
    rescore::{attach_records, score_rows},
};
use crate::{
    GroupedViews, SearchRequest, Views,
    candidates::collect_candidates,
    search::{RANK_BYTES, rank_points},
    selection::Selection,
    shard_groups::reduce_limit,
};

/// A group with more matches that have no estimate, per hit and in addition, scores them itself.
const MAX_UNESTIMATED_COUNT_PER_HIT: usize = 4;
const MAX_EXTRA_UNESTIMATED_COUNT: usize = 64;

/// A row, and what is known of its score.
type FoundRow = (Candidate, Option<ScoreEstimate>, Option<f32>);

/// Returns one scan for each ranking, or `None` if that needs the vector.
pub(super) async fn scan_groups(
    runtime: &Runtime,
    views: &GroupedViews,
    request: &PageRequest,
) -> Result<Option<Vec<RankingScan>>> {
    let query = &request.query;
    // Each scan, and the row of each of its candidates.
    let mut scans = Vec::from_iter(query.rankings.iter().map(|_| Default::default()));
    let mut first_shard_index = 0;
    for (group, group_index) in views.get_groups(query.effort).iter().zip(0..) {
        let mut selection = None;
        if can_estimate_scores(group, request) {
            selection = Some(Selection::new(runtime, group, query.filter.clone()).await?);
        }
        let share = group.len() as f64 / query.shard_count as f64;
        for (ranking, scan) in query.rankings.iter().zip(&mut scans) {
            let (scan, rows): &mut (RankingScan, Vec<Candidate>) = scan;
            let limit = ranking.reduce_limit(ranking.depth, share);
            let vector = request
                .vector
                .as_deref()
                .cloned()
                .unwrap_or_else(|| [][..].into());
            let search = Arc::new(query.to_group_request(vector, ranking, limit));
            let mut found_rows = None;
            if let Some(selection) = selection.as_ref().filter(|_| !ranking.is_exhaustive) {
                found_rows = estimate_rows(selection, &search, request).await?;
            }
            let found_rows = match found_rows {
                Some(found_rows) => found_rows,
                None if request.vector.is_none() => return Ok(None),
                None => Box::pin(rank_rows_exactly(runtime, group, search, request)).await?,
            };
            reserve_memory(found_rows.len() * size_of::<ScanCandidate>()).await?;
            scan.group_limits.push(limit);
            for (candidate, ..) in &found_rows {
                group[candidate.shard_index].prefetch_point(candidate.row);
            }
            rows.extend(found_rows.iter().map(|&(candidate, ..)| Candidate {
                shard_index: first_shard_index + candidate.shard_index,
                ..candidate
            }));
            (scan.candidates).extend(found_rows.into_iter().map(|(found, estimate, score)| {
                let view = &group[found.shard_index];
                ScanCandidate {
                    id: view.get_id(found.row),
                    version: view.get_version(found.row),
                    group_index,
                    estimate,
                    exact: score.map(ExactValues::from_score),
                }
            }));
        }
        first_shard_index += group.len();
    }
    if let Some(vector) = &request.vector {
        for (ranking, (scan, rows)) in query.rankings.iter().zip(&mut scans) {
            read_likely_hits(views, request, ranking, vector, &mut scan.candidates, rows).await?;
        }
    }
    Ok(Some(scans.into_iter().map(|(scan, _)| scan).collect()))
}

impl RankingQuery {
    /// Returns how many of the best `hit_count` hits a `share` of the shards must supply.
    fn reduce_limit(&self, hit_count: usize, share: f64) -> usize {
        match self.is_exhaustive {
            true => hit_count,
            false => reduce_limit(hit_count, share),
        }
    }
}

/// Whether the index can search all postings of `group` with what `request` holds.
fn can_estimate_scores(group: &Views, request: &PageRequest) -> bool {
    let codebooks = (group.iter())
        .filter_map(|view| view.get_vector_column(&request.query.vector_name))
        .flat_map(|column| column.get_posting_groups())
        .map(|postings| postings.get_codebook());
    itertools::Itertools::dedup_by(codebooks, |left, right| Arc::ptr_eq(left, right)).all(
        |stored| {
            let codebook = stored.get_codebook();
            codebook.is_consistent()
                && match request.probe_plan.as_deref() {
                    Some((hash, plan)) if *hash == stored.get_hash() => codebook.accepts_plan(plan),
                    _ => request.vector.is_some(),
                }
        },
    )
}

/// Returns the index's candidates, or `None` if too many rows lack a code, or if a payload rules out
/// one of them.
async fn estimate_rows(
    selection: &Arc<Selection>,
    search: &Arc<SearchRequest>,
    request: &PageRequest,
) -> Result<Option<Vec<FoundRow>>> {
    let (limit, plan) = (search.limit, request.probe_plan.clone());
    let _memory = reserve_temporary_memory(limit.min(selection.row_count) * RANK_BYTES).await?;
    let candidates =
        collect_candidates(selection, search, plan, None, limit, search.scope, 1.0).await;
    let max_unestimated_count = MAX_UNESTIMATED_COUNT_PER_HIT * limit + MAX_EXTRA_UNESTIMATED_COUNT;
    if candidates.count_scanned_rows() > max_unestimated_count {
        return Ok(None);
    }
    let rows = Vec::from_iter(
        (candidates.iterate_candidates().enumerate())
            .map(|(index, candidate)| (candidate, candidates.get_estimate(index), None)),
    );
    if candidates.is_verified || selection.filter.is_empty() {
        return Ok(Some(rows));
    }
    let matches = selection.take_matches(&rows, |row: FoundRow| row.0, rows.len());
    Ok((matches.await?.len() == rows.len()).then_some(rows))
}

async fn rank_rows_exactly(
    runtime: &Runtime,
    group: &Views,
    search: Arc<SearchRequest>,
    request: &PageRequest,
) -> Result<Vec<FoundRow>> {
    let mut search = SearchRequest {
        filter: request.query.filter.clone(),
        ..Arc::unwrap_or_clone(search)
    };
    // Without estimates, the coordinator cannot tell whether the query is hard.
    if search.effort.get_round() == Some(ProbeRound::First) {
        search.effort.set_round(ProbeRound::All);
    }
    let (hits, _memory) = rank_points(runtime, group, search).await?;
    Ok(Vec::from_iter(
        (hits.iter()).map(|hit| (hit.candidate, None, Some(hit.score))),
    ))
}

/// Merges the candidates of all local groups, and reads enough of them that the coordinator rarely
/// needs a second phase.
async fn read_likely_hits(
    views: &Views,
    request: &PageRequest,
    ranking: &RankingQuery,
    vector: &Vector,
    candidates: &mut [ScanCandidate],
    rows: &[Candidate],
) -> Result<()> {
    let query = &request.query;
    let share = views.len() as f64 / query.shard_count as f64;
    let min_score = find_lower_bound(
        candidates.iter(),
        ranking.reduce_limit(ranking.depth, share),
    );
    let (unscored, unscored_rows): (Vec<_>, Vec<_>) = (candidates.iter_mut().zip(rows))
        .filter(|(candidate, _)| candidate.exact.is_none() && candidate.can_reach(min_score))
        .map(|(candidate, &row)| (&mut candidate.exact, row))
        .unzip();
    let values = score_rows(views, query, vector, &unscored_rows).await?;
    for (exact, value) in unscored.into_iter().zip(values) {
        *exact = Some(value);
    }
    let scored = (candidates.iter_mut().zip(rows))
        .filter_map(|(candidate, &row)| Some((candidate.exact.as_mut()?, candidate.id, row)));
    let record_count = ranking.reduce_limit(ranking.limit, share);
    attach_records(views, query, ranking, scored.collect(), record_count).await
}

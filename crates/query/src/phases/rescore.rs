//! The second phase: the exact scores and the records of selected candidates.

use liveshard_index::{Candidate, ScoreScale, compute_score};
use liveshard_model::{PointId, Result};

use super::{ExactValues, PageQuery, PageRequest, RankingQuery};
use crate::{
    GroupedViews, ViewOrigin, Views,
    batch_reader::Batches,
    compare_ranks,
    rescoring::passes_threshold,
    retrieve::{find_point, read_records},
};

impl ExactValues {
    pub(super) fn from_score(score: f32) -> Self {
        let record = None;
        Self { score, record }
    }
}

/// Returns the values that the requested points had in the `scanned` views, which `views` must
/// succeed. Returns `None` if one of them has changed since, or if `request` asks for a scan.
pub(super) async fn read_unchanged_points(
    views: &GroupedViews,
    scanned: &ViewOrigin,
    request: &PageRequest,
) -> Result<Option<Vec<Vec<ExactValues>>>> {
    let (query, Some(vector), Some(reads)) = (&request.query, &request.vector, &request.reads)
    else {
        return Ok(None);
    };
    let find_unchanged_row = |&(id, version): &(PointId, u64)| {
        let candidate = find_point(views, id)?;
        let view = &views[candidate.shard_index];
        // A point that an early release restored has a version from another log, which a later
        // entry of this log can repeat.
        let scanned_index = scanned.shards[candidate.shard_index].log_index;
        let is_ambiguous = scanned_index < version && version <= view.get_log_index();
        let has_vector = (view.get_vector_column(&query.vector_name))
            .is_some_and(|column| column.get_rows().contains(candidate.row));
        (view.get_version(candidate.row) == version && !is_ambiguous && has_vector)
            .then_some(candidate)
    };
    let rows = (reads.iter()).map(|reads| reads.points.iter().map(find_unchanged_row).collect());
    let Some(rows) = rows.collect::<Option<Vec<Vec<_>>>>() else {
        return Ok(None);
    };
    let scale = ScoreScale::new(query.distance, vector);
    let mut rankings = Vec::with_capacity(reads.len());
    for ((ranking, reads), rows) in query.rankings.iter().zip(reads).zip(rows) {
        let mut values = score_rows(views, query, vector, &rows).await?;
        let likely_hits = (values.iter_mut().zip(&reads.points).zip(rows))
            .map(|((exact, &(id, _)), row)| (exact, id, row))
            .filter(|(exact, ..)| {
                let score = scale.convert_score(exact.score);
                score >= reads.min_record_score || score.is_nan()
            });
        attach_records(views, query, ranking, likely_hits.collect(), ranking.limit).await?;
        rankings.push(values);
    }
    Ok(Some(rankings))
}

/// Returns the exact score of each of `rows`.
pub(super) async fn score_rows(
    views: &Views,
    query: &PageQuery,
    vector: &[f32],
    rows: &[Candidate],
) -> Result<Vec<ExactValues>> {
    let mut values = Vec::with_capacity(rows.len());
    let mut batches = Batches::new(rows.iter().copied());
    while let Some(batch) = batches.take_batch(|_| size_of_val(vector)).await {
        let stored_vectors = batches.read_vectors_for_scoring(views, &query.vector_name, &batch);
        values.extend(
            (stored_vectors.await?.iter()).map(|stored| {
                ExactValues::from_score(compute_score(query.distance, vector, stored))
            }),
        );
    }
    Ok(values)
}

/// Reads the records of the best `record_count` of `scored` that pass the score threshold.
pub(super) async fn attach_records(
    views: &Views,
    query: &PageQuery,
    ranking: &RankingQuery,
    mut scored: Vec<(&mut ExactValues, PointId, Candidate)>,
    record_count: usize,
) -> Result<()> {
    scored.retain(|(exact, ..)| {
        ranking.needs_records()
            && passes_threshold(query.distance, exact.score, query.score_threshold)
    });
    if scored.is_empty() {
        return Ok(());
    }
    if scored.len() > record_count {
        scored.select_nth_unstable_by(record_count, |left, right| {
            compare_ranks(
                query.distance,
                (left.0.score, left.1),
                (right.0.score, right.1),
            )
        });
        scored.truncate(record_count);
    }
    let rows = Vec::from_iter(scored.iter().map(|&(.., row)| row));
    let records = read_records(views, &rows, &ranking.projection).await?;
    for ((exact, ..), record) in scored.into_iter().zip(records) {
        exact.record = Some(Box::new(record));
    }
    Ok(())
}

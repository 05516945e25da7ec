//! Maximal marginal relevance (Carbonell and Goldstein, 1998).

use liveshard_model::{Result, ScoredRecord, VectorParams};
use liveshard_runtime::request_scope::check_cancellation;

use crate::similarity::{Scorer, convert_to_similarity};

/// Repeatedly selects the candidate with the best balance between its similarity to the query and
/// its highest similarity to a selected one. The hits keep their scores.
///
/// `candidates` must be best first, and their records must have the vector `vector_name`.
pub fn select_diverse_hits(
    candidates: Vec<ScoredRecord>,
    vector_name: &str,
    params: VectorParams,
    diversity: f32,
    limit: usize,
) -> Result<Vec<ScoredRecord>> {
    let distance = params.distance;
    let create_entry = |hit: ScoredRecord| {
        let vector = hit.record.find_vector(vector_name);
        let vector = params.to_scoring_form(vector.expect("a candidate has the searched vector"));
        (hit, vector, f32::MIN)
    };
    let mut remaining: Vec<_> = candidates.into_iter().map(create_entry).collect();
    let (mut selected, mut best_index) = (Vec::new(), 0);
    while selected.len() < limit && !remaining.is_empty() {
        check_cancellation()?;
        let (best_hit, selected_vector, _) = remaining.remove(best_index);
        let selected_scorer = Scorer::new(distance, &selected_vector);
        selected.push(best_hit);
        let mut best_relevance = f32::NEG_INFINITY;
        for (index, (hit, vector, max_similarity)) in remaining.iter_mut().enumerate() {
            // `max_sim` is asymmetric, and the candidate is its query.
            let similarity = match params.is_multi {
                true => {
                    check_cancellation()?;
                    Scorer::new(distance, vector).compute_similarity(&selected_vector)
                }
                false => selected_scorer.compute_similarity(vector),
            };
            *max_similarity = max_similarity.max(similarity);
            let relevance = (1.0 - diversity) * convert_to_similarity(distance, hit.score)
                - diversity * *max_similarity;
            if relevance > best_relevance {
                (best_index, best_relevance) = (index, relevance);
            }
        }
    }
    Ok(selected)
}

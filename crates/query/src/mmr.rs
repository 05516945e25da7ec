//! Maximal marginal relevance (Carbonell and Goldstein, 1998).

use liveshard_index::compute_score;
use liveshard_model::{Distance, Result, ScoredRecord};
use liveshard_runtime::request_scope::check_cancellation;

/// Repeatedly selects the candidate with the best balance between its similarity to the query and
/// its highest similarity to a selected one. The hits keep their scores.
///
/// `candidates` must be best first, and their records must have the vector `vector_name`.
pub fn select_diverse_hits(
    candidates: Vec<ScoredRecord>,
    vector_name: &str,
    distance: Distance,
    diversity: f32,
    limit: usize,
) -> Result<Vec<ScoredRecord>> {
    let get_vector = |hit: &ScoredRecord| {
        hit.record
            .find_vector(vector_name)
            .expect("a candidate has the searched vector")
            .clone()
    };
    let mut remaining: Vec<_> = candidates.into_iter().map(|hit| (hit, f32::MIN)).collect();
    let (mut selected, mut best_index) = (Vec::new(), 0);
    while selected.len() < limit && !remaining.is_empty() {
        check_cancellation()?;
        let (best_hit, _) = remaining.remove(best_index);
        let selected_vector = get_vector(&best_hit);
        selected.push(best_hit);
        let mut best_relevance = f32::NEG_INFINITY;
        for (index, (hit, max_similarity)) in remaining.iter_mut().enumerate() {
            let score = compute_score(distance, &selected_vector, &get_vector(hit));
            *max_similarity = max_similarity.max(convert_to_similarity(distance, score));
            let relevance = (1.0 - diversity) * convert_to_similarity(distance, hit.score)
                - diversity * *max_similarity;
            if relevance > best_relevance {
                (best_index, best_relevance) = (index, relevance);
            }
        }
    }
    Ok(selected)
}

/// Qdrant weighs squared Euclidean distances, and the same parameters must give the same result.
pub(crate) fn convert_to_similarity(distance: Distance, score: f32) -> f32 {
    match distance {
        Distance::Cosine | Distance::Dot => score,
        Distance::Euclid => -score * score,
        Distance::Manhattan => -score,
    }
}

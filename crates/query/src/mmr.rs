//! Maximal marginal relevance (Carbonell and Goldstein, 1998).

use liveshard_model::{Result, ScoredRecord, Vector, VectorParams};
use liveshard_runtime::request_scope::check_cancellation;

use crate::similarity::{Scorer, convert_to_similarity};

/// Repeatedly selects the candidate with the best balance between its similarity to the query and
/// its highest similarity to a selected one. The hits keep their scores.
///
/// `candidates` must be best first, and their records must have the vector `vector_name`.
/// The similarity to a `sparse_query` replaces the score, which may include the `idf` modifier
/// although the similarities between candidates do not.
pub fn select_diverse_hits(
    candidates: Vec<ScoredRecord>,
    vector_name: &str,
    params: VectorParams,
    sparse_query: Option<&Vector>,
    diversity: f32,
    limit: usize,
) -> Result<Vec<ScoredRecord>> {
    let distance = params.distance;
    let query_scorer = sparse_query.map(|query| Scorer::new(distance, query));
    let create_entry = |hit: ScoredRecord| {
        let vector = hit.record.find_vector(vector_name);
        let vector = params.to_scoring_form(vector.expect("a candidate has the searched vector"));
        let query_similarity = match &query_scorer {
            Some(scorer) => scorer.compute_similarity(&vector),
            None => convert_to_similarity(distance, hit.score),
        };
        (hit, vector, query_similarity, f32::MIN)
    };
    let mut remaining: Vec<_> = candidates.into_iter().map(create_entry).collect();
    if query_scorer.is_some() {
        remaining.sort_by(|(_, _, left, _), (_, _, right, _)| right.total_cmp(left));
    }
    let (mut selected, mut best_index) = (Vec::new(), 0);
    while selected.len() < limit && !remaining.is_empty() {
        check_cancellation()?;
        let (best_hit, selected_vector, ..) = remaining.remove(best_index);
        let selected_scorer = Scorer::new(distance, &selected_vector);
        selected.push(best_hit);
        let mut best_relevance = f32::NEG_INFINITY;
        for (index, (_, vector, query_similarity, max_similarity)) in
            remaining.iter_mut().enumerate()
        {
            // `max_sim` is asymmetric, and the candidate is its query.
            let similarity = match params.is_multi {
                true => {
                    check_cancellation()?;
                    Scorer::new(distance, vector).compute_similarity(&selected_vector)
                }
                false => selected_scorer.compute_similarity(vector),
            };
            *max_similarity = max_similarity.max(similarity);
            let relevance = (1.0 - diversity) * *query_similarity - diversity * *max_similarity;
            if relevance > best_relevance {
                (best_index, best_relevance) = (index, relevance);
            }
        }
    }
    Ok(selected)
}

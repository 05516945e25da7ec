//! Recall among vectors that differ mostly in the dimensions that the projection removes.

use liveshard_index::{compute_score, normalize_vector};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const DIMENSION: usize = 768;
const HEAD_DIMENSION: usize = 380;
const QUERY_COUNT: usize = 30;

/// The tail has the same length for any `tail_rank`, so its length does not show its correlation.
fn generate_vector(
    center: &[f32],
    spread: f32,
    tail_rank: usize,
    random: &mut ChaCha8Rng,
) -> Vector {
    let mut vector = Vec::from_iter(
        center
            .iter()
            .map(|value| value + spread * random.random_range(-1.0..1.0)),
    );
    let mut tail = Vec::from_iter((0..tail_rank).map(|_| random.random_range(-1.0..1.0)));
    normalize_vector(&mut vector);
    normalize_vector(&mut tail);
    vector.extend(tail.iter().map(|value| 0.2 * value));
    vector.resize(DIMENSION, 0.0);
    normalize_vector(&mut vector);
    vector.into()
}

#[test]
fn recall_holds_in_a_new_topic_whose_tails_are_correlated() {
    for distance in [Distance::Cosine, Distance::Dot, Distance::Euclid] {
        run_simulation(1, async |simulation| {
            let node = simulation.add_node("node");
            let mut collection =
                Collection::with_dimension(node.get_runtime(), distance, 2, DIMENSION).await;
            let random = &mut ChaCha8Rng::seed_from_u64(1);
            let tail_dimension = DIMENSION - HEAD_DIMENSION;
            let old_vectors = (0..14_000)
                .map(|_| generate_vector(&[0.0; HEAD_DIMENSION], 1.0, tail_dimension, random));
            manhattan::upsert_vectors(&mut collection, old_vectors).await;
            collection.train_codebook().await;
            let mut vectors = Vec::from_iter(
                (0..2_000).map(|_| generate_vector(&[1.0; HEAD_DIMENSION], 1.5, 4, random)),
            );
            let queries = vectors.split_off(vectors.len() - QUERY_COUNT);
            manhattan::upsert_vectors(&mut collection, vectors.iter().cloned()).await;
            collection.build_indexes().await;

            let (views, mut found_count) = (collection.load_views(), 0);
            for query in queries {
                let mut request = create_search(&mut collection, 0, &Filter::default());
                (request.vector, request.limit) = (query.clone(), 10);
                let mut ids = Vec::from_iter(0..vectors.len());
                ids.sort_by_key(|&id| {
                    compute_score(Distance::Euclid, &query, &vectors[id]).to_bits()
                });
                let expected_ids = Vec::from_iter(ids[..10].iter().map(|&id| create_id(id as u64)));
                let hits = run_search(&collection, &views, &request).await;
                found_count += (hits
                    .iter()
                    .filter(|hit| expected_ids.contains(&hit.record.id)))
                .count();
            }
            let recall = found_count as f64 / (10 * QUERY_COUNT) as f64;
            println!("recall is {recall} for {distance:?}");
            assert!(recall >= 0.95);
        });
    }
}

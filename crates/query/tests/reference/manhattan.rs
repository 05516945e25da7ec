//! Manhattan recall under a codebook that was calibrated on vectors of another shape.

use liveshard_index::compute_score;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const DIMENSION: usize = 256;
const POINT_COUNT: u64 = 6_000;
const QUERY_COUNT: u64 = 300;

/// Takes a point number and a coordinate index, and returns the scale of the noise.
type ScaleFunction = fn(u64, usize) -> f32;

const ISOTROPIC: ScaleFunction = |_, _| 1.0;
const ANISOTROPIC: ScaleFunction = |_, index| if index < 8 { 10.0 } else { 0.5 };
const MIXED: ScaleFunction =
    |number, index| [ISOTROPIC, ANISOTROPIC][number as usize % 2](number, index);

/// The three cluster centers are isotropic, so a query's coordinates do not show the noise's shape.
fn generate_vector(number: u64, get_scale: ScaleFunction) -> Vector {
    let [mut center, mut noise] = [number % 3, number + 3].map(ChaCha8Rng::seed_from_u64);
    let draw_value =
        |random: &mut ChaCha8Rng| -> f32 { (0..3).map(|_| random.random_range(-1.0..1.0)).sum() };
    (0..DIMENSION)
        .map(|index| {
            10.0 * draw_value(&mut center) + get_scale(number, index) * draw_value(&mut noise)
        })
        .collect()
}

pub async fn upsert_vectors(collection: &mut Collection, vectors: impl Iterator<Item = Vector>) {
    for (number, vector) in (0..).zip(vectors) {
        let point = Point {
            id: create_id(number),
            vectors: [(String::new(), vector)].into(),
            payload: Payload::default(),
        };
        collection.upsert_point(point).await;
    }
}

/// Replaces all vectors without retraining. Each new vector is stored `copy_count` times.
fn assert_recall(old_scale: ScaleFunction, new_scale: ScaleFunction, copy_count: u64) {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("node");
        let mut collection =
            Collection::with_dimension(node.get_runtime(), Distance::Manhattan, 2, DIMENSION).await;
        let old_vectors = (0..2_000).map(|number| generate_vector(number, old_scale));
        upsert_vectors(&mut collection, old_vectors).await;
        collection.train_codebook().await;
        let vectors = Vec::from_iter(
            (0..POINT_COUNT).map(|number| generate_vector(number / copy_count, new_scale)),
        );
        upsert_vectors(&mut collection, vectors.iter().cloned()).await;
        collection.build_indexes().await;

        let views = collection.load_views();
        let mut found_counts = [(1, 0), (10, 0), (100, 0)];
        for number in POINT_COUNT..POINT_COUNT + QUERY_COUNT {
            let mut request = create_search(&mut collection, 0, &Filter::default());
            request.vector = generate_vector(number, new_scale);
            let score_vector =
                |vector: &Vector| compute_score(Distance::Manhattan, &request.vector, vector);
            let mut distances = Vec::from_iter(vectors.iter().map(score_vector));
            distances.sort_unstable_by(f32::total_cmp);
            for (limit, found_count) in &mut found_counts {
                request.limit = *limit;
                let hits = run_search(&collection, &views, &request).await;
                *found_count += hits.partition_point(|hit| hit.score <= distances[*limit - 1]);
            }
        }
        let recalls = found_counts
            .map(|(limit, count)| (limit, count as f64 / (limit as u64 * QUERY_COUNT) as f64));
        println!("limits and recalls: {recalls:?}");
        assert!(recalls.iter().all(|&(_, recall)| recall >= 0.95));
    });
}

#[test]
fn recall_holds_after_isotropic_vectors_are_replaced_by_anisotropic_ones() {
    assert_recall(ISOTROPIC, ANISOTROPIC, 1);
}

#[test]
fn recall_holds_after_anisotropic_vectors_are_replaced_by_isotropic_ones() {
    assert_recall(ANISOTROPIC, ISOTROPIC, 1);
}

#[test]
fn recall_holds_after_half_of_the_vectors_become_anisotropic() {
    assert_recall(ISOTROPIC, MIXED, 1);
}

#[test]
fn recall_holds_for_copies_of_anisotropic_vectors() {
    assert_recall(ISOTROPIC, ANISOTROPIC, 20);
}

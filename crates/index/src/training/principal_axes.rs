//! Finds the principal axes of the sample by subspace iteration, and decides whether to use them.

use std::ops::Range;
use std::sync::Arc;

use liveshard_model::Distance;
use ndarray::{Array1, Array2, Axis};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::jobs::map_chunks;
use super::{JOB_VECTOR_COUNT, JobRunner, TrainingSet};
use crate::kernels::{BLOCK_DIMENSION, compute_dot, compute_squared_distance, normalize_vector};
use crate::projection::{Projection, TailStatistics};
use crate::space::{QuantizedVectors, subtract_vectors};

/// An entry of this many dimensions fills one cache line.
const AXIS_COUNT: usize = 384;
/// Fewer dimensions would gain too little, and more would make the training jobs too long.
const PROJECTED_DIMENSIONS: Range<usize> = 640..8193;

const ITERATION_COUNT: usize = 2;
const FITTED_VECTOR_COUNT: usize = 8192;
/// Tails are measured on other vectors, because those of the fitted ones are shorter.
const TEST_VECTOR_COUNT: usize = 4096;
const TEST_QUERY_COUNT: usize = 128;
const NEIGHBOR_COUNT: usize = 8;

/// The deviation that tails may add to a score, relative to the variance of the vectors. At this
/// value a search rescores about twice its limit.
const MAX_TAIL_DEVIATION: f32 = 0.01;
/// The same for a sign code of all dimensions, multiplied by `sqrt(dimension)`.
const SIGN_CODE_DEVIATION: f32 = 0.45;

/// Returns the number of training vectors that a projection from `dimension` needs, or zero if it has none.
pub fn count_required_vectors(dimension: usize) -> usize {
    usize::from(PROJECTED_DIMENSIONS.contains(&dimension))
        * (FITTED_VECTOR_COUNT + TEST_VECTOR_COUNT)
}

/// Returns `None` if the vectors are better encoded in all their dimensions.
pub async fn train_projection(
    set: &Arc<TrainingSet>,
    runner: &impl JobRunner,
) -> Option<Projection> {
    let required_count = count_required_vectors(set.sample.params.dimension);
    if required_count == 0 || set.training_indexes.len() < required_count {
        return None;
    }
    let job_set = set.clone();
    let mut axes = runner
        .run_job(move || orthonormalize_axes(&job_set, load_directions(&job_set, 0..AXIS_COUNT)))
        .await;
    for _ in 0..ITERATION_COUNT {
        let job_set = set.clone();
        let products = map_chunks(
            runner,
            FITTED_VECTOR_COUNT,
            JOB_VECTOR_COUNT,
            move |indexes| {
                let directions = load_directions(&job_set, indexes);
                vec![axes.dot(&directions.t()).dot(&directions)]
            },
        )
        .await;
        let job_set = set.clone();
        let combine_products = move || {
            let zero = Array2::zeros(products[0].dim());
            orthonormalize_axes(
                &job_set,
                products.iter().fold(zero, |sum, product| sum + product),
            )
        };
        axes = runner.run_job(combine_products).await;
    }
    let set = set.clone();
    runner.run_job(move || evaluate_axes(&set, &axes)).await
}

/// Centered vectors of unit length, so that an outlier has no more weight than any other.
fn load_directions(set: &TrainingSet, indexes: Range<usize>) -> Array2<f32> {
    let shape = (indexes.len(), set.sample.params.dimension);
    let mut values = Vec::with_capacity(shape.0 * shape.1);
    for index in indexes {
        let mut direction = subtract_vectors(&set.load_vector(index), &set.sample.center);
        normalize_vector(&mut direction);
        values.extend(
            direction
                .iter()
                .map(|&value| if value.is_finite() { value } else { 0.0 }),
        );
    }
    Array2::from_shape_vec(shape, values).expect("each vector has the sample's dimension")
}

/// Gram-Schmidt orthonormalization of the rows of `axes`, which is in row-major order.
fn orthonormalize_axes(set: &TrainingSet, mut axes: Array2<f32>) -> Array2<f32> {
    let dimension = axes.ncols();
    let values = axes.as_slice_mut().expect("`axes` is in row-major order");
    // A dot product query is not centered, so the center must not be part of its tail.
    values[..dimension].copy_from_slice(&set.sample.center);
    let mut random = ChaCha8Rng::seed_from_u64(set.sample.seed);
    for start in (0..values.len()).step_by(dimension) {
        let (earlier_axes, axis) = values[..start + dimension].split_at_mut(start);
        normalize_vector(axis);
        // The noise completes the basis if the sample spans fewer dimensions.
        axis.iter_mut()
            .for_each(|value| *value += random.random_range(-1e-6..1e-6));
        // The second pass removes the rounding errors of the first.
        for _ in 0..2 {
            for earlier_axis in earlier_axes.chunks_exact(dimension) {
                let dot = compute_dot(axis, earlier_axis);
                for (value, component) in axis.iter_mut().zip(earlier_axis) {
                    *value -= dot * component;
                }
            }
            normalize_vector(axis);
        }
    }
    axes
}

struct TestVector {
    centered_vector: Vec<f32>,
    coordinates: Vec<f32>,
    tail_length: f32,
    query_tail_length: f32,
}

/// Measures the tails that `axes` leave, and returns a projection if their error is tolerable.
fn evaluate_axes(set: &TrainingSet, axes: &Array2<f32>) -> Option<Projection> {
    let (axis_count, dimension) = axes.dim();
    let padded_dimension = dimension.next_multiple_of(BLOCK_DIMENSION);
    let padding = Array2::zeros((axis_count, padded_dimension - dimension));
    let padded_axes: Vec<f32> = ndarray::concatenate![Axis(1), *axes, padding]
        .into_iter()
        .collect();
    let mut projection = Projection {
        axes: QuantizedVectors::from_vectors(&padded_axes, padded_dimension),
        tails: TailStatistics::default(),
    };
    let project_test_vector = |index| {
        let mut vector = set.load_vector(FITTED_VECTOR_COUNT + index);
        let centered_vector = subtract_vectors(&vector, &set.sample.center);
        let (coordinates, tail_length) = projection.project_vector(centered_vector.clone());
        let query_tail_length = if set.sample.params.distance == Distance::Dot {
            normalize_vector(&mut vector);
            projection.project_vector(vector).1
        } else {
            tail_length
        };
        TestVector {
            centered_vector,
            coordinates,
            tail_length,
            query_tail_length,
        }
    };
    let vectors: Vec<_> = (0..TEST_VECTOR_COUNT).map(project_test_vector).collect();
    let cosine_deviation = find_quantile(0.5, &vectors[..TEST_QUERY_COUNT], |query| {
        measure_cosine_deviation(query, &vectors)
    });
    projection.tails = TailStatistics {
        // The minimum is the value for random directions.
        cosine_deviation: cosine_deviation.max(((dimension - axis_count) as f32).sqrt().recip()),
        max_point_length: find_outlier_threshold(&vectors, |vector| vector.tail_length),
        max_query_length: find_outlier_threshold(&vectors, |vector| vector.query_tail_length),
    };
    let variance_fraction = find_quantile(0.5, &vectors, |vector| {
        vector.tail_length.powi(2) / compute_dot(&vector.centered_vector, &vector.centered_vector)
    });
    let deviation = variance_fraction * projection.tails.cosine_deviation;
    let max_deviation = MAX_TAIL_DEVIATION.min(SIGN_CODE_DEVIATION / (dimension as f32).sqrt());
    (deviation <= max_deviation).then_some(projection)
}

/// The standard deviation of the cosines between the tail of `query` and those of its nearest
/// neighbors other than copies. Their mean is positive, but it does not change their order.
fn measure_cosine_deviation(query: &TestVector, vectors: &[TestVector]) -> f32 {
    let mut neighbors: Vec<_> = vectors
        .iter()
        .map(|other| {
            (
                compute_squared_distance(&query.coordinates, &other.coordinates).to_bits(),
                other,
            )
        })
        .collect();
    neighbors.sort_by_key(|neighbor| neighbor.0);
    neighbors.dedup_by_key(|neighbor| neighbor.0);
    let compute_cosine = |(_, neighbor): &(u32, &TestVector)| {
        let tail_dot = compute_dot(&query.centered_vector, &neighbor.centered_vector)
            - compute_dot(&query.coordinates, &neighbor.coordinates);
        (tail_dot / (query.tail_length * neighbor.tail_length).max(f32::MIN_POSITIVE))
            .clamp(-1.0, 1.0)
    };
    let cosines: Array1<f32> = neighbors
        .iter()
        .skip(1)
        .take(NEIGHBOR_COUNT)
        .map(compute_cosine)
        .collect();
    if cosines.len() < NEIGHBOR_COUNT {
        1.0
    } else {
        cosines.std(1.0)
    }
}

/// A high percentile of the lengths, extrapolated from their lower half. The 99th percentile alone
/// would be set by any minority above 1% that has its own subspace, and so long, correlated tails.
fn find_outlier_threshold(vectors: &[TestVector], get_length: impl Fn(&TestVector) -> f32) -> f32 {
    let [low, median, high] =
        [0.1, 0.5, 0.99].map(|fraction| find_quantile(fraction, vectors, &get_length));
    // The logarithmic scale allows for unnormalized vectors. `min` ignores the NaN of zero lengths.
    high.min(median * (median / low))
}

fn find_quantile(
    fraction: f32,
    vectors: &[TestVector],
    get_value: impl Fn(&TestVector) -> f32,
) -> f32 {
    let mut values: Vec<f32> = vectors.iter().map(get_value).collect();
    *values
        .select_nth_unstable_by((fraction * vectors.len() as f32) as usize, f32::total_cmp)
        .1
}

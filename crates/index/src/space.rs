//! The centered and randomly rotated space in which centroids and codes are defined.
//!
//! Inside the index a higher score is always better. For `Dot` the score is the dot product with
//! the normalized query, minus a constant. For the other distances it is minus half the squared
//! Euclidean distance, which orders normalized vectors like the cosine and approximates Manhattan.

mod packed_query;

use liveshard_model::{Distance, VectorParams};
use liveshard_rows::{prefetch_address, run_vectorized};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::kernels::{self, BLOCK_DIMENSION, RecordBatch, TILE_LEN, compute_dot};
use crate::projection::{Projection, TailWeights};
use crate::tolerance::is_within_tolerance;
pub use packed_query::PackedQuery;

const ROTATION_ROUND_COUNT: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Space {
    pub params: VectorParams,
    /// Any point near the data. Subtracting it spends the 8-bit levels on the differences.
    pub center: Vec<f32>,
    /// The image of the zero vector.
    pub origin: Vec<f32>,
    signs: Vec<f32>,
    /// Applied before the rotation.
    projection: Option<Projection>,
}

impl Space {
    pub fn new(
        params: VectorParams,
        center: Vec<f32>,
        projection: Option<Projection>,
        random: &mut impl Rng,
    ) -> Self {
        let padded_dimension = compute_padded_dimension(params.dimension, projection.as_ref());
        let signs = (0..ROTATION_ROUND_COUNT * padded_dimension)
            .map(|_| if random.random() { 1.0 } else { -1.0 })
            .collect();
        let mut space = Self {
            params,
            center,
            origin: Vec::new(),
            signs,
            projection,
        };
        space.origin = space.transform_point(&vec![0.0; params.dimension]);
        space
    }

    pub fn has_valid_sizes(&self) -> bool {
        let padded_dimension =
            compute_padded_dimension(self.center.len(), self.projection.as_ref());
        padded_dimension > 0
            && (self.projection.iter())
                .all(|projection| projection.has_valid_sizes(self.center.len()))
            && self.center.len() == self.params.dimension
            && self.origin.len() == padded_dimension
            && self.signs.len() == ROTATION_ROUND_COUNT * padded_dimension
    }

    pub fn is_consistent(&self) -> bool {
        let expected_origin = self.transform_point(&vec![0.0; self.params.dimension]);
        let center_length = compute_dot(&self.center, &self.center).sqrt();
        self.signs.iter().all(|sign| sign.abs() == 1.0)
            && self.projection.iter().all(Projection::is_orthonormal)
            && (self.origin.iter().zip(expected_origin))
                .all(|(&actual, expected)| is_within_tolerance(actual, expected, center_length))
    }

    pub fn get_padded_dimension(&self) -> usize {
        self.signs.len() / ROTATION_ROUND_COUNT
    }

    pub fn transform_point(&self, vector: &[f32]) -> Vec<f32> {
        let (coordinates, _) = self.project_vector(subtract_vectors(vector, &self.center));
        self.rotate_vector(coordinates)
    }

    /// A Euclidean query, whatever the distance of the collection.
    pub fn prepare_point(&self, vector: &[f32]) -> Query {
        let vector = subtract_vectors(vector, &self.center);
        self.create_query(self.project_vector(vector), false)
    }

    /// Like `prepare_point`. Several vectors share each read of the projection.
    pub fn prepare_points<'a>(
        &self,
        vectors: impl Iterator<Item = &'a [f32]>,
    ) -> impl Iterator<Item = Query> {
        let mut vectors = vectors.map(|vector| subtract_vectors(vector, &self.center));
        let project_tile = move || {
            let tile = Vec::from_iter(vectors.by_ref().take(TILE_LEN));
            (!tile.is_empty()).then(|| match &self.projection {
                Some(projection) => projection.project_vectors(tile),
                None => Vec::from_iter(tile.into_iter().map(|vector| (vector, 0.0))),
            })
        };
        (std::iter::from_fn(project_tile).flatten())
            .map(|projected| self.create_query(projected, false))
    }

    pub fn prepare_query(&self, vector: &[f32]) -> Query {
        if !self.has_dot_scores() {
            return Query {
                negligible_score: f32::EPSILON * compute_dot(vector, vector),
                ..self.prepare_point(vector)
            };
        }
        let mut direction = vector.to_vec();
        kernels::normalize_vector(&mut direction);
        self.create_query(self.project_vector(direction), true)
    }

    pub fn has_dot_scores(&self) -> bool {
        self.params.distance == Distance::Dot
    }

    fn create_query(&self, (coordinates, tail_length): (Vec<f32>, f32), is_dot: bool) -> Query {
        let values = self.rotate_vector(coordinates);
        let zero_score = match self.params.distance {
            Distance::Dot if is_dot => compute_dot(&values, &self.origin),
            Distance::Cosine => -1.0,
            _ => 0.0,
        };
        self.complete_query(Query {
            is_dot,
            zero_score,
            tail_length,
            ..Query::from_point(values)
        })
    }

    /// Sets the fields that follow from the space and from `Query::tail_length`.
    fn complete_query(&self, query: Query) -> Query {
        let compute_weights =
            |projection: &Projection| projection.compute_tail_weights(query.tail_length);
        Query {
            is_angular: self.params.distance == Distance::Cosine,
            tail_weights: (self.projection.as_ref().map(compute_weights)).unwrap_or_default(),
            ..query
        }
    }

    /// Also returns the length of the tail that the projection removed.
    fn project_vector(&self, vector: Vec<f32>) -> (Vec<f32>, f32) {
        assert_eq!(
            vector.len(),
            self.params.dimension,
            "wrong vector dimension"
        );
        match &self.projection {
            Some(projection) => projection.project_vector(vector),
            None => (vector, 0.0),
        }
    }

    fn rotate_vector(&self, mut vector: Vec<f32>) -> Vec<f32> {
        vector.resize(self.get_padded_dimension(), 0.0);
        kernels::rotate_vector(&mut vector, &self.signs);
        vector
    }
}

fn compute_padded_dimension(dimension: usize, projection: Option<&Projection>) -> usize {
    projection
        .map_or(dimension, Projection::get_axis_count)
        .next_multiple_of(BLOCK_DIMENSION)
}

pub fn subtract_vectors(left: &[f32], right: &[f32]) -> Vec<f32> {
    assert_eq!(left.len(), right.len(), "vector dimensions differ");
    left.iter()
        .zip(right)
        .map(|(left, right)| left - right)
        .collect()
}

/// A rotated query and its 8-bit form, shared by all lists and segments of a request.
pub struct Query {
    pub values: Vec<f32>,
    pub squared_norm: f32,
    /// Whether scores are dot products rather than distances.
    pub is_dot: bool,
    /// Whether all vectors have unit length.
    is_angular: bool,
    /// Whether scores are dot products with vectors of similar lengths.
    pub has_similar_lengths: bool,
    /// The score of a vector for which `compute_score` is zero.
    pub zero_score: f32,
    /// A squared distance that is negligible beside the length of the query. Zero for dot products.
    pub negligible_score: f32,
    /// Zero without a projection. `values` and `squared_norm` do not include the tail.
    pub tail_length: f32,
    pub tail_weights: TailWeights,
    pub fine_vector: FineVector,
    pub levels: Vec<i8>,
    step: f32,
    level_sum: i32,
}

impl Query {
    /// A Euclidean query for a transformed point.
    pub fn from_point(values: Vec<f32>) -> Self {
        let mut levels = vec![0; values.len()];
        let step = kernels::quantize_vector(&values, &mut levels);
        Self {
            squared_norm: compute_dot(&values, &values),
            level_sum: levels.iter().map(|&level| i32::from(level)).sum(),
            is_dot: false,
            is_angular: false,
            has_similar_lengths: false,
            zero_score: 0.0,
            negligible_score: 0.0,
            tail_length: 0.0,
            tail_weights: TailWeights::default(),
            fine_vector: FineVector::new(&values),
            values,
            levels,
            step,
        }
    }

    /// Converts a result of `sum_selected` to the dot product with the code's vector of ±1.
    #[inline(always)]
    pub fn to_sign_dot(&self, selected_sum: i32) -> f32 {
        self.step * (2 * selected_sum - self.level_sum) as f32
    }

    /// Converts the score of a centroid to the value by which centroids are ranked. For unit
    /// vectors that is the cosine minus 1: the distance would favor the short centroids of diffuse
    /// lists, which hold few neighbors. The dot product would neglect those lists, so with an
    /// `origin_score` the rank is the cosine too.
    #[inline(always)]
    pub fn to_centroid_rank(&self, score: f32, centroid_length: f32) -> f32 {
        if self.has_similar_lengths {
            return (score - self.zero_score) / centroid_length.max(f32::MIN_POSITIVE);
        }
        if !self.is_angular {
            return score;
        }
        let length_gap = 1.0 - centroid_length;
        (score + 0.5 * (length_gap * length_gap - self.tail_length * self.tail_length))
            / (centroid_length + 1e-3)
    }

    /// The inverse of `to_centroid_rank`.
    #[inline(always)]
    pub fn to_centroid_score(&self, rank: f32, centroid_length: f32) -> f32 {
        if self.has_similar_lengths {
            return rank * centroid_length + self.zero_score;
        }
        if !self.is_angular {
            return rank;
        }
        let length_gap = 1.0 - centroid_length;
        rank * (centroid_length + 1e-3)
            - 0.5 * (length_gap * length_gap - self.tail_length * self.tail_length)
    }

    /// No vector has a higher score, although its estimate may.
    pub fn get_max_score(&self) -> f32 {
        if self.is_dot { f32::INFINITY } else { 0.0 }
    }

    /// The slope of `to_sign_dot`.
    #[inline(always)]
    pub fn get_sum_factor(&self) -> f32 {
        2.0 * self.step
    }

    /// The standard deviation that rounding adds to the score of a nearby centroid, and to
    /// `compute_score`. Unlike the error of a code, it does not shrink with the residual.
    pub fn compute_min_deviation(&self) -> f32 {
        let centroid_norm = if self.is_dot {
            0.0
        } else {
            self.squared_norm.sqrt()
        };
        self.fine_vector.step * centroid_norm / 12.0_f32.sqrt()
            + f32::EPSILON * (centroid_norm * centroid_norm + self.zero_score.abs())
    }

    /// The variance that rounding to `levels` adds to `to_sign_dot`.
    #[inline(always)]
    pub fn get_rounding_variance(&self) -> f32 {
        self.levels.len() as f32 * self.step * self.step / 12.0
    }
}

/// A vector held at two bytes per dimension, for dot products with `QuantizedVectors`.
pub struct FineVector {
    levels: Vec<i16>,
    step: f32,
}

impl FineVector {
    /// `values.len()` is a multiple of `BLOCK_DIMENSION`.
    pub fn new(values: &[f32]) -> Self {
        let mut levels = vec![0; values.len()];
        let step = kernels::quantize_finely(values, &mut levels);
        Self { levels, step }
    }
}

/// Vectors held at one byte per dimension.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuantizedVectors {
    levels: Vec<i8>,
    steps: Vec<f32>,
    dimension: usize,
}

impl QuantizedVectors {
    pub fn from_vectors(vectors: &[f32], dimension: usize) -> Self {
        let mut quantized = Self {
            dimension,
            ..Self::default()
        };
        quantized.push_vectors(vectors);
        quantized
    }

    pub fn push_vectors(&mut self, vectors: &[f32]) {
        let start = self.levels.len();
        self.levels.resize(start + vectors.len(), 0);
        let levels = self.levels[start..].chunks_exact_mut(self.dimension);
        for (vector, levels) in vectors.chunks_exact(self.dimension).zip(levels) {
            self.steps.push(kernels::quantize_vector(vector, levels));
        }
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn has_valid_sizes(&self, dimension: usize) -> bool {
        self.dimension == dimension && self.levels.len() == self.len() * dimension
    }

    pub fn get_levels(&self, index: usize) -> &[i8] {
        &self.levels[index * self.dimension..][..self.dimension]
    }

    pub fn get_step(&self, index: usize) -> f32 {
        self.steps[index]
    }

    pub fn decode_vector(&self, index: usize) -> Vec<f32> {
        let step = self.steps[index];
        self.get_levels(index)
            .iter()
            .map(|&level| f32::from(level) * step)
            .collect()
    }

    /// Adds the vector at `index` to `sums`.
    pub fn add_vector(&self, index: usize, sums: &mut [f32]) {
        let (step, levels) = (self.steps[index], self.get_levels(index));
        run_vectorized(
            #[inline(always)]
            || {
                for (sum, &level) in sums.iter_mut().zip(levels) {
                    *sum += f32::from(level) * step;
                }
            },
        );
    }

    /// Concatenates the results of `compute_dots` with all indexes for each of `vectors`, in half the time.
    pub fn compute_dot_matrix<'a>(
        &self,
        vectors: impl Iterator<Item = &'a FineVector>,
    ) -> Vec<f32> {
        let vectors = Vec::from_iter(vectors);
        let mut dots = Vec::with_capacity(vectors.len() * self.len());
        let mut sums = vec![[0; TILE_LEN]; self.len() * vectors.len().min(1)];
        for tile in vectors.chunks(TILE_LEN) {
            let levels = std::array::from_fn(|index| &tile[index % tile.len()].levels[..]);
            assert!(
                levels.iter().all(|levels| levels.len() == self.dimension),
                "wrong vector dimension"
            );
            kernels::sum_product_tiles(levels, &self.levels, &mut sums);
            for (column, vector) in tile.iter().enumerate() {
                let products = self.steps.iter().zip(&sums);
                dots.extend(
                    products.map(|(step, sums)| step * (sums[column] as f32 * vector.step)),
                );
            }
        }
        dots
    }

    /// The dot products of `vector` with the vectors at `indexes`.
    pub fn compute_dots(
        &self,
        indexes: impl ExactSizeIterator<Item = usize> + Clone,
        vector: &FineVector,
    ) -> Vec<f32> {
        assert_eq!(
            vector.levels.len(),
            self.dimension,
            "wrong vector dimension"
        );
        let mut batch = RecordBatch::new(self.dimension, indexes.len());
        for index in indexes.clone() {
            batch.push_record(bytemuck::cast_slice(&self.levels), index);
            prefetch_address(&self.steps[index]);
        }
        let mut sums = vec![0; batch.len()];
        kernels::sum_products(&vector.levels, &batch, &mut sums);
        let scale_sum = |(index, sum): (usize, i32)| self.steps[index] * (sum as f32 * vector.step);
        indexes.zip(sums).map(scale_sum).collect()
    }
}

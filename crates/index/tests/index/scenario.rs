//! Random collections of several categories, each determined by a seed.

use liveshard_model::Distance;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::dataset::{Dataset, generate_gaussian, to_unit_vector};
use super::fixture::DISTANCES;

/// Too many for a search to scan them all without a reason.
const VECTOR_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug)]
pub enum Lengths {
    Unnormalized,
    /// With this standard deviation of the logarithm.
    LogNormal(f32),
    /// One of 250 vectors has this length, and the others have unit length.
    Boosted(f32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LoadOrder {
    Shuffled,
    ByCategory,
    ByLength,
}

/// Gaussian clusters in a random subspace of `rank` dimensions.
#[derive(Clone, Copy, Debug)]
pub struct Category {
    pub vector_count: usize,
    pub cluster_count: usize,
    pub rank: usize,
    /// The radius of a cluster, relative to the length of its center.
    pub spread: f32,
}

#[derive(Debug)]
pub struct Scenario {
    pub seed: u64,
    pub distance: Distance,
    pub dimension: usize,
    /// The lengths of the offset of all vectors, and of that of each category.
    pub offset_lengths: [f32; 2],
    pub lengths: Lengths,
    pub load_order: LoadOrder,
    pub categories: [Category; 2],
}

pub struct Collection {
    /// Has the same number of queries for each category, in the order of the categories.
    pub dataset: Dataset,
    /// The index in `Scenario::categories` of each vector.
    pub category_indexes: Vec<usize>,
}

impl Scenario {
    pub fn from_seed(seed: u64) -> Self {
        fn choose_value<T: Copy>(values: &[T], random: &mut ChaCha8Rng) -> T {
            *values.choose(random).unwrap()
        }
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let dimension = choose_value(&[2, 3, 8, 32, 64, 96, 128, 128, 256], random);
        let first_count = VECTOR_COUNT * choose_value(&[50, 65, 90, 98], random) / 100;
        let lengths = [
            Lengths::Unnormalized,
            Lengths::LogNormal(0.0),
            Lengths::LogNormal(0.01),
            Lengths::LogNormal(0.1),
            Lengths::LogNormal(0.7),
            Lengths::Boosted(1.2),
            Lengths::Boosted(3.0),
        ];
        let load_orders = [
            LoadOrder::Shuffled,
            LoadOrder::ByCategory,
            LoadOrder::ByLength,
        ];
        Self {
            seed,
            // Dot products have the most special cases, so they get two of five seeds.
            distance: *DISTANCES.get(seed as usize % 5).unwrap_or(&Distance::Dot),
            dimension,
            offset_lengths: [&[0.0, 0.5, 2.0][..], &[0.0, 0.5]]
                .map(|values| choose_value(values, random)),
            lengths: choose_value(&lengths, random),
            load_order: choose_value(&load_orders, random),
            categories: [first_count, VECTOR_COUNT - first_count].map(|vector_count| Category {
                vector_count,
                cluster_count: choose_value(&[3, 50, 400, 3000], random),
                rank: dimension.min(choose_value(&[8, 32, 96], random)),
                spread: choose_value(&[0.002, 0.1, 0.4, 0.4, 0.8, 5.0], random),
            }),
        }
    }

    /// How many of the first vectors the codebook is trained on.
    pub fn get_trained_count(&self) -> usize {
        let vector_count = self.categories[0].vector_count + self.categories[1].vector_count;
        match self.load_order {
            LoadOrder::Shuffled => vector_count,
            LoadOrder::ByCategory | LoadOrder::ByLength => vector_count / 2,
        }
    }

    /// `query_count` is per category.
    pub fn generate_collection(&self, query_count: usize) -> Collection {
        let random = &mut ChaCha8Rng::seed_from_u64(!self.seed);
        let common_offset = self.generate_direction(self.offset_lengths[0], random);
        let (mut points, mut queries) = (Vec::new(), Vec::new());
        for (index, &category) in self.categories.iter().enumerate() {
            let mut offset = self.generate_direction(self.offset_lengths[1], random);
            add_scaled_vector(&mut offset, 1.0, &common_offset);
            let mut vectors = self.generate_category(category, offset, random);
            queries.extend(vectors.by_ref().take(query_count));
            points.extend((vectors.take(category.vector_count)).map(|vector| (index, vector)));
        }
        match self.load_order {
            LoadOrder::Shuffled => points.shuffle(random),
            LoadOrder::ByCategory => {}
            LoadOrder::ByLength => points.sort_by_cached_key(|(_, vector)| {
                (vector.iter().map(|value| value * value).sum::<f32>()).to_bits()
            }),
        }
        let (category_indexes, mut vectors): (Vec<_>, Vec<_>) = points.into_iter().unzip();
        vectors.extend(queries);
        Collection {
            dataset: Dataset::new(self.distance, vectors, 2 * query_count),
            category_indexes,
        }
    }

    fn generate_direction(&self, length: f32, random: &mut ChaCha8Rng) -> Vec<f32> {
        scale_to_length(generate_gaussian(self.dimension, random), length)
    }

    fn generate_category(
        &self,
        category: Category,
        offset: Vec<f32>,
        random: &mut ChaCha8Rng,
    ) -> impl Iterator<Item = Vec<f32>> {
        let axis_length = (category.rank as f32).sqrt().recip();
        let axes = Vec::from_iter(
            (0..category.rank).map(|_| self.generate_direction(axis_length, random)),
        );
        let centers = Vec::from_iter(
            (0..category.cluster_count).map(|_| generate_gaussian(category.rank, random)),
        );
        std::iter::repeat_with(move || {
            let mut vector = offset.clone();
            for (axis, center) in axes.iter().zip(centers.choose(random).unwrap()) {
                let noise: f32 = random.sample(StandardNormal);
                add_scaled_vector(&mut vector, center + category.spread * noise, axis);
            }
            let length = match self.lengths {
                Lengths::Unnormalized => return vector,
                Lengths::LogNormal(deviation) => {
                    (deviation * random.sample::<f32, _>(StandardNormal)).exp()
                }
                Lengths::Boosted(length) if random.random_ratio(1, 250) => length,
                Lengths::Boosted(_) => 1.0,
            };
            scale_to_length(vector, length)
        })
    }
}

pub fn add_scaled_vector(sum: &mut [f32], factor: f32, vector: &[f32]) {
    for (sum, value) in sum.iter_mut().zip(vector) {
        *sum += factor * value;
    }
}

pub fn scale_to_length(vector: Vec<f32>, length: f32) -> Vec<f32> {
    Vec::from_iter(
        to_unit_vector(vector)
            .into_iter()
            .map(|value| length * value),
    )
}

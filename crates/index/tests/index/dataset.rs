//! Generated vectors and exact answers, shared with `examples/measure_search.rs`.

use std::convert::Infallible;

use clap::ValueEnum;
use liveshard_index::{
    Codebook, JobRunner, TrainingSample, compute_score, normalize_vector, train_split_codebook,
};
use liveshard_model::{Distance, VectorParams};
use rand::seq::{SliceRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Distribution {
    /// Anisotropic clusters of uneven size, which resemble text embeddings.
    Clustered,
    /// Clustered, but in all dimensions instead of a subspace, so that a projection loses signal.
    FullRank,
    /// Clustered, with log-normal lengths.
    Unnormalized,
    /// Clustered, far from the origin.
    Offset,
    /// Clustered, with about 50 copies of each vector and many more of a few.
    Duplicates,
    /// Independent coordinates between 0 and 1.
    Uniform,
    /// Clustered, with all but the largest coordinates set to zero.
    Sparse,
}

pub struct Dataset {
    pub params: VectorParams,
    pub vectors: Vec<Vec<f32>>,
    pub queries: Vec<Vec<f32>>,
}

impl Dataset {
    /// The last `query_count` vectors become the queries.
    pub fn new(distance: Distance, mut vectors: Vec<Vec<f32>>, query_count: usize) -> Self {
        if distance == Distance::Cosine {
            vectors
                .iter_mut()
                .for_each(|vector| normalize_vector(vector));
        }
        let queries = vectors.split_off(vectors.len() - query_count);
        Self {
            params: VectorParams::from_dense(vectors[0].len(), distance),
            vectors,
            queries,
        }
    }

    /// Samples a collection that consists of the first `vector_count` vectors.
    pub fn draw_sample(&self, vector_count: usize) -> TrainingSample {
        let sample = TrainingSample::new(self.params, vector_count as u64, 1);
        self.fill_sample(sample, vector_count)
    }

    /// Trains on a collection that consists of the first `vector_count` vectors.
    #[allow(dead_code, reason = "not every example calls it")]
    pub async fn train_in_two_levels(
        &self,
        vector_count: usize,
        runner: &impl JobRunner,
    ) -> Codebook {
        let sample = TrainingSample::new(self.params, vector_count as u64, 1).for_splitting();
        let sample = self.fill_sample(sample, vector_count);
        let stream_vectors = |sample_count| {
            let batches = self.draw_batches(vector_count, sample_count, 3);
            futures::stream::iter(batches.map(Ok::<_, Infallible>))
        };
        let Ok(codebook) = train_split_codebook(sample, usize::MAX, stream_vectors, runner).await;
        codebook
    }

    fn fill_sample(&self, mut sample: TrainingSample, vector_count: usize) -> TrainingSample {
        for batch in self.draw_batches(vector_count, sample.get_target_count(), 2) {
            sample.push_vectors(&batch);
        }
        sample
    }

    /// Yields `sample_count` of the first `vector_count` vectors, in concatenated batches.
    fn draw_batches(
        &self,
        vector_count: usize,
        sample_count: usize,
        seed: u64,
    ) -> impl Iterator<Item = Vec<f32>> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut indexes = index::sample(random, vector_count, sample_count).into_iter();
        (0..sample_count.div_ceil(256)).map(move |_| {
            let vectors = indexes
                .by_ref()
                .take(256)
                .map(|index| &self.vectors[index][..]);
            Vec::from_iter(vectors).concat()
        })
    }

    /// The exact score of vector `id`, negated if lower is better.
    pub fn compute_similarity(&self, query: &[f32], id: usize) -> f32 {
        let score = compute_score(self.params.distance, query, &self.vectors[id]);
        score
            * if self.params.distance.is_similarity() {
                1.0
            } else {
                -1.0
            }
    }

    /// For each query, the similarity of its `limit`-th neighbor among `ids`.
    pub fn find_thresholds(&self, queries: &[Vec<f32>], ids: &[usize], limit: usize) -> Vec<f32> {
        // The best similarities of each query, in descending order.
        let mut similarities = vec![vec![f32::NEG_INFINITY; limit]; queries.len()];
        // A block stays in the L1 cache for all queries.
        for block in ids.chunks(8192_usize.div_ceil(self.params.dimension)) {
            for (query, best) in queries.iter().zip(&mut similarities) {
                for &id in block {
                    let similarity = self.compute_similarity(query, id);
                    if similarity > best[limit - 1] {
                        best.pop();
                        best.insert(
                            best.partition_point(|&other| other >= similarity),
                            similarity,
                        );
                    }
                }
            }
        }
        similarities.iter().map(|best| best[limit - 1]).collect()
    }

    /// Counts ties with the threshold as correct.
    pub fn compute_recall(
        &self,
        candidate_ids: &[Vec<usize>],
        thresholds: &[f32],
        limit: usize,
    ) -> f64 {
        let mut found_count = 0;
        for ((query, ids), &threshold) in self.queries.iter().zip(candidate_ids).zip(thresholds) {
            found_count += ids
                .iter()
                .filter(|&&id| self.compute_similarity(query, id) >= threshold)
                .take(limit)
                .count();
        }
        found_count as f64 / (limit * self.queries.len()) as f64
    }
}

pub fn generate_vectors(
    distribution: Distribution,
    count: usize,
    dimension: usize,
    seed: u64,
) -> Vec<Vec<f32>> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    if distribution == Distribution::Uniform {
        return (0..count)
            .map(|_| (0..dimension).map(|_| random.random()).collect())
            .collect();
    }
    let is_full_rank = distribution == Distribution::FullRank;
    let generator = ClusterGenerator::new(count, dimension, is_full_rank, random);
    let mut vectors: Vec<_> = (0..count)
        .map(|_| generator.generate_vector(random))
        .collect();
    let originals = vectors[..count.div_ceil(50)].to_vec();
    for vector in &mut vectors {
        match distribution {
            Distribution::Clustered | Distribution::FullRank | Distribution::Uniform => {}
            Distribution::Unnormalized => {
                let length = 20.0 * (0.7 * random.sample::<f32, _>(StandardNormal)).exp();
                vector.iter_mut().for_each(|value| *value *= length);
            }
            Distribution::Offset => vector.iter_mut().for_each(|value| *value += 1.0),
            Distribution::Duplicates => {
                vector.clone_from(&originals[choose_skewed_index(originals.len(), random)]);
            }
            Distribution::Sparse => {
                let threshold = 1.3 / (dimension as f32).sqrt();
                vector
                    .iter_mut()
                    .for_each(|value| *value = (*value - threshold).max(0.0));
            }
        }
    }
    vectors
}

fn choose_skewed_index(count: usize, random: &mut ChaCha8Rng) -> usize {
    (count as f64 * random.random::<f64>().powi(3)) as usize
}

pub fn generate_gaussian(len: usize, random: &mut ChaCha8Rng) -> Vec<f32> {
    random.sample_iter(StandardNormal).take(len).collect()
}

pub fn to_unit_vector(mut vector: Vec<f32>) -> Vec<f32> {
    normalize_vector(&mut vector);
    vector
}

/// A mixture of anisotropic Gaussians, with isotropic noise in all dimensions.
pub struct ClusterGenerator {
    dimension: usize,
    /// The basis of the subspace that contains the clusters. `None` is the standard basis.
    axes: Option<Vec<Vec<f32>>>,
    /// The center and the standard deviations of each cluster, on `axes`.
    clusters: Vec<(Vec<f32>, Vec<f32>)>,
}

impl ClusterGenerator {
    const SUBSPACE_DIMENSION: usize = 96;

    pub fn new(
        vector_count: usize,
        dimension: usize,
        is_full_rank: bool,
        random: &mut ChaCha8Rng,
    ) -> Self {
        // Random directions are almost orthogonal.
        let axes: Option<Vec<_>> = (!is_full_rank).then(|| {
            (0..Self::SUBSPACE_DIMENSION)
                .map(|_| to_unit_vector(generate_gaussian(dimension, random)))
                .collect()
        });
        let axis_count = axes.as_ref().map_or(dimension, Vec::len);
        let compute_decay = |exponent: f32| -> Vec<f32> {
            (0..axis_count)
                .map(|axis| (axis as f32 + 4.0).powf(-exponent))
                .collect()
        };
        let spectrum = compute_decay(0.45);
        let apply_spectrum = |values: Vec<f32>| {
            let pairs = values.iter().zip(&spectrum);
            to_unit_vector(pairs.map(|(value, weight)| value * weight).collect())
        };
        let clusters = (0..4 * vector_count.isqrt())
            .map(|_| {
                let mut scales = compute_decay(random.random_range(0.8..1.2));
                scales.shuffle(random);
                (
                    apply_spectrum(generate_gaussian(axis_count, random)),
                    apply_spectrum(scales),
                )
            })
            .collect();
        Self {
            dimension,
            axes,
            clusters,
        }
    }

    /// Makes the subspace that of the first coordinates, which generates vectors several times faster.
    #[allow(dead_code, reason = "only `measure_probes` calls it")]
    pub fn remove_rotation(self) -> Self {
        Self { axes: None, ..self }
    }

    pub fn generate_vector(&self, random: &mut ChaCha8Rng) -> Vec<f32> {
        self.generate_member(self.choose_cluster(random), random)
    }

    pub fn choose_cluster(&self, random: &mut ChaCha8Rng) -> usize {
        choose_skewed_index(self.clusters.len(), random)
    }

    /// The probability with which `choose_cluster` returns `cluster`.
    #[allow(dead_code, reason = "only `measure_probes` calls it")]
    pub fn compute_cluster_share(&self, cluster: usize) -> f64 {
        let sum_shares = |count: usize| (count as f64 / self.clusters.len() as f64).cbrt();
        sum_shares(cluster + 1) - sum_shares(cluster)
    }

    pub fn generate_member(&self, cluster: usize, random: &mut ChaCha8Rng) -> Vec<f32> {
        let (center, scales) = &self.clusters[cluster];
        let mut vector = generate_gaussian(self.dimension, random);
        vector
            .iter_mut()
            .for_each(|value| *value *= 0.4 / (self.dimension as f32).sqrt());
        for (axis, offset) in generate_gaussian(center.len(), random)
            .into_iter()
            .enumerate()
        {
            let coordinate = 0.7 * center[axis] + scales[axis] * offset;
            match &self.axes {
                Some(axes) => {
                    for (value, component) in vector.iter_mut().zip(&axes[axis]) {
                        *value += coordinate * component;
                    }
                }
                None => vector[axis] += coordinate,
            }
        }
        to_unit_vector(vector)
    }
}

//! Two-level training, whose large sample holds only residuals.
//!
//! An ordinary codebook of few lists partitions a streamed sample. Each partition is split
//! into the lists of a group, and points move between nearby groups.
//! See `journal/decisions/million-lists.md` and `journal/decisions/training-time.md`.

use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, Stream, TryStreamExt};

use super::jobs::{MAX_CONCURRENT_JOB_COUNT, map_chunks};
use super::kmeans::{assign_points, group_by_cluster, run_kmeans, seed_centroids};
use super::policy::{SAMPLES_PER_LIST, choose_split_list_count};
use super::reassignment::{Group, reassign_points};
use super::residuals::{Precision, ResidualEncoder, ResidualSample};
use super::{
    DRIFT_SAMPLE_SIZE, JobRunner, LISTS_PER_OUTLIER, MAX_PARTITION_LEN, TrainingSample,
    compute_cosine_key, group_lists, train_codebook,
};
use crate::Codebook;
use crate::centroids::{CentroidTable, compute_mean};
use crate::space::QuantizedVectors;

/// Multiplies the square root of the list count.
const PARTITION_COUNT_FACTOR: usize = 4;

/// Suffices for a million lists of 384 dimensions. It also bounds the codebook, at a seventh of this.
const MAX_SAMPLE_BYTES: usize = 4 << 30;

/// These bound the decoded residuals of one job. A larger partition is split into arbitrary parts.
const MAX_JOB_BYTES: usize = 128 << 20;
const MIN_SAMPLE_TO_JOB_RATIO: usize = 4;
const MIN_PART_LEN: usize = 4096;

/// A partition with at least twice this many points becomes several groups.
const GROUP_POINT_COUNT: usize = 256 * SAMPLES_PER_LIST;

/// The lists that fit their partitions worst form `CentroidTable::OUTLIER_GROUP`. Every ranking estimates it,
/// so at this count they are grouped among themselves, and only an eighth of them remain in it.
const MAX_OUTLIER_COUNT: usize = 8192;
const OUTLIERS_PER_GROUP: usize = 64;

/// The argument of each call of `reassign_points`. `journal/decisions/training-time.md` has their gains.
const CANDIDATE_COUNTS: [usize; 4] = [1, 1, 1024, 1024];

impl TrainingSample {
    /// Makes this the first sample of a `SplitTraining`, which needs fewer vectors.
    pub fn for_splitting(mut self) -> Self {
        self.represented_count = self.get_target_count();
        let list_count = choose_split_list_count(self.collection_vector_count);
        self.list_count = PARTITION_COUNT_FACTOR * list_count.isqrt();
        self
    }
}

/// A training of up to a million lists, between its two levels. Jobs and cancellation are as in
/// `train_codebook`.
pub struct SplitTraining {
    encoder: ResidualEncoder,
    vector_count: usize,
    /// Concatenated vectors of the first sample.
    held_out_vectors: Vec<f32>,
}

impl SplitTraining {
    /// Trains the first level. `sample` comes from `TrainingSample::for_splitting`.
    pub async fn from_sample(sample: TrainingSample, runner: &impl JobRunner) -> Self {
        let list_count = choose_split_list_count(sample.collection_vector_count);
        let hold_out_vectors = move || {
            let count = sample.get_vector_count();
            let indexes = (0..count).step_by(count.div_ceil(DRIFT_SAMPLE_SIZE).max(1));
            let vectors = Vec::from_iter(indexes.flat_map(|index| sample.decode_vector(index)));
            (vectors, sample)
        };
        let (held_out_vectors, sample) = runner.run_job(hold_out_vectors).await;
        let mut training = Self {
            encoder: ResidualEncoder {
                coarse: Arc::new(train_codebook(sample, runner).await),
                precision: Precision::FourBits,
            },
            vector_count: SAMPLES_PER_LIST * list_count,
            held_out_vectors,
        };
        training.limit_memory(2 * MAX_SAMPLE_BYTES);
        training
    }

    /// Returns the memory of the second level. The partition ids, indexes, centroids and jobs take as
    /// much as the codes.
    pub fn get_memory_bytes(&self) -> usize {
        2 * self.vector_count * self.encoder.get_code_bytes()
    }

    /// Reduces the precision of the sample, and then its size and the list count, to fit `max_bytes`.
    pub fn limit_memory(&mut self, max_bytes: usize) {
        if self.get_memory_bytes() > max_bytes {
            self.encoder.precision = Precision::TwoBits;
        }
        self.vector_count = (self.vector_count).min(max_bytes / 2 / self.encoder.get_code_bytes());
    }

    pub fn get_encoder(&self) -> &ResidualEncoder {
        &self.encoder
    }

    /// Returns the number of records that `train_lists` needs.
    pub fn get_vector_count(&self) -> usize {
        self.vector_count
    }

    /// Converts batches of concatenated vectors to batches of records.
    pub fn encode_batches<Batch: Deref<Target = [f32]> + Send + 'static, Error>(
        &self,
        batches: impl Stream<Item = Result<Batch, Error>>,
        runner: &impl JobRunner,
    ) -> impl Stream<Item = Result<Vec<u8>, Error>> {
        let start_job = |batch: Batch| {
            let encoder = self.encoder.clone();
            let dimension = encoder.coarse.space.params.dimension;
            let job = move || encoder.encode_vectors(batch.chunks(dimension));
            runner.run_job(job).map(Ok)
        };
        (batches.map_ok(start_job)).try_buffered(MAX_CONCURRENT_JOB_COUNT)
    }

    /// Trains the second level.
    pub async fn train_lists(self, sample: ResidualSample, runner: &impl JobRunner) -> Codebook {
        let sample = Arc::new(sample);
        let mut groups = split_partitions(&sample, runner).await;
        for candidate_count in CANDIDATE_COUNTS {
            groups = reassign_points(&sample, groups, candidate_count, runner).await;
        }
        let (coarse, held_out_vectors) = (self.encoder.coarse, self.held_out_vectors);
        let build_codebook = move || {
            drop(sample);
            let list_count: usize = groups.iter().map(|group| group.centroids.len()).sum();
            if list_count <= coarse.get_list_count() {
                return Codebook::clone(&coarse);
            }
            let groups = groups
                .into_iter()
                .map(|group| KeyedGroup::new(group.centroids));
            let table = build_table(groups.collect(), &coarse.space.origin);
            let thresholds = coarse.length_thresholds.clone();
            let codebook = Codebook::new(coarse.space.clone(), table, thresholds);
            Codebook {
                effort: coarse.effort,
                estimated_recall: coarse.estimated_recall,
                distortion: codebook.measure_distortion(&held_out_vectors),
                ..codebook
            }
        };
        runner.run_job(build_codebook).await
    }

    /// Drops `batches` as soon as they have yielded `get_vector_count` records of `get_encoder`.
    pub async fn collect_sample<Error>(
        &self,
        batches: impl Stream<Item = Result<impl Deref<Target = [u8]>, Error>>,
    ) -> Result<ResidualSample, Error> {
        let byte_count = self.vector_count * self.encoder.get_record_bytes();
        let (mut batches, mut records) = (pin!(batches), Vec::with_capacity(byte_count));
        while records.len() < byte_count
            && let Some(batch) = batches.try_next().await?
        {
            records.extend_from_slice(&batch[..batch.len().min(byte_count - records.len())]);
        }
        Ok(ResidualSample {
            encoder: self.encoder.clone(),
            records,
        })
    }
}

/// Runs all steps of a `SplitTraining` in this process, within `available_bytes` of memory.
/// `stream_vectors` takes a count, and yields batches of about that many further vectors.
pub async fn train_split_codebook<Batches, Batch, Error>(
    sample: TrainingSample,
    available_bytes: usize,
    stream_vectors: impl Fn(usize) -> Batches,
    runner: &impl JobRunner,
) -> Result<Codebook, Error>
where
    Batches: Stream<Item = Result<Batch, Error>>,
    Batch: Deref<Target = [f32]> + Send + 'static,
{
    let mut training = SplitTraining::from_sample(sample, runner).await;
    training.limit_memory(available_bytes);
    let batches = training.encode_batches(stream_vectors(training.vector_count), runner);
    let sample = training.collect_sample(batches).await?;
    Ok(training.train_lists(sample, runner).await)
}

async fn split_partitions(sample: &Arc<ResidualSample>, runner: &impl JobRunner) -> Vec<Group> {
    let max_bytes = MAX_JOB_BYTES.min(sample.records.len() / MIN_SAMPLE_TO_JOB_RATIO);
    let max_len = (max_bytes / (sample.get_dimension() * size_of::<f32>())).max(MIN_PART_LEN);
    let (sample, job_sample) = (sample.clone(), sample.clone());
    let parts = (runner.run_job(move || job_sample.group_by_partition(max_len))).await;
    map_chunks(runner, parts.len(), 1, move |part_indexes| {
        let groups = divide_partition(&sample, &parts[part_indexes.start]);
        (groups.iter())
            .flat_map(|group| group.chunks(MAX_PARTITION_LEN))
            .map(|indexes| {
                let list_count = indexes.len().div_ceil(SAMPLES_PER_LIST);
                let lists = cluster_residuals(&sample, indexes, list_count, seed_centroids);
                Group::new(&sample, sample.get_partition(indexes[0]), lists)
            })
            .collect()
    })
    .await
}

/// Returns the sample indexes of each group of a partition.
fn divide_partition(sample: &ResidualSample, indexes: &[u32]) -> Vec<Vec<u32>> {
    if indexes.len() < 2 * GROUP_POINT_COUNT {
        return vec![indexes.to_vec()];
    }
    let group_count = indexes.len().div_ceil(GROUP_POINT_COUNT);
    cluster_residuals(sample, indexes, group_count, run_kmeans)
}

/// Divides `indexes` among the up to `cluster_count` centroids of `find_centroids`.
fn cluster_residuals(
    sample: &ResidualSample,
    indexes: &[u32],
    cluster_count: usize,
    find_centroids: fn(&[f32], usize, usize) -> Vec<f32>,
) -> Vec<Vec<u32>> {
    let (residuals, dimension) = (sample.decode_residuals(indexes), sample.get_dimension());
    let centroids = find_centroids(&residuals, dimension, cluster_count);
    group_by_cluster(&assign_points(&residuals, &centroids, dimension))
        .iter()
        .map(|members| members.iter().map(|&member| indexes[member]).collect())
        .collect()
}

struct KeyedGroup {
    centroids: QuantizedVectors,
    /// The `compute_cosine_key` of each centroid.
    cosine_keys: Vec<i32>,
}

impl KeyedGroup {
    fn new(centroids: QuantizedVectors) -> Self {
        let vectors =
            Vec::from_iter((0..centroids.len()).map(|list| centroids.decode_vector(list)));
        let mean = compute_mean(vectors.iter());
        Self {
            centroids,
            cosine_keys: (vectors.iter())
                .map(|centroid| compute_cosine_key(centroid, &mean))
                .collect(),
        }
    }
}

/// Regroups the lists with the lowest cosines to their groups, such as those of a rare topic.
fn build_table(groups: Vec<KeyedGroup>, origin: &[f32]) -> CentroidTable {
    // The group and list indexes make the keys distinct.
    let iterate_keys = |group_index: usize, group: &KeyedGroup| {
        let keys = group.cosine_keys.clone().into_iter().enumerate();
        keys.map(move |(index, key)| (key, group_index, index))
    };
    let mut keys = Vec::from_iter(
        (groups.iter().enumerate()).flat_map(|(index, group)| iterate_keys(index, group)),
    );
    let outlier_count = MAX_OUTLIER_COUNT.min(keys.len().div_ceil(LISTS_PER_OUTLIER));
    keys.select_nth_unstable(outlier_count);
    keys[..outlier_count].sort_unstable();
    let min_member_key = keys[outlier_count];
    let outliers: Vec<f32> = (keys[..outlier_count].iter())
        .flat_map(|&(_, group_index, index)| groups[group_index].centroids.decode_vector(index))
        .collect();
    let members = groups.into_iter().enumerate().map(|(group_index, group)| {
        iterate_keys(group_index, &group)
            .filter(|&key| key >= min_member_key)
            .flat_map(|(_, _, index)| group.centroids.decode_vector(index))
            .collect()
    });
    let outlier_groups = if outlier_count < MAX_OUTLIER_COUNT {
        vec![outliers]
    } else {
        let (dimension, group_count) = (origin.len(), outlier_count / OUTLIERS_PER_GROUP);
        let group_centroids = run_kmeans(&outliers, dimension, group_count);
        group_lists(&outliers, &group_centroids, dimension)
    };
    CentroidTable::from_groups(outlier_groups.into_iter().chain(members), origin)
}

#[cfg(test)]
mod tests {
    use liveshard_model::{Distance, VectorParams};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::InlineRunner;

    /// The first level cuts through most of these clusters, so their points must move between partitions.
    #[tokio::test]
    async fn two_levels_have_no_more_distortion_than_one() {
        const DIMENSION: usize = 384;
        const VECTOR_COUNT: usize = 16_000;
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let centers = Vec::from_iter((0..400 * DIMENSION).map(|_| random.random_range(-1.0..1.0)));
        let values = centers
            .iter()
            .cycle()
            .take((VECTOR_COUNT + 1000) * DIMENSION);
        let mut vectors =
            Vec::from_iter(values.map(|value| value + random.random_range(-1.5..1.5)));
        let new_vectors = vectors.split_off(VECTOR_COUNT * DIMENSION);
        let params = VectorParams::from_dense(DIMENSION, Distance::Euclid);
        let fill_sample = |mut sample: TrainingSample| {
            sample.push_vectors(&vectors[..sample.get_target_count() * DIMENSION]);
            sample
        };
        let create_sample = || TrainingSample::new(params, VECTOR_COUNT as u64, 1);
        let one_level = train_codebook(fill_sample(create_sample()), &InlineRunner).await;
        let sample = fill_sample(create_sample().for_splitting());
        let stream_vectors = |_| futures::stream::iter([Ok::<_, ()>(vectors.clone())]);
        let two_levels = train_split_codebook(sample, usize::MAX, stream_vectors, &InlineRunner);
        let [expected, actual] = [one_level, two_levels.await.unwrap()].map(|mut codebook| {
            codebook.distortion = codebook.measure_distortion(&new_vectors);
            codebook.get_mean_distortion()
        });
        assert!(
            actual <= expected,
            "distortion is {actual}, expected at most {expected}"
        );
    }
}

//! Two-level training, for more lists than an 8-bit sample in memory can support.
//!
//! An ordinary codebook of few lists partitions a streamed sample, of which only 2-bit residuals are
//! kept. Then k-means splits each partition into the lists of a group.
//! See `journal/decisions/million-lists.md`.

use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, Stream, TryStreamExt};

use super::jobs::{MAX_CONCURRENT_JOB_COUNT, map_chunks};
use super::kmeans::{assign_points, group_by_cluster, run_kmeans};
use super::policy::{SAMPLES_PER_LIST, choose_split_list_count};
use super::{
    DRIFT_SAMPLE_SIZE, JobRunner, LISTS_PER_OUTLIER, MAX_PARTITION_LEN, TrainingSample,
    compute_cosine_key, group_lists, train_codebook,
};
use crate::Codebook;
use crate::centroids::{CentroidTable, ListId, compute_mean};
use crate::codes::{RefinementTrailer, Residual, decode_refined_code};
use crate::encoding::find_nearest_lists;
use crate::space::QuantizedVectors;

/// Multiplies the square root of the list count.
const PARTITION_COUNT_FACTOR: usize = 4;

/// Suffices for a million lists of 384 dimensions. It also bounds the codebook, at a seventh of this.
const MAX_SAMPLE_BYTES: usize = 4 << 30;

/// Bounds the decoded residuals of one job. A larger partition is split into arbitrary parts.
const MAX_JOB_BYTES: usize = 128 << 20;

/// A partition with at least twice this many points becomes several groups.
const GROUP_POINT_COUNT: usize = 256 * SAMPLES_PER_LIST;

/// The lists that fit their partitions worst are grouped among themselves. An eighth of them then form
/// `CentroidTable::OUTLIER_GROUP`, which every ranking estimates, so it must not grow with the codebook.
const MAX_OUTLIER_COUNT: usize = 8192;
const OUTLIERS_PER_GROUP: usize = 64;

/// The residuals of vectors to their nearest partitions.
#[derive(Default)]
struct ResidualSample {
    /// For each vector, a sign plane and a refinement of one plane.
    codes: Vec<u8>,
    partitions: Vec<ListId>,
}

fn get_code_bytes(codebook: &Codebook) -> usize {
    2 * codebook.get_layout().get_plane_bytes() + size_of::<RefinementTrailer>()
}

impl ResidualSample {
    fn from_vectors(coarse: &Codebook, vectors: &[f32]) -> Self {
        let mut sample = Self::default();
        for vector in vectors.chunks(coarse.space.params.dimension) {
            let point = coarse.space.prepare_point(vector);
            let partition = find_nearest_lists(&coarse.table, &point)[0].list;
            let centroid = coarse.table.lists.vectors.decode_vector(partition as usize);
            let residual = Residual::new(&point.values, centroid);
            residual.append_sign_code(&mut sample.codes);
            residual.append_refinement(1, &mut sample.codes);
            sample.partitions.push(partition);
        }
        sample
    }

    /// Returns the concatenated residuals at `indexes`.
    fn decode_residuals(&self, coarse: &Codebook, indexes: &[u32]) -> Vec<f32> {
        let (layout, code_bytes) = (coarse.get_layout(), get_code_bytes(coarse));
        let mut residuals = Vec::with_capacity(indexes.len() * layout.get_padded_dimension());
        for &index in indexes {
            let code = &self.codes[index as usize * code_bytes..][..code_bytes];
            let (sign_plane, refinement) = code.split_at(layout.get_plane_bytes());
            residuals.extend(decode_refined_code(sign_plane, refinement));
        }
        residuals
    }

    /// Returns the indexes of each partition's vectors, in parts of at most `max_len`.
    fn group_by_partition(&self, partition_count: usize, max_len: usize) -> Vec<Vec<u32>> {
        let (mut full_parts, mut parts) = (Vec::new(), vec![Vec::new(); partition_count]);
        for (&partition, index) in self.partitions.iter().zip(0..) {
            let part = &mut parts[partition as usize];
            part.push(index);
            if part.len() == max_len {
                full_parts.push(std::mem::take(part));
            }
        }
        full_parts.extend(parts.into_iter().filter(|part| !part.is_empty()));
        full_parts
    }
}

struct Group {
    centroids: QuantizedVectors,
    /// The `compute_cosine_key` of each centroid.
    cosine_keys: Vec<i32>,
}

impl TrainingSample {
    /// Makes this the first sample of `train_split_codebook`, which needs fewer vectors.
    pub fn for_splitting(mut self) -> Self {
        let list_count = choose_split_list_count(self.collection_vector_count);
        self.list_count = PARTITION_COUNT_FACTOR * list_count.isqrt();
        self
    }
}

/// Trains a codebook of up to a million lists, or as many as `available_bytes` of memory allow.
/// `sample` comes from `TrainingSample::for_splitting`. `stream_vectors` takes a count, and yields
/// batches of about that many further vectors. Jobs and cancellation are as in `train_codebook`.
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
    let list_count = choose_split_list_count(sample.collection_vector_count);
    let coarse = Arc::new(train_codebook(sample, runner).await);
    // The indexes, the centroids and the jobs take the other half.
    let max_count = MAX_SAMPLE_BYTES.min(available_bytes / 2) / get_code_bytes(&coarse);
    let vector_count = max_count.min(SAMPLES_PER_LIST * list_count);
    let sample = collect_residuals(&coarse, vector_count, stream_vectors(vector_count), runner);
    let groups = split_partitions(&coarse, sample.await?, runner).await;
    let held_out_vectors: Vec<f32> = stream_vectors(DRIFT_SAMPLE_SIZE)
        .map_ok(|batch| batch.to_vec())
        .try_concat()
        .await?;
    let build_codebook = move || {
        let list_count: usize = groups.iter().map(|group| group.centroids.len()).sum();
        if list_count <= coarse.get_list_count() {
            return Codebook::clone(&coarse);
        }
        let table = build_table(groups, &coarse.space.origin);
        let thresholds = coarse.length_thresholds.clone();
        let codebook = Codebook::new(coarse.space.clone(), table, thresholds);
        Codebook {
            effort: coarse.effort,
            estimated_recall: coarse.estimated_recall,
            distortion: codebook.measure_distortion(&held_out_vectors),
            ..codebook
        }
    };
    Ok(runner.run_job(build_codebook).await)
}

/// Keeps the first `vector_count` vectors of `batches`.
async fn collect_residuals<Batch: Deref<Target = [f32]> + Send + 'static, Error>(
    coarse: &Arc<Codebook>,
    vector_count: usize,
    batches: impl Stream<Item = Result<Batch, Error>>,
    runner: &impl JobRunner,
) -> Result<ResidualSample, Error> {
    let code_bytes = get_code_bytes(coarse);
    let mut sample = ResidualSample {
        codes: Vec::with_capacity(vector_count * code_bytes),
        partitions: Vec::with_capacity(vector_count),
    };
    let start_job = |batch: Batch| {
        let coarse = coarse.clone();
        let job = move || ResidualSample::from_vectors(&coarse, &batch);
        runner.run_job(job).map(Ok)
    };
    let mut parts = pin!(
        batches
            .map_ok(start_job)
            .try_buffered(MAX_CONCURRENT_JOB_COUNT)
    );
    while let Some(part) = parts.try_next().await? {
        let count = (vector_count - sample.partitions.len()).min(part.partitions.len());
        sample
            .codes
            .extend_from_slice(&part.codes[..count * code_bytes]);
        sample
            .partitions
            .extend_from_slice(&part.partitions[..count]);
    }
    Ok(sample)
}

/// Frees `sample`.
async fn split_partitions(
    coarse: &Arc<Codebook>,
    sample: ResidualSample,
    runner: &impl JobRunner,
) -> Vec<Group> {
    let dimension = coarse.space.get_padded_dimension();
    let partition_count = coarse.get_list_count();
    let max_len = MAX_JOB_BYTES / (dimension * size_of::<f32>());
    let group_indexes = move || (sample.group_by_partition(partition_count, max_len), sample);
    let (parts, sample) = runner.run_job(group_indexes).await;
    let coarse = coarse.clone();
    map_chunks(runner, parts.len(), 1, move |part_indexes| {
        let indexes = &parts[part_indexes.start];
        let partition = sample.partitions[indexes[0] as usize];
        let centroid = coarse.table.lists.vectors.decode_vector(partition as usize);
        let groups = divide_partition(&sample, &coarse, indexes);
        (groups
            .iter()
            .flat_map(|group| group.chunks(MAX_PARTITION_LEN)))
        .map(|indexes| train_group(&sample.decode_residuals(&coarse, indexes), &centroid))
        .collect()
    })
    .await
}

/// Returns the sample indexes of each group of a partition.
fn divide_partition(sample: &ResidualSample, coarse: &Codebook, indexes: &[u32]) -> Vec<Vec<u32>> {
    if indexes.len() < 2 * GROUP_POINT_COUNT {
        return vec![indexes.to_vec()];
    }
    let dimension = coarse.space.get_padded_dimension();
    let residuals = sample.decode_residuals(coarse, indexes);
    let centroids = run_kmeans(
        &residuals,
        dimension,
        indexes.len().div_ceil(GROUP_POINT_COUNT),
    );
    group_by_cluster(&assign_points(&residuals, &centroids, dimension))
        .iter()
        .map(|members| members.iter().map(|&member| indexes[member]).collect())
        .collect()
}

fn train_group(residuals: &[f32], partition_centroid: &[f32]) -> Group {
    let dimension = partition_centroid.len();
    let list_count = (residuals.len() / dimension).div_ceil(SAMPLES_PER_LIST);
    let mut centroids = run_kmeans(residuals, dimension, list_count);
    for centroid in centroids.chunks_exact_mut(dimension) {
        for (value, offset) in centroid.iter_mut().zip(partition_centroid) {
            *value += offset;
        }
    }
    let mean = compute_mean(centroids.chunks_exact(dimension));
    Group {
        centroids: QuantizedVectors::from_vectors(&centroids, dimension),
        cosine_keys: (centroids.chunks_exact(dimension))
            .map(|centroid| compute_cosine_key(centroid, &mean))
            .collect(),
    }
}

/// Regroups the lists with the lowest cosines to their groups, such as those of a rare topic.
fn build_table(groups: Vec<Group>, origin: &[f32]) -> CentroidTable {
    // The group and list indexes make the keys distinct.
    let iterate_keys = |group_index: usize, group: &Group| {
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
    let (dimension, group_count) = (origin.len(), outlier_count.div_ceil(OUTLIERS_PER_GROUP));
    let group_centroids = run_kmeans(&outliers, dimension, group_count);
    let outlier_groups = group_lists(&outliers, &group_centroids, dimension);
    CentroidTable::from_groups(outlier_groups.into_iter().chain(members), origin)
}

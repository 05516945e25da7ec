//! Codebook training: hierarchical k-means, global Lloyd iterations, then calibration.

mod calibration;
mod jobs;
mod kmeans;
mod policy;
mod principal_axes;
mod reassignment;
mod residuals;
mod sample;
mod splitting;

use std::sync::Arc;

use liveshard_model::Distance;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::Codebook;
use crate::centroids::{CentroidTable, compute_mean};
use crate::kernels::compute_dot;
use crate::length_lists::compute_length_thresholds;
use crate::projection::Projection;
use crate::ranking::ListRanker;
use crate::selection::to_sort_key;
use crate::space::Space;
use jobs::map_chunks;
pub use jobs::{InlineRunner, JobRunner};
use kmeans::{assign_points, group_by_cluster, run_kmeans};
pub use policy::{DRIFT_SAMPLE_SIZE, Distortion, is_training_due};
pub use residuals::{ResidualEncoder, ResidualSample, SerializedEncoder};
pub use sample::TrainingSample;
pub use splitting::{SplitTraining, train_split_codebook};

/// The number of vectors that one job assigns or encodes.
const JOB_VECTOR_COUNT: usize = 1024;

/// `journal/decisions/vector-postings.md` has the gain of each iteration.
const LLOYD_ITERATION_COUNT: usize = 2;

/// Bounds the time and memory of a k-means job when the partitions are skewed.
const MAX_PARTITION_LEN: usize = 16_384;

/// One of this many lists is an outlier. See `journal/decisions/vector-rare-topics.md`.
const LISTS_PER_OUTLIER: usize = 8;

/// The state that all training jobs share.
#[derive(Clone)]
struct TrainingSet {
    sample: Arc<TrainingSample>,
    space: Space,
    /// Shuffled sample indexes from which the centroids are computed.
    training_indexes: Vec<usize>,
    /// The other sample indexes, which stand for future queries and writes.
    held_out_indexes: Vec<usize>,
}

impl TrainingSet {
    fn new(sample: TrainingSample) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(sample.seed);
        let space = Space::new(sample.params, sample.center.clone(), None, &mut random);
        let mut held_out_indexes: Vec<usize> = (0..sample.get_vector_count()).collect();
        held_out_indexes.shuffle(&mut random);
        let training_indexes =
            held_out_indexes.split_off(DRIFT_SAMPLE_SIZE.min(sample.get_vector_count() / 8));
        Self {
            sample: Arc::new(sample),
            space,
            training_indexes,
            held_out_indexes,
        }
    }

    fn apply_projection(&self, projection: Projection) -> Self {
        let (params, center) = (self.sample.params, self.sample.center.clone());
        let mut random = ChaCha8Rng::seed_from_u64(self.sample.seed);
        Self {
            space: Space::new(params, center, Some(projection), &mut random),
            ..self.clone()
        }
    }

    /// `index` is an index into `training_indexes`.
    fn load_vector(&self, index: usize) -> Vec<f32> {
        self.sample.decode_vector(self.training_indexes[index])
    }

    fn choose_length_thresholds(&self) -> Vec<f32> {
        if self.space.params.distance != Distance::Dot {
            return Vec::new();
        }
        let vectors =
            (0..self.training_indexes.len().min(65_536)).map(|index| self.load_vector(index));
        compute_length_thresholds(
            vectors
                .map(|vector| compute_dot(&vector, &vector))
                .collect(),
            self.space.params.dimension,
        )
    }

    fn load_point(&self, index: usize) -> Vec<f32> {
        self.space.transform_point(&self.load_vector(index))
    }

    fn load_points(&self, indexes: impl ExactSizeIterator<Item = usize>) -> Vec<f32> {
        let mut points = Vec::with_capacity(indexes.len() * self.space.get_padded_dimension());
        for index in indexes {
            points.extend(self.load_point(index));
        }
        points
    }
}

/// Trains and calibrates a codebook. All computation runs in short concurrent jobs on `runner`.
/// The result does not depend on their scheduling. Dropping the future cancels the training.
pub async fn train_codebook(sample: TrainingSample, runner: &impl JobRunner) -> Codebook {
    assert!(
        sample.get_vector_count() > 0,
        "the training sample is empty"
    );
    let mut set = Arc::new(runner.run_job(|| TrainingSet::new(sample)).await);
    if let Some(projection) = principal_axes::train_projection(&set, runner).await {
        set = Arc::new(
            runner
                .run_job(move || set.apply_projection(projection))
                .await,
        );
    }
    let centroids = create_initial_centroids(&set, runner).await;
    let dimension = set.space.get_padded_dimension();
    let find_groups = move || {
        let list_count = centroids.len() / dimension;
        let group_count = list_count.min(3 * list_count.isqrt());
        (
            Arc::new(run_kmeans(&centroids, dimension, group_count)),
            centroids,
        )
    };
    let (group_centroids, centroids) = runner.run_job(find_groups).await;
    let start_table_job = |centroids: Vec<f32>| {
        let (set, group_centroids) = (set.clone(), group_centroids.clone());
        runner.run_job(move || build_table(&centroids, &group_centroids, &set.space))
    };
    let mut table = start_table_job(centroids).await;
    for _ in 0..LLOYD_ITERATION_COUNT {
        table = start_table_job(run_lloyd_iteration(&set, table, runner).await).await;
    }
    let job_set = set.clone();
    let codebook = runner
        .run_job(move || {
            Codebook::new(
                job_set.space.clone(),
                table,
                job_set.choose_length_thresholds(),
            )
        })
        .await;
    calibration::calibrate_codebook(codebook, set, runner).await
}

/// Splits the points into about `sqrt(list_count)` partitions, and each of those in proportion to
/// its size. That is far cheaper than flat k-means, and it balances the lists.
async fn create_initial_centroids(set: &Arc<TrainingSet>, runner: &impl JobRunner) -> Vec<f32> {
    const POINTS_PER_PARTITION_CENTROID: usize = 48;
    let dimension = set.space.get_padded_dimension();
    let point_count = set.training_indexes.len();
    let list_count = policy::limit_list_count(set.sample.list_count, point_count);
    let partition_count = list_count.isqrt();

    let job_set = set.clone();
    let partition_centroids = runner
        .run_job(move || {
            let points = job_set
                .load_points(0..point_count.min(POINTS_PER_PARTITION_CENTROID * partition_count));
            run_kmeans(&points, dimension, partition_count)
        })
        .await;
    let job_set = set.clone();
    let assignments = map_chunks(runner, point_count, JOB_VECTOR_COUNT, move |indexes| {
        assign_points(
            &job_set.load_points(indexes),
            &partition_centroids,
            dimension,
        )
    })
    .await;

    let partitions = runner.run_job(move || group_by_cluster(&assignments)).await;
    let partitions: Vec<Vec<usize>> = partitions
        .iter()
        .flat_map(|members| members.chunks(MAX_PARTITION_LEN))
        .map(Vec::from)
        .collect();
    let set = set.clone();
    map_chunks(runner, partitions.len(), 1, move |indexes| {
        let members = &partitions[indexes.start];
        let cluster_count = (members.len() * list_count).div_ceil(point_count);
        run_kmeans(
            &set.load_points(members.iter().copied()),
            dimension,
            cluster_count,
        )
    })
    .await
}

/// Moves each centroid to the mean of its points, and drops the centroids that have none.
async fn run_lloyd_iteration(
    set: &Arc<TrainingSet>,
    table: CentroidTable,
    runner: &impl JobRunner,
) -> Vec<f32> {
    let job_set = set.clone();
    let assignments = map_chunks(
        runner,
        set.training_indexes.len(),
        JOB_VECTOR_COUNT,
        move |indexes| {
            let assign_point = |index| {
                let point = job_set.space.prepare_point(&job_set.load_vector(index));
                ListRanker::new(&table, &point).take_lists(4)[0].list as usize
            };
            indexes.map(assign_point).collect()
        },
    )
    .await;
    let clusters = runner.run_job(move || group_by_cluster(&assignments)).await;
    let set = set.clone();
    map_chunks(runner, clusters.len(), 256, move |lists| {
        let compute_centroid = |members: &Vec<usize>| {
            set.space.transform_point(&compute_mean(
                members.iter().map(|&index| set.load_vector(index)),
            ))
        };
        clusters[lists].iter().flat_map(compute_centroid).collect()
    })
    .await
}

/// The lists with the lowest keys are the outliers.
fn compute_cosine_key(centroid: &[f32], group_centroid: &[f32]) -> i32 {
    let [length, group_length] =
        [centroid, group_centroid].map(|vector| compute_dot(vector, vector).sqrt());
    to_sort_key(compute_dot(centroid, group_centroid) / length / group_length)
}

fn build_table(centroids: &[f32], group_centroids: &[f32], space: &Space) -> CentroidTable {
    let dimension = space.get_padded_dimension();
    if centroids.len() == dimension {
        // Every vector needs two lists.
        return CentroidTable::from_groups([centroids.repeat(2)], &space.origin);
    }
    CentroidTable::from_groups(
        group_lists(centroids, group_centroids, dimension),
        &space.origin,
    )
}

/// Assigns each of `centroids` to its nearest group, except that those with the lowest cosine to
/// that group form `CentroidTable::OUTLIER_GROUP`. Returns the concatenated centroids of each group.
fn group_lists(centroids: &[f32], group_centroids: &[f32], dimension: usize) -> Vec<Vec<f32>> {
    let list_count = centroids.len() / dimension;
    let assignments = assign_points(centroids, group_centroids, dimension);
    let mut members: Vec<_> = centroids.chunks_exact(dimension).zip(assignments).collect();
    members.sort_by_cached_key(|&(centroid, group)| {
        let group_centroid = &group_centroids[group * dimension..][..dimension];
        compute_cosine_key(centroid, group_centroid)
    });
    let outliers = members
        .drain(..list_count.div_ceil(LISTS_PER_OUTLIER))
        .flat_map(|(centroid, _)| centroid)
        .copied()
        .collect();
    let mut groups = vec![Vec::new(); group_centroids.len() / dimension];
    for (centroid, group) in members {
        groups[group].extend_from_slice(centroid);
    }
    groups.insert(CentroidTable::OUTLIER_GROUP as usize, outliers);
    groups
}

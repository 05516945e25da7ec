//! Raises the default effort until searches of the indexed sample reach the target recall.

use std::sync::Arc;

use liveshard_model::{ClusterVersion, Distance, SearchEffort};
use liveshard_rows::{Row, RowSet};

use super::jobs::map_chunks;
use super::{JOB_VECTOR_COUNT, JobRunner, TrainingSet};
use crate::search::{Effort, get_row_as_id, search_postings};
use crate::{
    AllowedRows, CandidateRequest, Codebook, PostingSegment, Postings, ShardPostings, compute_score,
};

/// The initial effort gives about 0.97 on embeddings. A higher target would react to sampling noise.
const TARGET_RECALL: f32 = 0.963;

/// A collection is harder than its sample. The initial effort allows for one that is this many times
/// as large. See `journal/decisions/vector-search-effort.md`.
const UNCORRECTED_SIZE_RATIO: f32 = 4.0;

const QUERY_COUNT: usize = 256;
const JOB_QUERY_COUNT: usize = 16;
const LIMIT: usize = 10;
const MAX_STEP_COUNT: usize = 16;

/// The indexed training vectors, with held-out queries and their exact answers.
struct Benchmark {
    set: Arc<TrainingSet>,
    codebook: Arc<Codebook>,
    segment: PostingSegment,
    rows: RowSet,
    queries: Arc<Vec<Vec<f32>>>,
    /// The similarity of each query's `LIMIT`-th neighbor.
    thresholds: Vec<f32>,
}

pub async fn calibrate_codebook(
    codebook: Codebook,
    set: Arc<TrainingSet>,
    runner: &impl JobRunner,
) -> Codebook {
    if set.training_indexes.len() <= LIMIT {
        return codebook;
    }
    let benchmark = Arc::new(Benchmark::new(Arc::new(codebook), set, runner).await);
    let mut effort = benchmark.codebook.effort;
    let mut recall = benchmark.measure_recall(effort, runner).await;
    for _ in 0..MAX_STEP_COUNT {
        if recall >= TARGET_RECALL {
            break;
        }
        let raised = Effort {
            late_fraction: effort.late_fraction / 1.5,
            confidence: effort.confidence * 1.2,
            metric_deviation: effort.metric_deviation * 1.6,
            ..effort
        };
        // Raise the one parameter that gains most, or all of them if none gains by itself.
        let mut best = None;
        for option in [
            Effort {
                late_fraction: raised.late_fraction,
                ..effort
            },
            Effort {
                confidence: raised.confidence,
                ..effort
            },
            Effort {
                metric_deviation: raised.metric_deviation,
                ..effort
            },
        ] {
            if option != effort {
                let option_recall = benchmark.measure_recall(option, runner).await;
                if option_recall > recall {
                    (best, recall) = (Some(option), option_recall);
                }
            }
        }
        effort = best.unwrap_or(raised);
        if best.is_none() {
            recall = benchmark.measure_recall(effort, runner).await;
        }
    }
    let sample = &benchmark.set.sample;
    let sample_count = sample.get_vector_count().max(sample.represented_count);
    let size_ratio = sample.collection_vector_count as f32 / sample_count as f32;
    effort.late_fraction /= (size_ratio / UNCORRECTED_SIZE_RATIO)
        .clamp(1.0, 100.0)
        .powf(0.1);
    // This job also frees the sample.
    runner
        .run_job(move || {
            let Benchmark { set, codebook, .. } = &*benchmark;
            let vectors: Vec<f32> = set
                .held_out_indexes
                .iter()
                .flat_map(|&index| set.sample.decode_vector(index))
                .collect();
            Codebook {
                effort,
                estimated_recall: recall,
                distortion: codebook.measure_distortion(&vectors),
                ..Codebook::clone(codebook)
            }
        })
        .await
}

impl Benchmark {
    async fn new(codebook: Arc<Codebook>, set: Arc<TrainingSet>, runner: &impl JobRunner) -> Self {
        let query_indexes = set.held_out_indexes.iter().take(QUERY_COUNT);
        let queries: Arc<Vec<_>> = Arc::new(
            query_indexes
                .map(|&index| set.sample.decode_vector(index))
                .collect(),
        );
        let shared = (set.clone(), codebook.clone(), queries.clone());
        let chunks = map_chunks(
            runner,
            set.training_indexes.len(),
            JOB_VECTOR_COUNT,
            move |indexes| {
                let (set, codebook, queries) = &shared;
                let vectors: Vec<_> = indexes.map(|index| set.load_vector(index)).collect();
                let encoded = codebook.encode_vectors(vectors.iter().map(Vec::as_slice));
                vec![(
                    encoded,
                    find_best_similarities(set.space.params.distance, queries, &vectors),
                )]
            },
        )
        .await;
        runner
            .run_job(move || {
                let segment = PostingSegment::from_vectors(
                    (0..).zip(chunks.iter().flat_map(|(encoded, _)| encoded)),
                );
                let find_threshold = |query_index: usize| {
                    let mut best = [f32::NEG_INFINITY; LIMIT];
                    for similarity in chunks
                        .iter()
                        .flat_map(|(_, similarities)| similarities[query_index])
                    {
                        insert_similarity(&mut best, similarity);
                    }
                    best[0]
                };
                let thresholds = (0..queries.len()).map(find_threshold).collect();
                let rows = (0..segment.get_row_count() as Row).collect();
                Self {
                    set,
                    codebook,
                    segment,
                    rows,
                    queries,
                    thresholds,
                }
            })
            .await
    }

    async fn measure_recall(self: &Arc<Self>, effort: Effort, runner: &impl JobRunner) -> f32 {
        let benchmark = self.clone();
        let counts = map_chunks(
            runner,
            self.queries.len(),
            JOB_QUERY_COUNT,
            move |indexes| {
                indexes
                    .map(|query_index| benchmark.count_found_neighbors(query_index, effort))
                    .collect()
            },
        )
        .await;
        counts.iter().sum::<usize>() as f32 / (LIMIT * counts.len()) as f32
    }

    fn count_found_neighbors(&self, query_index: usize, effort: Effort) -> usize {
        let query = &self.queries[query_index];
        let request = CandidateRequest {
            query,
            limit: LIMIT,
            effort: SearchEffort::Default,
            margin_factor: 1.0,
            cluster_version: ClusterVersion::LATEST,
            probe_plan: None,
            scope: None,
        };
        let shard = ShardPostings {
            live_row_count: usize::MAX,
            postings: vec![Postings::Segment(&self.segment)],
            allowed_rows: AllowedRows::Shared(&self.rows),
        };
        search_postings(
            &self.codebook,
            effort,
            &request,
            &[shard],
            &get_row_as_id,
            None,
            u64::MAX,
        )
        .into_iter()
        .flatten()
        .map(|(candidate, _)| self.set.load_vector(candidate.row as usize))
        .filter(|vector| {
            compute_similarity(self.set.space.params.distance, query, vector)
                >= self.thresholds[query_index]
        })
        .take(LIMIT)
        .count()
    }
}

/// The exact score, negated if lower is better.
fn compute_similarity(distance: Distance, query: &[f32], vector: &[f32]) -> f32 {
    let score = compute_score(distance, query, vector);
    if distance.is_similarity() {
        score
    } else {
        -score
    }
}

fn find_best_similarities(
    distance: Distance,
    queries: &[Vec<f32>],
    vectors: &[Vec<f32>],
) -> Vec<[f32; LIMIT]> {
    let mut similarities = vec![[f32::NEG_INFINITY; LIMIT]; queries.len()];
    // A block stays in the L1 cache for all queries.
    for block in vectors.chunks(4) {
        for (query, best) in queries.iter().zip(&mut similarities) {
            for vector in block {
                insert_similarity(best, compute_similarity(distance, query, vector));
            }
        }
    }
    similarities
}

/// `best` is in ascending order.
fn insert_similarity(best: &mut [f32; LIMIT], similarity: f32) {
    if similarity > best[0] {
        best[0] = similarity;
        best.sort_unstable_by(f32::total_cmp);
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::VectorParams;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{InlineRunner, TrainingSample, train_codebook};

    /// Clusters of long vectors.
    fn create_sample() -> TrainingSample {
        let params = VectorParams::from_dense(64, Distance::Dot);
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let centers = Vec::from_iter((0..50 * 64).map(|_| random.random_range(-170.0..170.0)));
        let values = centers.iter().cycle().take(20_000 * 64);
        let vectors =
            Vec::from_iter(values.map(|value| value + random.random_range(-100.0..100.0)));
        let mut sample = TrainingSample::new(params, 20_000, 1);
        sample.push_vectors(&vectors);
        sample
    }

    #[tokio::test]
    async fn calibrated_effort_reaches_the_recall_on_long_vectors() {
        let codebook = Arc::new(train_codebook(create_sample(), &InlineRunner).await);
        let set = Arc::new(TrainingSet::new(create_sample()));
        let benchmark = Arc::new(Benchmark::new(codebook.clone(), set, &InlineRunner).await);
        let recall = benchmark
            .measure_recall(codebook.effort, &InlineRunner)
            .await;
        assert!(recall >= 0.95, "recall is {recall}");
    }
}

//! Replicas store the same points in different rows and segments, and must return the same results.

use liveshard_index::{CandidateRequest, try_find_candidates};
use liveshard_model::{ClusterVersion, PointId, SearchEffort};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::fixture::remove_estimates;
use super::sharded_index::ShardedIndex;
use super::*;

const SHARD_COUNT: usize = 4;

pub struct Replica {
    index: ShardedIndex,
    /// The point id of each row of `index`, or `None` if the row is deleted.
    point_ids: Vec<Option<usize>>,
    pub effort: SearchEffort,
    pub margin_factor: f32,
}

impl Replica {
    /// Stores `vectors` in random order. The last `deleted_count` of them are deleted.
    pub fn new(vectors: &[EncodedVector], deleted_count: usize, segment_count: usize) -> Self {
        let mut ids = Vec::from_iter(0..vectors.len());
        ids.shuffle(&mut ChaCha8Rng::seed_from_u64(segment_count as u64));
        let rows = Vec::from_iter(ids.iter().map(|&id| vectors[id].clone()));
        Self {
            index: ShardedIndex::new(&rows, SHARD_COUNT, segment_count, 10 * segment_count),
            point_ids: (ids.into_iter())
                .map(|id| (id < vectors.len() - deleted_count).then_some(id))
                .collect(),
            effort: SearchEffort::Default,
            margin_factor: 1.0,
        }
    }

    /// Returns the best `limit` ids of each query, among the multiples of `id_step`.
    pub fn search_queries(
        &self,
        dataset: &Dataset,
        codebook: &Codebook,
        limit: usize,
        id_step: usize,
    ) -> Vec<Vec<usize>> {
        self.search_matches(dataset, codebook, limit, |id| id % id_step == 0)
    }

    /// Returns the best `limit` ids of each query, among those that pass `is_matching_id`.
    pub fn search_matches(
        &self,
        dataset: &Dataset,
        codebook: &Codebook,
        limit: usize,
        is_matching_id: impl Fn(usize) -> bool,
    ) -> Vec<Vec<usize>> {
        let is_match = |&index: &usize| self.point_ids[index].is_some_and(&is_matching_id);
        let row_sets =
            (self.index).to_row_sets(&Vec::from_iter((0..self.point_ids.len()).filter(is_match)));
        let mut shards = self.index.list_postings(&row_sets);
        for (shard_index, shard) in shards.iter_mut().enumerate() {
            shard.live_row_count = self.point_ids[shard_index..]
                .iter()
                .step_by(SHARD_COUNT)
                .flatten()
                .count();
        }
        let get_point_id = |shard_index: usize, row| {
            PointId::Integer(
                self.point_ids[row as usize * SHARD_COUNT + shard_index].unwrap() as u64,
            )
        };
        let search_query = |query: &Vec<f32>| {
            let request = CandidateRequest {
                query,
                limit,
                effort: self.effort,
                margin_factor: self.margin_factor,
                cluster_version: ClusterVersion::LATEST,
                probe_plan: None,
                scope: None,
            };
            let indexes = self.index.to_ids(
                &try_find_candidates(codebook, &request, &shards, &get_point_id, None, u64::MAX)
                    .map(remove_estimates)
                    .unwrap(),
            );
            let mut ids = Vec::from_iter(
                indexes
                    .into_iter()
                    .map(|index| self.point_ids[index].unwrap()),
            );
            ids.sort_unstable();
            ids.sort_by(|&left, &right| {
                (dataset.compute_similarity(query, right))
                    .total_cmp(&dataset.compute_similarity(query, left))
            });
            ids.truncate(limit);
            ids
        };
        dataset.queries.iter().map(search_query).collect()
    }
}

#[test]
fn results_do_not_depend_on_rows_segments_or_deleted_rows() {
    let dataset = generate_dataset(Distribution::FullRank, Distance::Cosine, 72_000, 64);
    let codebook = train_on_prefix(&dataset, 20_000);
    let vectors = encode_vectors(&dataset, &codebook);
    let replicas = [
        Replica::new(&vectors[..64_000], 0, 1),
        Replica::new(&vectors[..64_000], 0, 7),
        Replica::new(&vectors, 8_000, 3),
        Replica::new(&[&vectors[..], &vectors[..56_000]].concat(), 64_000, 2),
    ];
    for (limit, id_step) in [(10, 1), (100, 1), (100, 2), (50, 5)] {
        let [expected, segmented, with_deleted_rows, half_deleted] = (replicas.each_ref())
            .map(|replica| replica.search_queries(&dataset, &codebook, limit, id_step));
        let count_differences = |results: Vec<_>| {
            let pairs = results.iter().zip(&expected);
            pairs
                .filter(|(actual, expected)| actual != expected)
                .count()
        };
        assert_eq!(
            count_differences(segmented),
            0,
            "limit {limit}, id step {id_step}"
        );
        assert_eq!(
            count_differences(with_deleted_rows) + count_differences(half_deleted),
            0,
            "limit {limit}, id step {id_step}"
        );
    }
}

#[test]
fn the_copies_of_a_vector_with_the_lowest_ids_are_returned() {
    let dataset = generate_dataset(Distribution::Duplicates, Distance::Cosine, 30_000, 64);
    let codebook = train_on_prefix(&dataset, 10_000);
    let replica = Replica::new(&encode_vectors(&dataset, &codebook), 2_000, 3);
    for (limit, id_step) in [(1, 1), (10, 1), (100, 1), (10, 3)] {
        for ids in replica.search_queries(&dataset, &codebook, limit, id_step) {
            let last_id = ids[limit - 1];
            let mut earlier_copies = ((0..last_id).step_by(id_step))
                .filter(|&id| dataset.vectors[id] == dataset.vectors[last_id]);
            assert!(earlier_copies.all(|id| ids.contains(&id)), "{ids:?}");
        }
    }
}

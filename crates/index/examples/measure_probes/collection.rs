//! The generated collection. A vector and its filter value are functions of its id.

use std::ops::Range;

use liveshard_model::{Distance, VectorParams};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::dataset::ClusterGenerator;

/// The codes and centroids have the size of those of 1536-dimensional vectors after their projection.
pub const PARAMS: VectorParams = VectorParams::from_dense(384, Distance::Cosine);

/// A filter matches the points whose value, from 0 to 999, is below its bound.
pub const FILTER_BOUNDS: [u16; 5] = [1000, 350, 60, 10, 1];
const SELECTIVE_BOUND: u16 = FILTER_BOUNDS[3];

/// The points of other shards have ids by which a search can enumerate the likely neighbors. Those with
/// a value below `SELECTIVE_BOUND` start at the first id, and the others are ordered by cluster.
const FIRST_SELECTIVE_ID: usize = 1 << 48;
const FIRST_CLUSTER_ID: usize = 2 << 48;
const IDS_PER_CLUSTER: usize = 1 << 32;

pub struct Collection(ClusterGenerator);

impl Collection {
    pub fn new(point_count: usize) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        Self(ClusterGenerator::new(point_count, PARAMS.dimension, false, random).remove_rotation())
    }

    pub fn generate_vector(&self, id: usize) -> Vec<f32> {
        let random = &mut create_random(2, id);
        match id.checked_sub(FIRST_CLUSTER_ID) {
            Some(offset) => self.0.generate_member(offset / IDS_PER_CLUSTER, random),
            None => self.0.generate_vector(random),
        }
    }

    /// Returns the concatenated vectors.
    pub fn generate_vectors(&self, ids: Range<usize>) -> Vec<f32> {
        Vec::from_iter(ids.map(|id| self.generate_vector(id))).concat()
    }

    /// Independent of the vector.
    pub fn generate_filter_value(&self, id: usize) -> u16 {
        create_random(3, id).random_range(match id {
            FIRST_CLUSTER_ID.. => SELECTIVE_BOUND..FILTER_BOUNDS[0],
            FIRST_SELECTIVE_ID.. => 0..SELECTIVE_BOUND,
            _ => 0..FILTER_BOUNDS[0],
        })
    }

    /// `id` must not be that of a point of another shard.
    pub fn find_cluster(&self, id: usize) -> usize {
        self.0.choose_cluster(&mut create_random(2, id))
    }

    /// The other shards have `remote_count` points.
    pub fn list_selective_ids(remote_count: usize) -> Range<usize> {
        let count = remote_count * usize::from(SELECTIVE_BOUND) / usize::from(FILTER_BOUNDS[0]);
        FIRST_SELECTIVE_ID..FIRST_SELECTIVE_ID + count
    }

    /// Returns the points of `cluster` in the other shards, except those of `list_selective_ids`.
    pub fn list_cluster_ids(&self, cluster: usize, remote_count: usize) -> Range<usize> {
        let point_count = remote_count - Self::list_selective_ids(remote_count).len();
        let first_id = FIRST_CLUSTER_ID + cluster * IDS_PER_CLUSTER;
        first_id..first_id + (point_count as f64 * self.0.compute_cluster_share(cluster)) as usize
    }
}

pub fn create_random(seed: u64, id: usize) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(id as u64);
    random
}

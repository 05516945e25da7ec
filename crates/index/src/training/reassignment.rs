//! Moves the points of the second level between the lists of nearby partitions, by Hartigan's rule.
//!
//! A list has so few points that each pulls its centroid noticeably, and Lloyd's rule then leaves most of
//! them where they are. Hartigan's rule compares the changes of the total distortion instead.
//! See `journal/decisions/training-time.md`.

use std::sync::Arc;

use liveshard_rows::run_vectorized;

use super::JobRunner;
use super::jobs::map_chunks;
use super::residuals::ResidualSample;
use crate::centroids::compute_mean;
use crate::kernels::compute_dot;
use crate::space::{FineVector, QuantizedVectors};

/// The points that are compared together. At 384 dimensions they fit in an L2 cache of 512 KiB.
const CHUNK_LEN: usize = 512;

/// Nearby lists, of which none is empty.
pub struct Group {
    pub partition: usize,
    pub centroids: QuantizedVectors,
    squared_norms: Vec<f32>,
    /// The sample indexes of each list.
    members: Vec<Vec<u32>>,
    /// Joining a list of `n` points adds `n / (n + 1)` of the squared distance to the distortion.
    join_weights: Vec<f32>,
}

impl Group {
    pub fn new(sample: &ResidualSample, partition: usize, mut members: Vec<Vec<u32>>) -> Self {
        members.retain(|indexes| !indexes.is_empty());
        let mut centroids = QuantizedVectors::from_vectors(&[], sample.get_dimension());
        for indexes in &members {
            let points = indexes.iter().map(|&index| sample.decode_point(index));
            centroids.push_vectors(&compute_mean(points));
        }
        Self {
            partition,
            squared_norms: (0..centroids.len())
                .map(|list| centroids.decode_vector(list))
                .map(|centroid| compute_dot(&centroid, &centroid))
                .collect(),
            join_weights: (members.iter())
                .map(|indexes| indexes.len() as f32 / (indexes.len() + 1) as f32)
                .collect(),
            centroids,
            members,
        }
    }
}

/// A list, by the index of its group and its index in that group.
#[derive(Clone, Copy)]
struct ListIndex {
    group: u32,
    list: u32,
}

struct Clustering {
    sample: Arc<ResidualSample>,
    groups: Vec<Group>,
    /// The indexes of the groups of each partition.
    partition_groups: Vec<Vec<usize>>,
    candidate_count: usize,
}

/// Moves all points at once, and recomputes the centroids. Omits the groups that become empty. A point is
/// compared with the lists of its own group, and of further groups until those are `candidate_count`.
pub async fn reassign_points(
    sample: &Arc<ResidualSample>,
    groups: Vec<Group>,
    candidate_count: usize,
    runner: &impl JobRunner,
) -> Vec<Group> {
    let mut partition_groups = vec![Vec::new(); sample.get_partition_count()];
    for (index, group) in groups.iter().enumerate() {
        partition_groups[group.partition].push(index);
    }
    let clustering = Arc::new(Clustering {
        sample: sample.clone(),
        groups,
        partition_groups,
        candidate_count,
    });
    let (job_clustering, group_count) = (clustering.clone(), clustering.groups.len());
    let targets = map_chunks(runner, group_count, 1, move |indexes| {
        vec![job_clustering.find_targets(indexes.start)]
    })
    .await;
    let moved_groups = (runner.run_job(move || clustering.move_points(targets))).await;
    let sample = sample.clone();
    map_chunks(runner, group_count, 1, move |indexes| {
        let (partition, members) = moved_groups[indexes.start].clone();
        let group = Group::new(&sample, partition, members);
        Vec::from_iter((!group.members.is_empty()).then_some(group))
    })
    .await
}

impl Clustering {
    /// Returns the best list for each member of a group, in their order.
    fn find_targets(&self, group_index: usize) -> Vec<ListIndex> {
        let lists = self.groups[group_index].members.iter().enumerate();
        let members = Vec::from_iter(
            lists.flat_map(|(list, indexes)| indexes.iter().map(move |&index| (index, list))),
        );
        let mut targets = Vec::with_capacity(members.len());
        for members in members.chunks(CHUNK_LEN) {
            targets.extend(self.find_chunk_targets(group_index, members));
        }
        targets
    }

    /// Each of `members` is a sample index, and its list in the group `own_group`.
    fn find_chunk_targets(&self, own_group: usize, members: &[(u32, usize)]) -> Vec<ListIndex> {
        let (points, squared_norms): (Vec<_>, Vec<_>) = (members.iter())
            .map(|&(index, _)| self.sample.decode_point(index))
            .map(|point| (FineVector::new(&point), compute_dot(&point, &point)))
            .unzip();
        let mut group_members = vec![Vec::new(); self.groups.len()];
        for (member, &(index, _)) in members.iter().enumerate() {
            for group in self.iterate_candidate_groups(index, own_group) {
                group_members[group].push(member);
            }
        }
        let mut targets = Vec::from_iter(members.iter().map(|&(_, list)| ListIndex {
            group: own_group as u32,
            list: list as u32,
        }));
        let mut best_costs = vec![f32::INFINITY; members.len()];
        for (group_index, compared_members) in group_members.iter().enumerate() {
            let group = &self.groups[group_index];
            let compared_points = compared_members.iter().map(|&member| &points[member]);
            let mut costs = group.centroids.compute_dot_matrix(compared_points);
            let rows = costs.chunks_exact_mut(group.members.len());
            for (&member, costs) in compared_members.iter().zip(rows) {
                let own_list = (group_index == own_group).then_some(members[member].1);
                let cost = convert_to_costs(group, squared_norms[member], own_list, costs);
                if cost < best_costs[member]
                    && let Some(list) = costs.iter().position(|&other| other.max(0.0) == cost)
                {
                    best_costs[member] = cost;
                    targets[member] = ListIndex {
                        group: group_index as u32,
                        list: list as u32,
                    };
                }
            }
        }
        targets
    }

    /// Yields `own_group`, and then the other groups of the nearest partitions of the point `index`.
    fn iterate_candidate_groups(
        &self,
        index: u32,
        own_group: usize,
    ) -> impl Iterator<Item = usize> {
        let other_groups = (self.sample.iterate_partitions(index))
            .flat_map(|partition| self.partition_groups[partition].iter().copied())
            .filter(move |&group| group != own_group);
        let mut list_count = 0;
        (std::iter::once(own_group).chain(other_groups)).take_while(move |&group| {
            let is_within_limit = list_count < self.candidate_count;
            list_count += self.groups[group].members.len();
            is_within_limit
        })
    }

    /// Returns the partition and the new members of each group. `targets` has one element per group.
    fn move_points(&self, targets: Vec<Vec<ListIndex>>) -> Vec<(usize, Vec<Vec<u32>>)> {
        let mut moved_groups = Vec::from_iter(
            (self.groups.iter())
                .map(|group| (group.partition, vec![Vec::new(); group.members.len()])),
        );
        for (group, targets) in self.groups.iter().zip(targets) {
            for (&index, target) in group.members.iter().flatten().zip(targets) {
                moved_groups[target.group as usize].1[target.list as usize].push(index);
            }
        }
        moved_groups
    }
}

/// Converts the dot products of a point with the centroids of `group` to the distortion that the point causes
/// in each list. Returns the lowest cost, but at least zero.
fn convert_to_costs(
    group: &Group,
    squared_norm: f32,
    own_list: Option<usize>,
    values: &mut [f32],
) -> f32 {
    run_vectorized(
        #[inline(always)]
        || {
            let lists = group.squared_norms.iter().zip(&group.join_weights);
            for (value, (centroid_norm, weight)) in values.iter_mut().zip(lists) {
                *value = weight * (squared_norm + centroid_norm - 2.0 * *value);
            }
            if let Some(list) = own_list {
                // Leaving a list of `n` points removes `n / (n - 1)` of the squared distance.
                let count = group.members[list].len() as f32;
                values[list] *= (count + 1.0) / (count - 1.0).max(1.0);
            }
            // Non-negative floats are ordered like their bits, and an integer minimum vectorizes.
            let bits = values.iter().map(|value| value.to_bits() as i32);
            f32::from_bits(bits.fold(i32::MAX, i32::min).max(0) as u32)
        },
    )
}

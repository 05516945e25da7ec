//! Flat k-means over concatenated points, for problems that fit one job.

use crate::centroids::compute_mean;
use crate::kernels::compute_dot;

const ITERATION_COUNT: usize = 4;

/// Concatenates `cluster_count` evenly spaced points.
pub fn seed_centroids(points: &[f32], dimension: usize, cluster_count: usize) -> Vec<f32> {
    let point_count = points.len() / dimension;
    let mut centroids = Vec::with_capacity(cluster_count * dimension);
    for cluster in 0..cluster_count {
        let index = cluster * point_count / cluster_count;
        centroids.extend_from_slice(&points[index * dimension..][..dimension]);
    }
    centroids
}

/// Returns 1 to `cluster_count` concatenated centroids.
pub fn run_kmeans(points: &[f32], dimension: usize, cluster_count: usize) -> Vec<f32> {
    let get_point = |index: usize| &points[index * dimension..][..dimension];
    let mut centroids = seed_centroids(points, dimension, cluster_count);
    for _ in 0..ITERATION_COUNT {
        let clusters = group_by_cluster(&assign_points(points, &centroids, dimension));
        centroids.clear();
        for members in clusters {
            centroids.extend(compute_mean(members.into_iter().map(get_point)));
        }
    }
    centroids
}

/// The index of the nearest centroid of each point.
pub fn assign_points(points: &[f32], centroids: &[f32], dimension: usize) -> Vec<usize> {
    let (point_count, cluster_count) = (points.len() / dimension, centroids.len() / dimension);
    let squared_norms: Vec<f32> = centroids
        .chunks_exact(dimension)
        .map(|centroid| compute_dot(centroid, centroid))
        .collect();
    // Becomes |c|² - 2 <p, c>, which differs from the squared distance by a constant per point.
    let mut losses = squared_norms.repeat(point_count);
    // SAFETY: with these strides, the matrices are exactly `points` (point_count x dimension), the
    // transpose of `centroids` (dimension x cluster_count) and `losses`.
    unsafe {
        matrixmultiply::sgemm(
            point_count,
            dimension,
            cluster_count,
            -2.0,
            points.as_ptr(),
            dimension as isize,
            1,
            centroids.as_ptr(),
            1,
            dimension as isize,
            1.0,
            losses.as_mut_ptr(),
            cluster_count as isize,
            1,
        );
    }
    let find_minimum = |losses: &[f32]| {
        let mut best = (0, f32::INFINITY);
        for (cluster, &loss) in losses.iter().enumerate() {
            if loss < best.1 {
                best = (cluster, loss);
            }
        }
        best.0
    };
    losses
        .chunks_exact(cluster_count)
        .map(find_minimum)
        .collect()
}

/// The point indexes of each non-empty cluster.
pub fn group_by_cluster(assignments: &[usize]) -> Vec<Vec<usize>> {
    let mut clusters = vec![Vec::new(); assignments.iter().max().map_or(0, |max| max + 1)];
    for (index, &cluster) in assignments.iter().enumerate() {
        clusters[cluster].push(index);
    }
    clusters.retain(|members| !members.is_empty());
    clusters
}

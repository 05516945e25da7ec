//! The geometry of the best rows of a search, reconstructed from their codes. It shows whether the
//! order of the lists can be trusted. See `journal/bugs/search/recall-of-distant-queries.md`.

use super::scanner::Scanner;
use crate::centroids::compute_mean;
use crate::codes::{EntryTrailer, decode_residual, read_trailer};
use crate::kernels::{compute_dot, compute_squared_distance, normalize_vector};
use crate::space::subtract_vectors;

const NEIGHBOR_COUNT: usize = 10;

/// The vectors have the form of the query, which for dot products is a direction.
struct Neighbor {
    point: Vec<f32>,
    centroid: Vec<f32>,
    /// Of the stored vector, also for dot products.
    squared_residual: f32,
    /// Whether only a length list found the row.
    is_found_by_length: bool,
    /// Whether the row has the length of those in the length lists.
    is_long: bool,
}

pub struct Neighborhood<'a> {
    query: &'a [f32],
    neighbors: Vec<Neighbor>,
}

impl<'a> Neighborhood<'a> {
    /// Requires `Pool::prune_estimates`.
    pub fn new(scanner: &Scanner<'a>) -> Self {
        let Scanner {
            codebook, query, ..
        } = *scanner;
        let convert_point = |mut point: Vec<f32>| {
            if query.is_dot {
                point = subtract_vectors(&point, &codebook.space.origin);
                normalize_vector(&mut point);
            }
            point
        };
        let estimates = scanner.pool.list_best_estimates(NEIGHBOR_COUNT);
        let codes = Scanner::locate_codes(scanner.sources, &estimates);
        let mut neighbors = Vec::with_capacity(codes.len());
        for (estimate, (entry, refinement)) in estimates.iter().zip(codes) {
            let primary_list = read_trailer::<EntryTrailer>(entry).get_list(codebook.get_layout());
            let centroid = (codebook.table.lists.vectors).decode_vector(primary_list as usize);
            let mut point = decode_residual(codebook.get_layout(), entry, refinement);
            let squared_residual = compute_dot(&point, &point);
            for (value, offset) in point.iter_mut().zip(&centroid) {
                *value += offset;
            }
            let find_probe_index = |list| scanner.probe_table.find_probe_index(list);
            let length = compute_squared_distance(&point, &codebook.space.origin).sqrt();
            neighbors.push(Neighbor {
                is_long: length > codebook.get_max_ordinary_length(),
                point: convert_point(point),
                centroid: convert_point(centroid),
                squared_residual,
                is_found_by_length: find_probe_index(primary_list).is_none()
                    && (codebook.iterate_length_lists())
                        .any(|list| find_probe_index(list) == Some(estimate.probe_index)),
            });
        }
        Self {
            query: &query.values,
            neighbors,
        }
    }

    fn compute_average(&self, get_value: impl Fn(&Neighbor) -> f32) -> f32 {
        self.neighbors.iter().map(get_value).sum::<f32>() / self.neighbors.len() as f32
    }

    /// The squared distance of the query from the mean of its neighbors, relative to their own.
    /// It is below 1 for a query that lies among them.
    pub fn compute_distance_ratio(&self) -> f32 {
        let mean = compute_mean(self.neighbors.iter().map(|neighbor| &neighbor.point));
        if mean.is_empty() {
            return f32::INFINITY;
        }
        let variance =
            self.compute_average(|neighbor| compute_squared_distance(&neighbor.point, &mean));
        // `min` replaces the NaN of an overflow.
        (compute_squared_distance(self.query, &mean) / variance).min(f32::INFINITY)
    }

    /// The squared distance of the query from the centroids of its neighbors, relative to their own.
    pub fn compute_residual_ratio(&self) -> f32 {
        self.compute_average(|neighbor| compute_squared_distance(self.query, &neighbor.centroid))
            / self.compute_average(|neighbor| {
                compute_squared_distance(&neighbor.point, &neighbor.centroid)
            })
    }

    pub fn compute_distortion(&self) -> f32 {
        self.compute_average(|neighbor| neighbor.squared_residual)
    }

    /// Like `compute_distortion`, but counts none for the rows that length lists hold.
    pub fn compute_ordinary_distortion(&self) -> f32 {
        self.compute_average(|neighbor| f32::from(!neighbor.is_long) * neighbor.squared_residual)
    }

    pub fn compute_fraction_found_by_length(&self) -> f32 {
        self.compute_average(|neighbor| neighbor.is_found_by_length.into())
    }

    /// The mean cosine between a neighbor and the query, both relative to the neighbor's centroid.
    pub fn compute_residual_cosine(&self) -> f32 {
        self.compute_average(|neighbor| {
            let [point, query] = [&neighbor.point, self.query].map(|vector| {
                let mut residual = subtract_vectors(vector, &neighbor.centroid);
                normalize_vector(&mut residual);
                residual
            });
            compute_dot(&point, &query)
        })
    }
}

//! Query vectors, their filters, and their exact nearest neighbors.

use anyhow::Result;
use clap::ValueEnum;
use itertools::Itertools;
use ndarray::{Array2, ArrayView1};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::catalog::{
    Catalog, FilterKind, Product, ProductFilter, QueryPurpose, Stream, create_rng,
};
use crate::partition::Partition;

/// Neighbors kept per requested result. The surplus replaces neighbors that writes remove.
const NEIGHBORS_PER_RESULT: usize = 3;
/// Every query has the exact neighbors for this limit too.
pub const LARGE_LIMIT: usize = 100;
const BLOCK_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueryKey {
    pub row: usize,
    pub filter_kind: FilterKind,
    pub limit: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Neighbor {
    pub id: u64,
    pub score: f32,
}

pub struct FilteredQuery {
    pub filter: ProductFilter,
    /// The best matching points of the catalog as loaded, by descending score.
    pub neighbors: Vec<Neighbor>,
}

impl FilteredQuery {
    /// The best hit of the sparse prefetch of a hybrid search. The dense prefetch rarely has it.
    pub fn get_sparse_target_id(&self) -> Option<u64> {
        self.neighbors.last().map(|neighbor| neighbor.id)
    }

    fn add_block(&mut self, first_id: u64, scores: &[f32], products: &[Product], capacity: usize) {
        let get_threshold = |neighbors: &[Neighbor]| {
            neighbors
                .get(capacity - 1)
                .map_or(f32::NEG_INFINITY, |neighbor| neighbor.score)
        };
        let mut threshold = get_threshold(&self.neighbors);
        for ((&score, product), id) in scores.iter().zip(products).zip(first_id..) {
            if score > threshold && self.filter.is_match(product) {
                let rank = self
                    .neighbors
                    .partition_point(|neighbor| neighbor.score >= score);
                self.neighbors.insert(rank, Neighbor { id, score });
                self.neighbors.truncate(capacity);
                threshold = get_threshold(&self.neighbors);
            }
        }
    }
}

/// Each query vector with one filter of each kind.
pub struct QuerySet {
    neighbor_count: usize,
    has_hybrid_queries: bool,
    vectors: Array2<f32>,
    /// Indexed by row, then by `FilterKind`.
    queries: Vec<Vec<FilteredQuery>>,
}

impl QuerySet {
    /// Scores every point against every query, on all cores.
    pub fn new(
        catalog: &Catalog,
        purpose: QueryPurpose,
        row_count: usize,
        limit: usize,
    ) -> Result<Self> {
        let mut queries = Self::from_catalog(catalog, purpose, row_count, limit)?;
        queries.score_points(catalog, Partition::ALL);
        Ok(queries)
    }

    /// Returns queries that have no neighbors yet.
    pub fn from_catalog(
        catalog: &Catalog,
        purpose: QueryPurpose,
        row_count: usize,
        limit: usize,
    ) -> Result<Self> {
        let rng = &mut create_rng(Stream::Filters, &[purpose as u64]);
        let mut create_query = |&kind| FilteredQuery {
            filter: ProductFilter::new(kind, rng),
            neighbors: Vec::new(),
        };
        let kinds = FilterKind::value_variants();
        Ok(Self {
            neighbor_count: LARGE_LIMIT.max(limit * NEIGHBORS_PER_RESULT),
            has_hybrid_queries: catalog.is_hybrid,
            vectors: catalog.load_queries(purpose, row_count)?,
            queries: (0..row_count)
                .map(|_| kinds.iter().map(&mut create_query).collect())
                .collect(),
        })
    }

    /// Adds the points of `partition` to the neighbors.
    pub fn score_points(&mut self, catalog: &Catalog, partition: Partition) {
        let queries = self.queries.iter_mut().map(Mutex::new).collect_vec();
        let blocks = partition.select_items(catalog.split_ids(BLOCK_BYTES));
        blocks.into_par_iter().for_each(|ids| {
            let products = ids.clone().map(|id| Product::new(id, 0)).collect_vec();
            let points = catalog.build_matrix(products.len(), |row| {
                catalog.generate_vector(ids.start + row as u64, 0)
            });
            let scores = self.vectors.dot(&points.t());
            for (scores, queries) in scores.as_standard_layout().rows().into_iter().zip(&queries) {
                let scores = scores
                    .as_slice()
                    .expect("rows in standard layout are contiguous");
                for query in queries.lock().iter_mut() {
                    query.add_block(ids.start, scores, &products, self.neighbor_count);
                }
            }
        });
    }

    pub fn list_neighbors(&self) -> Vec<Vec<Neighbor>> {
        let queries = self.queries.iter().flatten();
        queries.map(|query| query.neighbors.clone()).collect()
    }

    /// Replaces the neighbors with the best of several `list_neighbors` results over disjoint points.
    pub fn merge_neighbors(&mut self, mut parts: Vec<Vec<Vec<Neighbor>>>) {
        for (index, query) in self.queries.iter_mut().flatten().enumerate() {
            query.neighbors = (parts.iter_mut())
                .map(|part| std::mem::take(&mut part[index]))
                .kmerge_by(|left, right| left.score > right.score)
                .take(self.neighbor_count)
                .collect();
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.queries.len()
    }

    pub fn get_vector(&self, row: usize) -> ArrayView1<'_, f32> {
        self.vectors.row(row)
    }

    pub fn get_query(&self, key: QueryKey) -> &FilteredQuery {
        &self.queries[key.row][key.filter_kind as usize]
    }

    pub fn is_hybrid(&self, key: QueryKey) -> bool {
        self.has_hybrid_queries && key.row % 2 == 1
    }

    /// Returns the nearest neighbor of each query in row order, without duplicates.
    pub fn list_nearest_ids(&self) -> Vec<u64> {
        let nearest = self
            .queries
            .iter()
            .flatten()
            .filter_map(|query| query.neighbors.first());
        nearest.map(|neighbor| neighbor.id).unique().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbors_equal_those_of_a_full_sort() {
        let catalog = Catalog::from_seed(1, 5_000, 256);
        assert!(catalog.split_ids(BLOCK_BYTES).len() > 1);
        let queries = QuerySet::new(&catalog, QueryPurpose::Reporting, 2, 10).unwrap();
        for &filter_kind in FilterKind::value_variants() {
            let query = queries.get_query(QueryKey {
                row: 1,
                filter_kind,
                limit: 10,
            });
            let expected_ids = (0..catalog.point_count)
                .filter(|&id| query.filter.is_match(&Product::new(id, 0)))
                .map(|id| {
                    (
                        id,
                        catalog.generate_vector(id, 0).dot(&queries.get_vector(1)),
                    )
                })
                .sorted_by(|left, right| right.1.total_cmp(&left.1))
                .map(|(id, _)| id)
                .take(LARGE_LIMIT);
            assert!(!query.neighbors.is_empty());
            itertools::assert_equal(
                query.neighbors.iter().map(|neighbor| neighbor.id),
                expected_ids,
            );
        }
    }
}

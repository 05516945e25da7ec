//! Exact search of sparse vectors, and the frequencies of the `idf` modifier.

use std::{ops::AddAssign, sync::Arc};

use liveshard_index::Candidate;
use liveshard_model::{
    ClusterVersion, Filter, Projection, Result, ScoredRecord, SparseVector, Vector, VectorName,
};
use liveshard_rows::{Bitset, RowSet};
use liveshard_runtime::{Runtime, request_scope::reserve_temporary_memory};
use liveshard_sparse_index::{compute_idf, compute_score, iterate_common_positions};
use liveshard_storage::{VectorColumn, View};
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    batch_reader::{Batches, iterate_shard_rows, read_vectors},
    best_hits::{Ranking, ShardCollector},
    selection::Selection,
};

/// The approximate costs of one posting, of finding one list, and of scoring one stored vector.
const POSTING_COST_NS: f64 = 2.0;
const LIST_COST_NS: f64 = 200.0;
const RECORD_COST_NS: f64 = 2_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SparseRequest {
    pub vector_name: VectorName,
    pub vector: Vector,
    pub filter: Filter,
    pub limit: usize,
    /// Exclusive.
    pub score_threshold: Option<f32>,
    pub projection: Projection,
}

/// Counts of live points. Those of disjoint shards add up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frequencies {
    /// The points that have the vector. From cluster version 5, it must have an element.
    pub vector_count: u64,
    /// The points that have each index of the query.
    pub index_counts: Vec<u64>,
}

impl AddAssign for Frequencies {
    fn add_assign(&mut self, other: Self) {
        self.vector_count += other.vector_count;
        self.index_counts.resize(other.index_counts.len(), 0);
        for (count, addend) in self.index_counts.iter_mut().zip(other.index_counts) {
            *count += addend;
        }
    }
}

impl SparseRequest {
    /// Multiplies each value of the query by the inverse document frequency of its index.
    pub fn apply_idf(&mut self, frequencies: &Frequencies) {
        let elements = (self.get_query().iterate_elements()).zip(&frequencies.index_counts);
        let elements = Vec::from_iter(elements.map(|((index, value), &count)| {
            (index, value * compute_idf(count, frequencies.vector_count))
        }));
        self.vector = Vector::from_sorted_elements(&elements);
    }

    fn get_query(&self) -> SparseVector<'_> {
        self.vector.as_sparse().expect("the query is validated")
    }

    fn iterate_columns<'a>(&'a self, views: &'a Views) -> impl Iterator<Item = &'a VectorColumn> {
        let columns = views
            .iter()
            .map(|view| view.get_vector_column(&self.vector_name));
        columns.map(|column| column.expect("the vector name is validated"))
    }

    /// Returns the cost of reading all lists of the query. Shards are hash partitions, so the first
    /// one stands for all.
    async fn estimate_cost_ns(self: &Arc<Self>, selection: &Arc<Selection>) -> f64 {
        let Some(column) = self.iterate_columns(&selection.views).next() else {
            return 0.0;
        };
        let (index, request) = (column.get_sparse_index().clone(), self.clone());
        let lookup_count = index.get_parts().len() * self.get_query().indexes.len();
        let lookup_cost_ns = lookup_count as f64 * LIST_COST_NS;
        let job = move |_: &Selection| index.count_postings(request.get_query().indexes);
        let posting_count = selection.run_job(lookup_cost_ns, job).await;
        (lookup_cost_ns + posting_count as f64 * POSTING_COST_NS) * selection.views.len() as f64
    }

    /// Calls `visit_vector` for each of `shard_rows` that has the vector.
    async fn visit_vectors(
        &self,
        views: &Views,
        shard_rows: &[RowSet],
        mut visit_vector: impl FnMut(Candidate, SparseVector),
    ) -> Result<()> {
        let columns = Vec::from_iter(self.iterate_columns(views));
        let rows = (shard_rows.iter().enumerate())
            .flat_map(|(shard_index, rows)| iterate_shard_rows(shard_index, rows))
            .filter(|candidate| {
                columns[candidate.shard_index]
                    .get_rows()
                    .contains(candidate.row)
            });
        let get_byte_count =
            |candidate: Candidate| columns[candidate.shard_index].get_vector_bytes(candidate.row);
        let mut batches = Batches::new(rows);
        while let Some(batch) = batches.take_batch(get_byte_count).await {
            let vectors = read_vectors(views, &self.vector_name, &batch).await?;
            for (candidate, words) in batch.into_iter().zip(vectors) {
                visit_vector(candidate, SparseVector::from_words(&words));
            }
        }
        Ok(())
    }

    fn list_unindexed_rows(&self, views: &Views) -> Vec<RowSet> {
        (self
            .iterate_columns(views)
            .map(|column| column.get_unindexed_rows().clone()))
        .collect()
    }
}

/// Counts the points that match `corpus`. The filter of `request` has no effect.
pub async fn count_sparse_frequencies(
    runtime: &Runtime,
    views: &Views,
    request: &Arc<SparseRequest>,
    corpus: &Filter,
) -> Result<Frequencies> {
    let selection = Selection::new(runtime, views, corpus.clone()).await?;
    let corpus_rows: Option<Arc<[RowSet]>> = match corpus.is_empty() {
        true => None,
        false => Some(selection.find_matching_rows().await?.into()),
    };
    let _bitsets = reserve_temporary_memory(selection.row_count / 4).await?;
    let cost_ns = request.estimate_cost_ns(&selection).await;
    // A replica of release 0.4.0 counts them, and a score must not depend on the replica.
    let omits_empty_vectors = runtime.get_cluster_version() >= ClusterVersion::V5;
    let (job_request, job_rows) = (request.clone(), corpus_rows.clone());
    let count_indexed = move |selection: &Selection| {
        let indexes = job_request.get_query().indexes;
        let (mut vector_count, mut index_counts) = (0, vec![0; indexes.len()]);
        for (shard_index, column) in job_request.iterate_columns(&selection.views).enumerate() {
            let mut corpus =
                (job_rows.as_ref()).map(|rows| Bitset::from_row_set(&rows[shard_index]));
            (corpus.iter_mut()).for_each(|rows| rows.intersect_with_row_set(column.get_rows()));
            vector_count +=
                (corpus.as_ref()).map_or(column.get_rows().len(), Bitset::count_rows) as u64;
            let index = column.get_sparse_index();
            if omits_empty_vectors {
                vector_count -= index.count_empty_vectors(corpus.as_ref()) as u64;
            }
            index.count_frequencies(indexes, corpus.as_ref(), &mut index_counts);
        }
        Frequencies {
            vector_count,
            index_counts,
        }
    };
    let mut frequencies = selection.run_job(cost_ns, count_indexed).await;
    let add_vector = |Candidate { shard_index, row }, vector: SparseVector| {
        if (corpus_rows.as_ref()).is_none_or(|rows| rows[shard_index].contains(row)) {
            frequencies.vector_count -= u64::from(omits_empty_vectors && vector.indexes.is_empty());
            for (position, _) in
                iterate_common_positions(request.get_query().indexes, vector.indexes)
            {
                frequencies.index_counts[position] += 1;
            }
        }
    };
    (request.visit_vectors(views, &request.list_unindexed_rows(views), add_vector)).await?;
    Ok(frequencies)
}

/// Returns the best matching points that share an index with the query, best first.
pub async fn search_sparse_vectors(
    runtime: &Runtime,
    views: &Views,
    request: &Arc<SparseRequest>,
) -> Result<Vec<ScoredRecord>> {
    let selection = Selection::new(runtime, views, request.filter.clone()).await?;
    let index_cost_ns = request.estimate_cost_ns(&selection).await;
    let estimate = &selection.estimate;
    let reads_index =
        index_cost_ns < estimate.materialization_cost_ns + estimate.possible_count * RECORD_COST_NS;
    let scanned_rows = match reads_index {
        true => request.list_unindexed_rows(views),
        false => {
            let job = Selection::find_possible_matches;
            let matches = selection
                .run_job(estimate.materialization_cost_ns, job)
                .await;
            Vec::from_iter(matches.into_iter().map(|matches| matches.possible_rows))
        }
    };
    let scanned_count: usize = scanned_rows.iter().map(RowSet::len).sum();
    let _scanned_hits =
        reserve_temporary_memory(2 * scanned_count * size_of::<(Candidate, f32)>()).await?;
    let mut scanned_hits = Vec::new();
    let add_vector = |candidate, vector: SparseVector| {
        scanned_hits
            .extend(compute_score(request.get_query(), vector).map(|score| (candidate, score)));
    };
    (request.visit_vectors(views, &scanned_rows, add_vector)).await?;
    let job_request = request.clone();
    let search_shard = move |view: &View, collector: &mut ShardCollector| {
        if reads_index {
            let column = view.get_vector_column(&job_request.vector_name);
            (column
                .expect("the vector name is validated")
                .get_sparse_index())
            .search_vectors(job_request.get_query(), collector);
        }
    };
    let ranking = Ranking {
        limit: request.limit,
        score_threshold: request.score_threshold,
        projection: &request.projection,
        scanned_hits,
        index_cost_ns: if reads_index { index_cost_ns } else { 0.0 },
    };
    ranking.read_best_hits(&selection, search_shard).await
}

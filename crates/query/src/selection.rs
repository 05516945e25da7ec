//! A filter applied to the local shards of one request.

use std::{
    cell::OnceCell,
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use liveshard_index::Candidate;
use liveshard_model::{
    ClusterVersion, Error, Filter, FilterInput, FilterPayload, Result, YieldBudget,
};
use liveshard_payload_index::{
    BoundFilter, CompiledFilter, Estimate, FieldIndex, FilterSize, Matches, PossibleRows, RowSource,
};
use liveshard_rows::RowSet;
use liveshard_runtime::{
    Pool, Runtime,
    request_scope::{TemporaryMemory, announce_cost, is_scope_shared, reserve_temporary_memory},
};

use crate::{
    Views,
    batch_reader::{Batches, iterate_shard_rows},
};

/// A computation that is estimated to take longer runs on `Pool::Query`.
pub(crate) const MAX_INLINE_COST_NS: f64 = 1e6;

/// Shards are hash partitions, so a few of them estimate a filter on all. The sample ends with the
/// shard that reaches this row count.
const SAMPLE_ROW_COUNT: usize = 8_192;

/// The part of the cost of `BoundFilter::find_matches` that does not depend on the filter. It is
/// mostly dependent cache misses.
const SHARD_MATERIALIZATION_COST_NS: f64 = 4_500.0;

/// The postings of this many shards are looked up together.
const PREFETCHED_SHARD_COUNT: usize = 16;

/// The approximate cost of binding one condition or match value to one shard.
const TERM_COST_NS: f64 = 100.0;

/// Bounds the items that one round of an ordered read passes to `take_matches`.
pub(crate) const MAX_LOOKAHEAD_COUNT: usize = 1 << 16;
/// The memory of such a round as a multiple of its items: their selection, and the matches.
pub(crate) const LOOKAHEAD_COPY_COUNT: usize = 4;

/// Bounds the rows that `take_matches` tests without yielding.
const MAX_CHUNK_LEN: usize = 4_096;

/// A search that reads more payloads for its filter must not delay those of other clients.
const MAX_SHARED_VERIFICATION_COUNT: usize = 1_024;

pub(crate) struct Selection {
    pub views: Views,
    /// Totals over all shards. Only plans depend on it, never results.
    pub estimate: Estimate,
    /// The estimated cost of binding the filter to all shards.
    pub binding_cost_ns: f64,
    pub row_count: usize,
    pub filter: Filter,
    /// A search must return the hits of the release of this version, which other replicas may run.
    pub cluster_version: ClusterVersion,
    compiled_filter: CompiledFilter,
    runtime: Runtime,
    verified_row_count: AtomicUsize,
    _memory: TemporaryMemory,
}

impl Selection {
    pub async fn new(runtime: &Runtime, views: &Views, filter: Filter) -> Result<Arc<Self>> {
        let size = FilterSize::from_filter(&filter);
        let byte_count = size.decoded_bytes + size.compiled_bytes + views.len() * size.bound_bytes;
        let memory = reserve_temporary_memory(byte_count).await?;
        let binding_cost_ns = (filter.count_terms() * views.len()) as f64 * TERM_COST_NS;
        let (job_runtime, views) = (runtime.clone(), views.clone());
        let job = move || Self::compile_filter(job_runtime, views, filter, binding_cost_ns, memory);
        if binding_cost_ns <= MAX_INLINE_COST_NS {
            return Ok(job());
        }
        announce_cost(binding_cost_ns).await;
        Ok(runtime.run_blocking(Pool::Query, job).await)
    }

    fn compile_filter(
        runtime: Runtime,
        views: Views,
        filter: Filter,
        binding_cost_ns: f64,
        memory: TemporaryMemory,
    ) -> Arc<Self> {
        let mut compiled_filter = CompiledFilter::new(&filter, &|path| {
            views
                .iter()
                .find_map(|view| view.get_field_index(path))
                .map(FieldIndex::get_field_type)
        });
        if let Some(view) = views.first() {
            compiled_filter.sort_conditions(&**view);
        }
        let row_count = views.iter().map(|view| view.get_live_rows().len()).sum();
        let mut estimate = estimate_matches(&views, &compiled_filter, row_count);
        estimate.materialization_cost_ns += binding_cost_ns;
        Arc::new(Self {
            views,
            estimate,
            binding_cost_ns,
            row_count,
            filter,
            cluster_version: runtime.get_cluster_version(),
            compiled_filter,
            runtime,
            verified_row_count: AtomicUsize::new(0),
            _memory: memory,
        })
    }

    /// Whether a search must return the hits of release 0.3.0.
    pub fn has_released_rules(&self) -> bool {
        self.cluster_version < ClusterVersion::V4
    }

    /// The estimated fraction of the rows that the indexes do not rule out.
    pub fn get_selectivity(&self) -> f64 {
        self.estimate.possible_count / self.row_count.max(1) as f64
    }

    /// Runs `job` inline or on `Pool::Query`, depending on its estimated `cost_ns`, which is infinite
    /// if unknown.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        cost_ns: f64,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        if cost_ns <= MAX_INLINE_COST_NS {
            return job(self);
        }
        if cost_ns.is_finite() {
            announce_cost(cost_ns).await;
        }
        let selection = self.clone();
        self.runtime
            .run_blocking(Pool::Query, move || job(&selection))
            .await
    }

    pub fn bind_lazily(&self) -> ShardFilters<'_> {
        ShardFilters {
            selection: self,
            filters: self.views.iter().map(|_| OnceCell::new()).collect(),
        }
    }

    /// Returns what the indexes decide, per shard.
    pub fn find_possible_matches(&self) -> Vec<Matches> {
        self.evaluate_shards(|filter| filter.find_matches())
    }

    /// Returns the rows that the indexes do not rule out, per shard.
    pub fn find_possible_rows(&self) -> Vec<PossibleRows> {
        self.evaluate_shards(|filter| filter.find_possible_rows())
    }

    fn evaluate_shards<T>(&self, evaluate_filter: impl Fn(&BoundFilter) -> T) -> Vec<T> {
        let mut results = Vec::with_capacity(self.views.len());
        for views in self.views.chunks(PREFETCHED_SHARD_COUNT) {
            let filters = (views.iter()).map(|view| self.compiled_filter.bind_to_shard(&**view));
            let filters = Vec::from_iter(filters);
            BoundFilter::prefetch_postings(&filters);
            results.extend(filters.iter().map(&evaluate_filter));
        }
        results
    }

    /// Returns exactly the matching rows of each shard.
    pub async fn find_matching_rows(self: &Arc<Self>) -> Result<Vec<RowSet>> {
        let matches = self
            .run_job(
                self.estimate.materialization_cost_ns,
                Self::find_possible_matches,
            )
            .await;
        let unverified_count: usize = matches
            .iter()
            .map(|matches| matches.unverified_rows.len())
            .sum();
        // Three sets with a bit per row last throughout the scan.
        let _row_sets = reserve_temporary_memory(3 * unverified_count / 8).await?;
        let mut rows: Vec<_> = matches
            .iter()
            .map(|matches| matches.possible_rows.clone())
            .collect();
        let mut batches = Batches::new(matches.iter().enumerate().flat_map(
            |(shard_index, matches)| iterate_shard_rows(shard_index, &matches.unverified_rows),
        ));
        while let Some(mismatches) = self.find_next_mismatches(&mut batches).await? {
            for Candidate { shard_index, row } in mismatches {
                rows[shard_index].remove(row);
            }
        }
        Ok(rows)
    }

    /// Returns the first `limit` of `items` that match, reading payloads only as far as necessary.
    /// The indexes must not rule out any item.
    pub async fn take_matches<T: Copy + Sync>(
        self: &Arc<Self>,
        items: &[T],
        get_candidate: fn(T) -> Candidate,
        limit: usize,
    ) -> Result<Vec<T>> {
        let mut matches = Vec::new();
        let mut remaining_items = items;
        while matches.len() < limit && !remaining_items.is_empty() {
            // Chunks grow with the number of rejections, which bounds both the sequential reads
            // and the unnecessary ones.
            let tested_count = items.len() - remaining_items.len();
            let chunk_len = (limit - matches.len())
                .max(tested_count - matches.len())
                .min(MAX_CHUNK_LEN);
            let chunk;
            (chunk, remaining_items) =
                remaining_items.split_at(chunk_len.min(remaining_items.len()));
            if tested_count > 0 {
                tokio::task::yield_now().await;
            }
            let candidates = chunk.iter().copied().map(get_candidate).collect();
            let job = |selection: &Self| selection.select_unverified(candidates);
            let unverified = self.run_job(self.binding_cost_ns, job).await;
            let mut batches = Batches::new(unverified.into_iter());
            let mut rejected = BTreeSet::new();
            while let Some(mismatches) = self.find_next_mismatches(&mut batches).await? {
                rejected.extend(mismatches);
            }
            matches.extend(
                chunk
                    .iter()
                    .filter(|&&item| !rejected.contains(&get_candidate(item))),
            );
        }
        matches.truncate(limit);
        Ok(matches)
    }

    /// The result is distinct, although `order_by` tests a row once per value.
    fn select_unverified(&self, mut candidates: Vec<Candidate>) -> Vec<Candidate> {
        let filters = self.bind_lazily();
        candidates.retain(|candidate| {
            filters
                .get_filter(candidate.shard_index)
                .is_unverified(candidate.row)
        });
        candidates.sort_unstable();
        candidates.dedup();
        candidates
    }

    /// Applies the reference evaluation to the next batch, and returns its rows that do not match.
    async fn find_next_mismatches(
        &self,
        batches: &mut Batches<'_>,
    ) -> Result<Option<Vec<Candidate>>> {
        let Some(batch) = batches.read_next_payloads(&self.views).await? else {
            return Ok(None);
        };
        let row_count = self.verified_row_count.fetch_add(batch.len(), Relaxed) + batch.len();
        if row_count > MAX_SHARED_VERIFICATION_COUNT && is_scope_shared() {
            return Err(Error::OutOfRange(format!(
                "a search in a batch tests over {MAX_SHARED_VERIFICATION_COUNT} payloads"
            )));
        }
        announce_cost(self.binding_cost_ns / self.views.len() as f64 * batch.len() as f64).await;
        // A tree is faster for a filter with several conditions.
        let has_tree_memory = batches.try_reserve_trees(&self.runtime, &batch).await?;
        let (mut mismatches, mut yield_budget) = (Vec::new(), YieldBudget::default());
        for (candidate, payload) in batch {
            let view = &self.views[candidate.shard_index];
            let has_vector = |name: &str| {
                view.get_vector_rows(name)
                    .is_some_and(|rows| rows.contains(candidate.row))
            };
            let tree = has_tree_memory.then(|| payload.to_object());
            let input = FilterInput {
                id: view.get_id(candidate.row),
                payload: (tree.as_ref()).map_or_else(
                    || FilterPayload::from_unparsed(&payload),
                    FilterPayload::Tree,
                ),
                payload_bytes: payload.as_bytes().len(),
                has_vector: &has_vector,
            };
            if !self.filter.evaluate_point(input, &mut yield_budget).await {
                mismatches.push(candidate);
            }
        }
        Ok(Some(mismatches))
    }
}

fn estimate_matches(views: &Views, filter: &CompiledFilter, row_count: usize) -> Estimate {
    let mut samples = Vec::new();
    let mut sampled_row_count = 0;
    for view in views.iter() {
        samples.push(filter.bind_to_shard(&**view).estimate_matches());
        sampled_row_count += view.get_live_rows().len();
        if sampled_row_count >= SAMPLE_ROW_COUNT {
            break;
        }
    }
    let scale = row_count as f64 / sampled_row_count.max(1) as f64;
    let extrapolate_sum =
        |get_field: fn(&Estimate) -> f64| samples.iter().map(get_field).sum::<f64>() * scale;
    Estimate {
        possible_count: extrapolate_sum(|sample| sample.possible_count),
        undecided_count: extrapolate_sum(|sample| sample.undecided_count),
        unverified_count: extrapolate_sum(|sample| sample.unverified_count),
        materialization_cost_ns: extrapolate_sum(|sample| sample.materialization_cost_ns)
            + SHARD_MATERIALIZATION_COST_NS * views.len() as f64,
    }
}

/// Binds the filter to a shard when the first row of that shard is tested.
pub(crate) struct ShardFilters<'a> {
    selection: &'a Selection,
    filters: Vec<OnceCell<BoundFilter<'a>>>,
}

impl<'a> ShardFilters<'a> {
    pub fn get_filter(&self, shard_index: usize) -> &BoundFilter<'a> {
        let Selection {
            compiled_filter,
            views,
            ..
        } = self.selection;
        self.filters[shard_index]
            .get_or_init(|| compiled_filter.bind_to_shard(&*views[shard_index]))
    }

    /// Whether the filter is bound to all shards, and their indexes decide every row.
    pub fn is_known_exact(&self) -> bool {
        (self.filters.iter()).all(|filter| filter.get().is_some_and(BoundFilter::is_exact))
    }
}

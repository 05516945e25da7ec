//! Finds the probe budgets at which stored vectors and clients' queries reach the target recall.
//! See `journal/decisions/probe-budget.md`.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{ClusterVersion, CollectionId, ContentHash, VectorName, format::Tagged};
use liveshard_read::SampledQuery;
use liveshard_routing::{CollectionResult, collect_reports, get_codebook, register_handler};
use liveshard_shard_map::{Collection, ProbeBudgets};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    manager::CodebookManager,
    pending_budgets::{OfferBudgets, publish_budgets},
    recall::{LIMIT, RecallProbe, collect_stored_queries, store_recall},
    recall_curve::RecallCurve,
    schedule::WriteCounters,
    stored_filters::add_stored_filters,
};

/// The margin above 0.95 is four standard errors of 256 queries. It also covers the misses of the reference.
const TARGET_RECALL: f32 = 0.97;
/// Without a filter and with one. Each frequent kind of filter has a recall of its own, so those need more.
const QUERY_COUNTS: [usize; 2] = [256, 512];
/// Fewer sampled queries do not determine a budget.
const MIN_QUERY_COUNT: usize = 64;

const MIN_LIST_COUNT: u32 = 8;
/// A published budget within this factor of the calibrated one stays.
const MAX_TOLERATED_RATIO: f32 = 1.15;

/// The reference search has the second round of this multiple of the expected budget.
const REFERENCE_FACTOR: u32 = 4;

/// As multiples of the budget of stored vectors: the budget until queries are sampled, and the largest that
/// clients' queries can cause. A collection without writes keeps the former. Filters start with the latter, because
/// the difficulty of a query says little about its matches. So do all queries below cluster version 5.
const UNSAMPLED_FACTOR: u32 = 3;
const MAX_SAMPLED_FACTOR: u32 = 6;
/// The smallest multiples from cluster version 5. See `compute_min_count`.
const MIN_PREDICTED_FACTOR: f32 = 1.25;
const MIN_UNPREDICTED_FACTOR: f32 = 2.5;
/// Stored vectors in separated clusters need the fewest lists, which says little about other queries.
const MIN_UNSAMPLED_LIST_COUNT: u32 = MAX_SAMPLED_FACTOR * MIN_LIST_COUNT;

/// A codebook no longer fits the data once stored vectors need this many times their first budget.
const MAX_BUDGET_GROWTH_FACTOR: u32 = 3;

/// A collection is not green before the first calibration of a codebook, and its searches probe too many
/// lists before the first one on sampled queries. Both run up to this many searches at once.
const MAX_FIRST_CONCURRENCY: usize = 16;

/// The interval between calibrations, and its minimum as a multiple of their duration.
const MIN_INTERVAL: Duration = Duration::from_secs(120);
const IDLE_FACTOR: u32 = 50;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct TakeSampledQueries {
    collection_id: CollectionId,
    vector_name: VectorName,
    count: usize,
}

impl Rpc for TakeSampledQueries {
    const NAME: &'static str = "node.take_sampled_queries";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Vec<SampledQuery>;
}

pub(crate) fn register_sample_handler(manager: &Arc<CodebookManager>) {
    register_handler(
        &manager.transport,
        manager,
        |manager, request: TakeSampledQueries| async move {
            let samples = &manager.executor.query_samples;
            samples.take_queries(request.collection_id, &request.vector_name, request.count)
        },
    );
}

/// The trainer's state for one vector name.
#[derive(Default)]
pub(crate) struct Calibration {
    /// The hash of the codebook, and the cluster version whose search rules apply.
    index_key: Option<(ContentHash, ClusterVersion)>,
    next_check_time: Option<Instant>,
    next_calibration_time: Option<Instant>,
    /// At the previous check, and at the last calibration unless queries have been sampled since.
    checked_counters: WriteCounters,
    calibrated_counters: Option<WriteCounters>,
    /// The latest sampled queries without a filter, and with one.
    queries: [VecDeque<SampledQuery>; 2],
    /// The first and the latest budget of stored vectors.
    stored_list_counts: Option<(u32, u32)>,
    /// Waits for the next write, so that the pages of an unchanged collection stay stable.
    pending_budgets: Option<ProbeBudgets>,
}

impl Calibration {
    /// Keeps only the sampled queries, for a new `index_key`.
    fn reset_budgets(&mut self) {
        *self = Self {
            index_key: self.index_key,
            queries: std::mem::take(&mut self.queries),
            ..Self::default()
        };
    }

    /// Whether a new codebook would need a much smaller budget.
    pub fn is_training_due(&self) -> bool {
        (self.stored_list_counts)
            .is_some_and(|(first, latest)| latest >= MAX_BUDGET_GROWTH_FACTOR * first)
    }

    /// Calibrates if that is due, and publishes a new budget.
    pub async fn check_budgets(
        &mut self,
        manager: &CodebookManager,
        collection: &Arc<Collection>,
        vector_name: &VectorName,
        counters: WriteCounters,
    ) -> CollectionResult<()> {
        let published = collection.probe_budgets.get(vector_name).copied();
        let codebook_hash = collection.codebooks[vector_name].hash;
        let version = manager.runtime.get_cluster_version();
        if self.index_key.replace((codebook_hash, version)) != Some((codebook_hash, version)) {
            self.reset_budgets();
        }
        let is_first = published.is_none_or(|old| !old.is_calibrated_for(codebook_hash, version));
        // Nodes of release 0.4.0 take no offers, so the trainer then publishes once it has seen a write.
        let uses_offers = !is_first && version >= ClusterVersion::V5;
        let is_written = std::mem::replace(&mut self.checked_counters, counters) != counters;
        if self.pending_budgets.is_some() && !uses_offers && (is_written || is_first) {
            return self
                .publish_pending_budgets(manager, collection, vector_name)
                .await;
        }
        let start_time = Instant::now();
        let is_reached = |time: Option<Instant>| time.is_none_or(|time| start_time >= time);
        // The first queries of each kind replace the budget of `UNSAMPLED_FACTOR` without waiting for the interval.
        let is_due = is_first || is_reached(self.next_calibration_time);
        let kind_count = self.count_sampled_kinds();
        if !is_reached(self.next_check_time) {
            return Ok(());
        }
        if (is_due || kind_count < self.queries.len())
            && self.collect_queries(manager, collection, vector_name).await > 0
            && self.count_sampled_kinds() > 0
        {
            self.calibrated_counters = None;
        }
        let is_urgent = is_first || self.count_sampled_kinds() > kind_count;
        let mut result = Ok(());
        if is_urgent || (is_due && self.calibrated_counters != Some(counters)) {
            // Round trips take most of the time of a search on many nodes.
            let concurrency = match is_urgent {
                true => MAX_FIRST_CONCURRENCY.min(1 + manager.cluster.load_map().nodes.len()),
                false => 1,
            };
            result = self
                .calibrate_budgets(manager, collection, vector_name, is_due, concurrency)
                .await;
            if result.is_ok() {
                let interval = MIN_INTERVAL.max(IDLE_FACTOR * start_time.elapsed());
                self.next_calibration_time = Some(Instant::now() + interval);
                self.calibrated_counters = Some(counters);
            } else {
                // The cause may be one of these.
                self.queries = Default::default();
            }
        }
        // A failure may be due to overload, which an immediate retry would add to.
        self.next_check_time = Some(Instant::now() + CHECK_INTERVAL.max(start_time.elapsed()));
        if is_first && result.is_ok() {
            result = self
                .publish_pending_budgets(manager, collection, vector_name)
                .await;
        } else if uses_offers {
            self.offer_pending_budgets(manager, collection, vector_name)
                .await;
        }
        result
    }

    async fn publish_pending_budgets(
        &mut self,
        manager: &CodebookManager,
        collection: &Collection,
        vector_name: &VectorName,
    ) -> CollectionResult<()> {
        if let Some(budgets) = self.pending_budgets
            && collection.probe_budgets.get(vector_name) != Some(&budgets)
        {
            publish_budgets(manager, collection, vector_name, budgets).await?;
        }
        self.pending_budgets = None;
        Ok(())
    }

    /// Offers `pending_budgets` to the coordinators of writes. Each check repeats that until they are
    /// published, since nodes keep an offer only in memory and for one attempt.
    async fn offer_pending_budgets(
        &mut self,
        manager: &CodebookManager,
        collection: &Collection,
        vector_name: &VectorName,
    ) {
        let published = collection.probe_budgets.get(vector_name).copied();
        let Some((budgets, replaced_budgets)) = self.pending_budgets.zip(published) else {
            return;
        };
        let offer = OfferBudgets {
            collection_id: collection.id,
            vector_name: vector_name.clone(),
            replaced_budgets: Tagged(replaced_budgets),
            budgets: Tagged(budgets),
        };
        // An offer of the published budgets withdraws the previous one.
        offer.send_to_nodes(manager).await;
        self.pending_budgets
            .take_if(|_| budgets == replaced_budgets);
    }

    fn count_sampled_kinds(&self) -> usize {
        let is_sampled = |queries: &&VecDeque<_>| queries.len() >= MIN_QUERY_COUNT;
        self.queries.iter().filter(is_sampled).count()
    }

    /// Returns the number of new queries.
    async fn collect_queries(
        &mut self,
        manager: &CodebookManager,
        collection: &Collection,
        vector_name: &VectorName,
    ) -> usize {
        let node_ids = manager
            .cluster
            .load_map()
            .nodes
            .keys()
            .copied()
            .collect::<BTreeSet<_>>();
        let request = TakeSampledQueries {
            collection_id: collection.id,
            vector_name: vector_name.clone(),
            count: QUERY_COUNTS[1].div_ceil(node_ids.len()),
        };
        let reports = collect_reports(&manager.transport, node_ids, request).await;
        let dimension = collection.config.vectors[vector_name].dimension;
        let mut new_count = 0;
        // A name can have been removed and added again with another dimension.
        for query in (reports.into_iter().flatten()).filter(|query| query.vector.len() == dimension)
        {
            let index = usize::from(!query.filter.is_empty());
            self.queries[index].push_front(query);
            self.queries[index].truncate(QUERY_COUNTS[index]);
            new_count += 1;
        }
        new_count
    }

    /// Sets `pending_budgets`, and stores the lowest recall of a kind of query at the budget in effect.
    /// Stored vectors stand in for a kind that has too few sampled queries. Unless `is_due`, stored vectors keep their budget.
    async fn calibrate_budgets(
        &mut self,
        manager: &CodebookManager,
        collection: &Arc<Collection>,
        vector_name: &VectorName,
        is_due: bool,
        concurrency: usize,
    ) -> CollectionResult<()> {
        let codebook = collection.codebooks[vector_name];
        let (_, version) = self.index_key.expect("`check_budgets` sets `index_key`");
        let has_difficulty = version >= ClusterVersion::V5;
        let published = (collection.probe_budgets.get(vector_name))
            .filter(|budgets| budgets.is_calibrated_for(codebook.hash, version));
        let stored_queries =
            collect_stored_queries(manager, collection, vector_name, QUERY_COUNTS[0]).await?;
        let create_benchmark = |queries, own_hit_count| Benchmark {
            probe: RecallProbe {
                manager,
                collection,
                vector_name,
                limit: LIMIT,
                own_hit_count,
            },
            queries,
            concurrency,
        };
        let vector_count = codebook.trained_vector_count;
        // Clustered data needs about the fourth root of its vector count.
        let guessed_count = (4 * MIN_LIST_COUNT).max(vector_count.isqrt().isqrt() as u32);
        let stored_count = match self.stored_list_counts {
            Some((_, latest_count)) if !is_due => latest_count,
            counts => {
                let expected_count = counts.map_or(guessed_count, |(_, latest)| latest);
                // No codebook has more lists than this.
                let range = (MIN_LIST_COUNT, vector_count.min(1 << 24) as u32);
                let benchmark = create_benchmark(&stored_queries, 1);
                let (count, _) = (benchmark.find_list_count(expected_count, range, None)).await?;
                self.stored_list_counts = Some((counts.map_or(count, |(first, _)| first), count));
                count
            }
        };

        let has_varying_lengths = get_codebook(&manager.storage, collection, vector_name)
            .map(|stored| stored.get_codebook().has_varying_lengths());
        // Every search finds the longest vectors, which says little about a filter that excludes them.
        let filtered_count = match has_difficulty && has_varying_lengths == Some(true) {
            true => stored_count.max(guessed_count),
            false => stored_count,
        };
        let max_counts = [stored_count, filtered_count].map(|count| MAX_SAMPLED_FACTOR * count);
        let (mut unsampled_counts, mut min_counts) = (max_counts, [stored_count; 2]);
        if has_difficulty {
            unsampled_counts[0] = (UNSAMPLED_FACTOR * stored_count).max(MIN_UNSAMPLED_LIST_COUNT);
            min_counts = [
                compute_min_count(stored_count, has_varying_lengths == Some(false)),
                compute_min_count(filtered_count, false),
            ];
        }
        let stored_queries = &stored_queries[..stored_queries.len().min(MIN_QUERY_COUNT)];
        let filtered_queries = match self.queries[1].len() < MIN_QUERY_COUNT {
            true => add_stored_filters(manager, collection, vector_name, stored_queries).await?,
            false => Vec::new(),
        };
        let substitutes = [(stored_queries, 1), (&filtered_queries, 0)];
        let (mut list_counts, mut lowest_recall) = ([0; 2], 1.0_f32);
        for (index, queries) in self.queries.iter_mut().enumerate() {
            let published_count = published.map(|budgets| budgets.list_counts[index]);
            let curve;
            (list_counts[index], curve) = if queries.len() < MIN_QUERY_COUNT {
                // Another trainer may have calibrated the published budget on sampled queries.
                let count = published_count
                    .unwrap_or(0)
                    .clamp(unsampled_counts[index], max_counts[index]);
                let benchmark = create_benchmark(substitutes[index].0, substitutes[index].1);
                let counts = [published_count.unwrap_or(count)];
                (count, benchmark.measure_curve(&counts, stored_count).await?)
            } else {
                let benchmark = create_benchmark(queries.make_contiguous(), 0);
                let range = (min_counts[index], max_counts[index]);
                (benchmark.find_list_count(stored_count, range, published_count)).await?
            };
            let recall = curve.get_recall(published_count.unwrap_or(list_counts[index]));
            lowest_recall = lowest_recall.min(recall);
        }
        store_recall(manager, collection, vector_name, lowest_recall);
        self.pending_budgets = Some(ProbeBudgets {
            codebook_hash: codebook.hash,
            trained_vector_count: codebook.trained_vector_count,
            list_counts,
            has_difficulty,
        });
        Ok(())
    }
}

/// Returns the smallest budget that sampled queries can cause. It keeps a recall of 0.95 for harder queries, which
/// can follow without a write. `is_predicted` is whether the difficulty of a query shows that. It cannot show that a
/// filter excludes the nearest rows.
fn compute_min_count(stored_count: u32, is_predicted: bool) -> u32 {
    let scale_count = |factor: f32| (factor * stored_count as f32) as u32;
    match is_predicted {
        true => scale_count(MIN_PREDICTED_FACTOR),
        false => scale_count(MIN_UNPREDICTED_FACTOR).max(MIN_UNSAMPLED_LIST_COUNT),
    }
}

/// Queries of one kind.
struct Benchmark<'a> {
    probe: RecallProbe<'a>,
    queries: &'a [SampledQuery],
    concurrency: usize,
}

impl Benchmark<'_> {
    /// Returns the list count that reaches `TARGET_RECALL`, or else `max_count`, and a curve that includes
    /// `published_count`. It is at least `min_count`, and at least a quarter of `expected_count`.
    async fn find_list_count(
        &self,
        mut expected_count: u32,
        (min_count, max_count): (u32, u32),
        published_count: Option<u32>,
    ) -> CollectionResult<(u32, RecallCurve)> {
        loop {
            let counts = [1, 2, 4, 8].map(|quarter_count| quarter_count * expected_count / 4);
            let counts = counts.map(|count| count.min(max_count).max(min_count));
            let measured_counts = BTreeSet::from_iter(counts.into_iter().chain(published_count));
            let measured_counts = Vec::from_iter(measured_counts);
            let curve = self.measure_curve(&measured_counts, expected_count).await?;
            // Above `counts`, the reference is too shallow.
            let count = match curve.find_list_count(TARGET_RECALL) {
                Some(count) if count <= counts[3] => count.max(min_count),
                _ if counts[3] >= max_count => counts[3],
                _ => {
                    expected_count = max_count.div_ceil(2).min(4 * expected_count);
                    continue;
                }
            };
            let is_tolerated = |&published: &u32| {
                published.max(count) as f32 <= MAX_TOLERATED_RATIO * published.min(count) as f32
            };
            return Ok((published_count.filter(is_tolerated).unwrap_or(count), curve));
        }
    }

    async fn measure_curve(
        &self,
        list_counts: &[u32],
        expected_count: u32,
    ) -> CollectionResult<RecallCurve> {
        let Self { probe, queries, .. } = self;
        let reference_count = REFERENCE_FACTOR * expected_count;
        RecallCurve::measure_queries(
            probe,
            queries,
            list_counts,
            reference_count,
            self.concurrency,
        )
        .await
    }
}

//! Finds the probe budgets at which stored vectors and clients' queries reach the target recall.
//! See `journal/decisions/probe-budget.md`.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{
    ClusterVersion, CollectionId, ContentHash, ProbeBudget, ProbeRound, SearchEffort, VectorName,
};
use liveshard_read::SampledQuery;
use liveshard_routing::{CollectionResult, collect_reports, register_handler};
use liveshard_shard_map::{Collection, ProbeBudgets};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    manager::CodebookManager,
    pending_budgets::{OfferBudgets, publish_budgets},
    recall::{LIMIT, RecallProbe, collect_stored_queries, store_recall},
    schedule::WriteCounters,
    stored_filters::add_stored_filters,
};

/// A budget rises to the first of these, and falls only if it still reaches the second. The margin above
/// 0.95 is twice the standard error of `QUERY_COUNT` queries.
const MIN_RECALL: f32 = 0.965;
const MIN_RECALL_AFTER_DECREASE: f32 = 0.972;
/// Later rounds may supply at most this much of that recall. Otherwise the lowest budget would pass, since
/// it sends most queries to the second round, which costs far more.
const MAX_LATER_ROUND_GAIN: f32 = 0.03;
const QUERY_COUNT: usize = 256;
/// Fewer sampled queries do not determine a budget.
const MIN_QUERY_COUNT: usize = 64;

const MIN_LIST_COUNT: u32 = 8;
const STEP_FACTOR: f32 = 1.3;
/// Below this recall, a budget doubles instead.
const MAX_DOUBLING_RECALL: f32 = 0.93;

/// The reference search has the second round of a budget this many times as large.
const REFERENCE_FACTOR: u32 = 4;

/// As multiples of the budget of stored vectors: the lowest budgets until queries are sampled, and the
/// largest that clients' queries can cause. A codebook starts with the largest, because a collection
/// without writes keeps its budget.
const UNSAMPLED_FACTORS: [u32; 2] = [3, 4];
const MAX_SAMPLED_FACTOR: u32 = 6;

/// A codebook no longer fits the data once stored vectors need this many times their first budget.
const MAX_BUDGET_GROWTH_FACTOR: u32 = 3;

/// A collection is not green before the first calibration of a codebook, and its searches cost up to six
/// times too much before the first one on sampled queries. Both run up to this many searches at once.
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
    codebook_hash: Option<ContentHash>,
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
    /// Keeps only the sampled queries, for a new codebook.
    fn reset_budgets(&mut self) {
        *self = Self {
            codebook_hash: self.codebook_hash,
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
        if self.codebook_hash.replace(codebook_hash) != Some(codebook_hash) {
            self.reset_budgets();
        }
        let is_first = published.is_none_or(|old| old.codebook_hash != codebook_hash);
        // Nodes of release 0.4.0 take no offers, so the trainer then publishes once it has seen a write.
        let uses_offers = !is_first && manager.runtime.get_cluster_version() >= ClusterVersion::V5;
        let is_written = std::mem::replace(&mut self.checked_counters, counters) != counters;
        if self.pending_budgets.is_some() && !uses_offers && (is_written || is_first) {
            return self
                .publish_pending_budgets(manager, collection, vector_name)
                .await;
        }
        let start_time = Instant::now();
        let is_reached = |time: Option<Instant>| time.is_none_or(|time| start_time >= time);
        // The first queries of each kind replace the budget of `UNSAMPLED_FACTORS` without waiting for the interval.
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
            replaced_budgets,
            budgets,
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
            count: QUERY_COUNT.div_ceil(node_ids.len()),
        };
        let reports = collect_reports(&manager.transport, node_ids, request).await;
        let dimension = collection.config.vectors[vector_name].dimension;
        let mut new_count = 0;
        // A name can have been removed and added again with another dimension.
        for query in (reports.into_iter().flatten()).filter(|query| query.vector.len() == dimension)
        {
            let queries = &mut self.queries[usize::from(!query.filter.is_empty())];
            queries.push_front(query);
            queries.truncate(QUERY_COUNT);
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
        let published = (collection.probe_budgets.get(vector_name))
            .filter(|budgets| budgets.codebook_hash == codebook.hash);
        let stored_queries =
            collect_stored_queries(manager, collection, vector_name, QUERY_COUNT).await?;
        let create_benchmark = |queries, own_hit_count| Benchmark {
            probe: RecallProbe {
                manager,
                collection,
                vector_name,
                limit: LIMIT,
                own_hit_count,
                concurrency,
            },
            queries,
            reference_count: 0,
            thresholds: Vec::new(),
        };
        let mut stored_benchmark = create_benchmark(&stored_queries, 1);
        let (first_count, start_count) = (self.stored_list_counts)
            .map_or((None, 4 * MIN_LIST_COUNT), |(first, latest)| {
                (Some(first), latest)
            });
        // No codebook has more lists than this.
        let list_counts = (
            MIN_LIST_COUNT,
            codebook.trained_vector_count.min(1 << 24) as u32,
        );
        let stored_count = match first_count {
            Some(_) if !is_due => start_count,
            _ => (stored_benchmark.find_list_count(start_count, list_counts)).await?,
        };
        self.stored_list_counts = Some((first_count.unwrap_or(stored_count), stored_count));

        let mut list_counts = UNSAMPLED_FACTORS.map(|factor| factor * stored_count);
        let (max_count, mut lowest_recall) = (MAX_SAMPLED_FACTOR * stored_count, 1.0_f32);
        let filtered_queries = match self.queries[1].len() < MIN_QUERY_COUNT {
            true => {
                let queries = &stored_queries[..stored_queries.len().min(MIN_QUERY_COUNT)];
                add_stored_filters(manager, collection, vector_name, queries).await?
            }
            false => Vec::new(),
        };
        let mut substitutes = [stored_benchmark, create_benchmark(&filtered_queries, 0)];
        for (index, queries) in self.queries.iter_mut().enumerate() {
            if queries.len() < MIN_QUERY_COUNT {
                // Another trainer may have calibrated the published budget on sampled queries.
                let list_count = published.map_or(max_count, |budgets| budgets.list_counts[index]);
                list_counts[index] = list_count.clamp(list_counts[index], max_count);
                let recall =
                    (substitutes[index].measure_recall(list_count, ProbeRound::All)).await?;
                lowest_recall = lowest_recall.min(recall);
                continue;
            }
            let mut benchmark = create_benchmark(queries.make_contiguous(), 0);
            let start_count = published.map_or(list_counts[index], |old| old.list_counts[index]);
            let range = (stored_count, max_count);
            list_counts[index] = benchmark.find_list_count(start_count, range).await?;
            let list_count = published.map_or(list_counts[index], |_| start_count);
            let recall = (benchmark.measure_recall(list_count, ProbeRound::All)).await?;
            lowest_recall = lowest_recall.min(recall);
        }
        store_recall(manager, collection, vector_name, lowest_recall);
        self.pending_budgets = Some(ProbeBudgets {
            codebook_hash: codebook.hash,
            trained_vector_count: codebook.trained_vector_count,
            list_counts,
        });
        Ok(())
    }
}

/// Queries, and their results in a much deeper search.
struct Benchmark<'a> {
    probe: RecallProbe<'a>,
    queries: &'a [SampledQuery],
    /// The budget for which `thresholds` were found.
    reference_count: u32,
    thresholds: Vec<Option<f32>>,
}

impl Benchmark<'_> {
    /// Returns a sufficient list count from `min_count` to `max_count`, or else the best one.
    async fn find_list_count(
        &mut self,
        start_count: u32,
        (min_count, max_count): (u32, u32),
    ) -> CollectionResult<u32> {
        let mut count = start_count.min(max_count).max(min_count);
        let mut recall = self.measure_limited_recall(count).await?;
        while recall >= MIN_RECALL_AFTER_DECREASE && count > min_count {
            let lower_count = min_count.max((count as f32 / STEP_FACTOR) as u32);
            let lower_recall = self.measure_limited_recall(lower_count).await?;
            if lower_recall < MIN_RECALL_AFTER_DECREASE {
                break;
            }
            (count, recall) = (lower_count, lower_recall);
        }
        // A larger budget can lower the recall, since fewer queries then get a second round.
        let mut best = (count, recall);
        while recall < MIN_RECALL && count < max_count {
            let factor = if recall < MAX_DOUBLING_RECALL {
                2.0
            } else {
                STEP_FACTOR
            };
            count = max_count.min((count as f32 * factor) as u32);
            recall = self.measure_limited_recall(count).await?;
            if recall > best.1 {
                best = (count, recall);
            }
        }
        Ok(best.0)
    }

    /// Returns the recall with at most `MAX_LATER_ROUND_GAIN`. It may be too high if it is below `MIN_RECALL`.
    async fn measure_limited_recall(&mut self, list_count: u32) -> CollectionResult<f32> {
        let first_recall = self.measure_recall(list_count, ProbeRound::First).await?;
        let max_recall = first_recall + MAX_LATER_ROUND_GAIN;
        if max_recall < MIN_RECALL {
            return Ok(max_recall);
        }
        if first_recall >= MIN_RECALL_AFTER_DECREASE {
            return Ok(first_recall);
        }
        Ok(max_recall.min(self.measure_recall(list_count, ProbeRound::All).await?))
    }

    async fn measure_recall(
        &mut self,
        list_count: u32,
        round: ProbeRound,
    ) -> CollectionResult<f32> {
        let create_effort =
            |list_count, round| SearchEffort::Budgeted(100, ProbeBudget { list_count, round });
        if list_count > 2 * self.reference_count {
            let effort = create_effort(REFERENCE_FACTOR * list_count, ProbeRound::Second);
            self.thresholds = self.probe.find_thresholds(self.queries, effort).await?;
            self.reference_count = list_count;
        }
        let effort = create_effort(list_count, round);
        (self.probe)
            .measure_recall(self.queries, &self.thresholds, effort)
            .await
    }
}

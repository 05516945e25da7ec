//! Decides when a collection needs a new codebook, and trains it.
//!
//! The leader of a collection's first shard is its trainer. If two nodes train at once, the
//! condition of `Command::SetCodebook` admits only one result.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::TryStreamExt;
use liveshard_index::{
    Codebook, DRIFT_SAMPLE_SIZE, JobRunner, SplitTraining, TrainingSample, is_training_due,
    train_codebook,
};
use liveshard_model::{ClusterVersion, CollectionId, Error, MapVersion, VectorName};
use liveshard_read::read_statistics;
use liveshard_routing::{CollectionResult, get_codebook, get_local_replica};
use liveshard_runtime::{MemoryCharge, Pool, Runtime};
use liveshard_shard_map::{CodebookInfo, Collection};
use liveshard_storage::StoredCodebook;
use tokio::time::{Instant, sleep};

use crate::{
    calibration::Calibration,
    manager::CodebookManager,
    recall::{RecallBaseline, TARGET_RECALL, refresh_recall},
    residual_sampling::ResidualSampler,
    sampling::{collect_sample, compute_sampling_bytes, sample_vectors, stream_large_sample},
    schedule::{CheckSchedule, WriteCounters},
};

/// The interval doubles from the minimum while the collection's size is unchanged.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A codebook that the trainer cannot fetch for this long is considered lost.
const LOST_CODEBOOK_TIMEOUT: Duration = Duration::from_secs(30);

/// During a bulk load a new codebook would be outgrown at once, and encoding the earlier vectors
/// again would slow the load. So retraining waits until the vector count has grown by less than
/// `BULK_LOAD_GROWTH` and less than `BULK_LOAD_VECTOR_COUNT` in `BULK_LOAD_INTERVAL`, or by
/// `MAX_DEFERRED_GROWTH` since the last training.
const BULK_LOAD_GROWTH: f64 = 1.01;
/// No load adds 1% to a billion vectors within the interval.
const BULK_LOAD_VECTOR_COUNT: u64 = 100_000;
const BULK_LOAD_INTERVAL: Duration = Duration::from_secs(2);
const MAX_DEFERRED_GROWTH: u64 = 128;

/// A shortage of memory reduces a sample to no fewer vectors, which still suffice for a projection.
const MIN_REDUCED_SAMPLE_COUNT: usize = 16_384;

/// Whether `vector_count` vectors need a first codebook, or one of another size.
pub fn requires_resized_codebook(
    collection: &Collection,
    vector_name: &str,
    vector_count: u64,
) -> bool {
    let codebook = collection.codebooks.get(vector_name);
    is_training_due(
        vector_count,
        codebook.map(|codebook| codebook.trained_vector_count),
    )
}

pub(crate) async fn run_trainer(manager: Arc<CodebookManager>, collection_id: CollectionId) {
    let mut trainer = Trainer {
        manager: &manager,
        check_interval: MIN_CHECK_INTERVAL,
        vector_counts: BTreeMap::new(),
        missing_since: BTreeMap::new(),
        last_growths: BTreeMap::new(),
        schedules: BTreeMap::new(),
    };
    let mut schema_version = MapVersion::default();
    loop {
        sleep(trainer.check_interval).await;
        manager.runtime.pass_failpoint("node.check_codebooks").await;
        trainer.check_interval = MAX_CHECK_INTERVAL.min(2 * trainer.check_interval);
        let Some(collection) = manager
            .cluster
            .load_map()
            .collections
            .get(&collection_id)
            .cloned()
        else {
            return;
        };
        if std::mem::replace(&mut schema_version, collection.get_schema_version()) != schema_version
        {
            trainer.missing_since.clear();
            trainer.last_growths.clear();
            trainer.schedules.clear();
        }
        let Some(written_counts) = get_written_counts(&manager, &collection) else {
            trainer.missing_since.clear();
            trainer.schedules.clear();
            manager.measured_recalls.lock().remove(&collection_id);
            continue;
        };
        if let Err(error) = trainer.check_codebooks(&collection, &written_counts).await {
            tracing::warn!(%collection_id, %error, "cannot update the codebooks");
        }
    }
}

/// Returns the `WriteCounters::written_count` of each vector name, or `None` unless this node is the trainer.
fn get_written_counts(
    manager: &CodebookManager,
    collection: &Collection,
) -> Option<BTreeMap<VectorName, u64>> {
    let replica = get_local_replica(&manager.reconciler, collection.shards[0].key)
        .filter(|replica| replica.get_group().get_status().is_leader)?;
    let (view, shard_count) = (
        replica.get_store().load_view(),
        collection.shards.len() as u64,
    );
    // Ids are hashed to shards, so the first shard receives its share of any writes.
    let counts = (view.iterate_vector_columns()).map(|column| {
        (
            column.get_name().into(),
            column.get_written_count() * shard_count,
        )
    });
    Some(counts.collect())
}

struct Trainer<'a> {
    manager: &'a CodebookManager,
    check_interval: Duration,
    vector_counts: BTreeMap<VectorName, u64>,
    missing_since: BTreeMap<VectorName, Instant>,
    /// The vector count and the time after the last growth that `is_bulk_growth` accepted.
    last_growths: BTreeMap<VectorName, (u64, Instant)>,
    schedules: BTreeMap<VectorName, Schedules>,
}

fn is_bulk_growth(previous_count: u64, vector_count: u64) -> bool {
    vector_count as f64 > BULK_LOAD_GROWTH * previous_count as f64
        || vector_count > previous_count + BULK_LOAD_VECTOR_COUNT
}

#[derive(Default)]
struct Schedules {
    drift: CheckSchedule,
    recall: CheckSchedule,
    recall_baseline: RecallBaseline,
    calibration: Calibration,
}

impl Trainer<'_> {
    /// Records `vector_count`, and returns whether a bulk load is in progress.
    fn detect_bulk_load(&mut self, vector_name: &VectorName, vector_count: u64) -> bool {
        let growth = (vector_count, Instant::now());
        let last_growth = self
            .last_growths
            .entry(vector_name.clone())
            .or_insert(growth);
        last_growth.0 = last_growth.0.min(vector_count);
        if is_bulk_growth(last_growth.0, vector_count) {
            *last_growth = growth;
        }
        last_growth.1.elapsed() < BULK_LOAD_INTERVAL
    }

    async fn check_codebooks(
        &mut self,
        collection: &Arc<Collection>,
        written_counts: &BTreeMap<VectorName, u64>,
    ) -> CollectionResult<()> {
        let statistics = read_statistics(&self.manager.reader, collection).await?;
        if self.vector_counts != statistics.vector_counts {
            self.vector_counts.clone_from(&statistics.vector_counts);
            self.check_interval = MIN_CHECK_INTERVAL;
        }
        for (vector_name, &vector_count) in statistics
            .vector_counts
            .iter()
            // A shard can still have a removed vector.
            .filter(|(name, count)| {
                **count > 0
                    && collection
                        .config
                        .vectors
                        .get(*name)
                        .is_some_and(|params| params.is_single_dense())
            })
        {
            let written_count = written_counts.get(vector_name).copied().unwrap_or(0);
            let counters = WriteCounters {
                vector_count,
                written_count,
            };
            self.check_codebook(collection, vector_name, counters, statistics.is_indexing)
                .await?;
        }
        Ok(())
    }

    async fn check_codebook(
        &mut self,
        collection: &Arc<Collection>,
        vector_name: &VectorName,
        counters: WriteCounters,
        is_indexing: bool,
    ) -> CollectionResult<()> {
        let (manager, vector_count) = (self.manager, counters.vector_count);
        if manager.is_budget_pending(collection, vector_name, vector_count) {
            // The collection is not green until then.
            self.check_interval = MIN_CHECK_INTERVAL;
        }
        let info = collection.codebooks.get(vector_name);
        let codebook = get_codebook(&manager.storage, collection, vector_name);
        if codebook.is_none() && info.is_some() {
            let missing_since = self
                .missing_since
                .entry(vector_name.clone())
                .or_insert_with(Instant::now);
            if missing_since.elapsed() >= LOST_CODEBOOK_TIMEOUT {
                replace_codebook(manager, collection, vector_name, vector_count).await?;
                self.schedules.remove(vector_name);
            }
            return Ok(());
        }
        self.missing_since.remove(vector_name);
        let is_deferred = self.detect_bulk_load(vector_name, vector_count)
            && info
                .is_some_and(|info| vector_count / MAX_DEFERRED_GROWTH < info.trained_vector_count);
        // Waiting for the previous reindexing keeps the live versions at two.
        if is_deferred || is_indexing {
            return Ok(());
        }
        let schedules = self.schedules.entry(vector_name.clone()).or_default();
        let start_time = Instant::now();
        let mut is_due = requires_resized_codebook(collection, vector_name, vector_count)
            || (codebook.iter()).any(|stored| stored.get_codebook().lacks_length_list());
        // Searches scan all vectors under an inconsistent codebook, so their recall does not show it.
        is_due |= schedules.drift.is_due(counters)
            && (codebook.iter()).any(|stored| !stored.get_codebook().is_consistent());
        let mut next_baseline = RecallBaseline::Trained(TARGET_RECALL);
        if !is_due && let Some(codebook) = codebook {
            // Fewer vectors than a first codebook requires are cheap to scan under any codebook.
            if schedules.drift.is_due(counters) && is_training_due(vector_count, None) {
                is_due = has_drifted(manager, collection, vector_name, codebook).await?;
                if !is_due {
                    schedules.drift.record_check(counters, start_time.elapsed());
                }
            }
            if !is_due && update_budget_need(manager, collection, vector_name, vector_count).await?
            {
                let calibration = &mut schedules.calibration;
                (calibration.check_budgets(manager, collection, vector_name, counters)).await?;
                is_due = calibration.is_training_due();
            } else if !is_due && schedules.recall.is_due(counters) {
                let baseline = schedules.recall_baseline;
                let result =
                    refresh_recall(manager, collection, vector_name, vector_count, baseline).await;
                // A failure may be due to overload, which an immediate retry would add to.
                schedules
                    .recall
                    .record_check(counters, start_time.elapsed());
                let recall = result?;
                is_due = schedules.recall_baseline.is_training_due(recall);
                schedules.recall_baseline.record_recall(recall);
                next_baseline = RecallBaseline::Trained(recall);
            }
        }
        if is_due {
            replace_codebook(manager, collection, vector_name, vector_count).await?;
            schedules.drift.record_check(counters, Duration::ZERO);
            schedules.recall = CheckSchedule::default();
            schedules.recall_baseline = next_baseline;
        }
        Ok(())
    }
}

/// Returns whether `vector_count` vectors need a probe budget, and otherwise removes theirs.
async fn update_budget_need(
    manager: &CodebookManager,
    collection: &Collection,
    vector_name: &str,
    vector_count: u64,
) -> CollectionResult<bool> {
    let needs_budget = manager.needs_budget(collection, vector_name, vector_count);
    if !needs_budget && collection.probe_budgets.contains_key(vector_name) {
        let command = collection.build_budget_command(vector_name, None);
        manager.cluster.submit_command(command).await?;
    }
    Ok(needs_budget)
}

async fn has_drifted(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &str,
    codebook: Arc<StoredCodebook>,
) -> CollectionResult<bool> {
    let vectors = collect_sample(manager, collection, vector_name, DRIFT_SAMPLE_SIZE).await?;
    let job = move || codebook.get_codebook().has_drifted(&vectors);
    Ok(manager.runtime.run_blocking(Pool::Background, job).await)
}

struct BackgroundRunner<'a>(&'a Runtime);

impl JobRunner for BackgroundRunner<'_> {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.0.run_blocking(Pool::Background, job).await
    }
}

/// Borrows the memory of a training, and returns how many of `target_count` vectors it holds. See
/// `journal/bugs/memory/training-exhausted-memory.md`.
fn borrow_sample_memory(
    runtime: &Runtime,
    target_count: usize,
    dimension: usize,
) -> (MemoryCharge, usize) {
    // A vector takes one byte per dimension. Reallocations, jobs and the calibration take the rest.
    let (vector_bytes, sampling_bytes) = (3 * dimension + 512, compute_sampling_bytes(runtime));
    let compute_bytes = |vector_count| (sampling_bytes + vector_count * vector_bytes) as u64;
    let min_bytes = compute_bytes(target_count.min(MIN_REDUCED_SAMPLE_COUNT));
    let memory =
        (runtime.get_memory_account()).borrow_bytes(min_bytes, compute_bytes(target_count));
    let sample_count = (memory.get_byte_count() as usize - sampling_bytes) / vector_bytes;
    (memory, sample_count)
}

/// `vector_count` is the size of the collection. The caller holds `borrowed_bytes` for `sample`, which the
/// second level reuses.
async fn train_in_two_levels(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &str,
    vector_count: u64,
    sample: TrainingSample,
    borrowed_bytes: usize,
) -> CollectionResult<Codebook> {
    let (runtime, runner) = (&manager.runtime, BackgroundRunner(&manager.runtime));
    let start_time = Instant::now();
    let mut training = SplitTraining::from_sample(sample, &runner).await;
    tracing::info!(collection_id = %collection.id, vector_name, duration = ?start_time.elapsed(), "trained the first level of a codebook");
    let max_bytes = training.get_memory_bytes().saturating_sub(borrowed_bytes) as u64;
    let min_bytes = max_bytes.min(runtime.get_available_memory_bytes() / 8);
    let memory = runtime
        .get_memory_account()
        .borrow_bytes(min_bytes, max_bytes);
    training.limit_memory(borrowed_bytes + memory.get_byte_count() as usize);
    let start_time = Instant::now();
    let sample = if runtime.get_cluster_version() < ClusterVersion::V5 {
        let sample_count = training.get_vector_count();
        let vectors = stream_large_sample(manager, collection, vector_name, sample_count);
        let batches = training.encode_batches(vectors, &runner);
        training.collect_sample(batches).await?
    } else {
        let sampler =
            ResidualSampler::new(manager, collection, vector_name, vector_count, &training).await;
        training.collect_sample(sampler.stream_batches()).await?
    };
    tracing::info!(collection_id = %collection.id, vector_name, sample_count = sample.get_vector_count(), duration = ?start_time.elapsed(), "sampled the second level of a codebook");
    Ok(training.train_lists(sample, &runner).await)
}

async fn replace_codebook(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &str,
    vector_count: u64,
) -> CollectionResult<()> {
    let (runner, start_time) = (BackgroundRunner(&manager.runtime), Instant::now());
    let mut sample = TrainingSample::new(
        collection.config.vectors[vector_name],
        vector_count,
        manager.runtime.generate_random_u64(),
    );
    // Release 0.3.0 cannot read a codebook of more than 65,535 lists, or its codes.
    let is_split = vector_count >= manager.options.min_split_vector_count
        && manager.runtime.get_cluster_version() >= ClusterVersion::V4;
    if is_split {
        sample = sample.for_splitting();
    }
    let target_count = sample.get_target_count();
    let dimension = collection.config.vectors[vector_name].dimension;
    let (memory, sample_count) = borrow_sample_memory(runner.0, target_count, dimension);
    if sample_count < target_count {
        tracing::warn!(collection_id = %collection.id, vector_name, sample_count, target_count, "too little memory for a full training sample");
    }
    let mut batches = sample_vectors(manager, collection, vector_name, sample_count);
    let mut is_empty = true;
    while let Some(batch) = batches.try_next().await? {
        is_empty &= batch.is_empty();
        let push_batch = move || {
            sample.push_vectors(&batch);
            sample
        };
        sample = runner.run_job(push_batch).await;
    }
    if is_empty {
        return Err(Error::NotFound("all vectors were deleted during the sampling".into()).into());
    }
    let codebook = if is_split {
        let borrowed_bytes = memory.get_byte_count() as usize;
        let borrowed_bytes = borrowed_bytes.saturating_sub(compute_sampling_bytes(runner.0));
        train_in_two_levels(
            manager,
            collection,
            vector_name,
            vector_count,
            sample,
            borrowed_bytes,
        )
        .await?
    } else {
        train_codebook(sample, &runner).await
    };
    let (list_count, estimated_recall) =
        (codebook.get_list_count(), codebook.get_estimated_recall());
    let content = runner.run_job(move || codebook.to_bytes()).await;
    let byte_count = content.len() as u64;
    // This reference protects the file from garbage collection until the map names it.
    let stored_codebook = manager
        .storage
        .get_codebook_store()
        .save_codebook(content)
        .await?;
    let codebook = CodebookInfo {
        hash: stored_codebook.get_hash(),
        byte_count,
        trained_vector_count: vector_count,
        source_node_id: manager.cluster.get_node_id(),
    };
    let command = collection.build_codebook_command(vector_name, codebook);
    runner.0.pass_failpoint("node.publish_codebook").await;
    manager.cluster.submit_command(command).await?;
    tracing::info!(collection_id = %collection.id, ?vector_name, vector_count, list_count, estimated_recall, duration = ?start_time.elapsed(), "published a codebook");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::is_bulk_growth;

    #[test]
    fn load_of_a_large_collection_is_bulk_growth_below_one_percent() {
        assert!(is_bulk_growth(1_000_000_000, 1_000_500_000));
        assert!(!is_bulk_growth(1_000_000_000, 1_000_030_000));
        assert!(is_bulk_growth(10_000, 10_200));
        assert!(!is_bulk_growth(10_000, 10_050));
    }
}

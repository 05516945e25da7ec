//! Measures one node's part of a search in a large collection, and prints CSV. It trains the codebook
//! of the whole collection, but stores only that node's shards. A part is the first phase of a
//! search, which reads no full vector.
//!
//! `cargo run --release -p liveshard-query --example measure_slice -- --help`

#![allow(
    clippy::disallowed_methods,
    reason = "a benchmark uses real threads and clocks"
)]

#[path = "../../../liveshard/src/allocator.rs"]
mod allocator;
#[path = "../../../index/examples/measure_probes/cache.rs"]
mod cache;
mod catalog;
#[expect(dead_code, reason = "this example generates no points of other shards")]
#[path = "../../../index/examples/measure_probes/collection.rs"]
mod collection;
#[expect(dead_code, reason = "this example stores no vectors")]
#[path = "../../../index/tests/index/dataset.rs"]
mod dataset;
mod searches;
mod shard;
#[path = "../../../index/examples/support/jobs.rs"]
mod support;
#[path = "../../../index/examples/measure_probes/training.rs"]
mod training;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use cache::{Cache, get_process_time};
use catalog::{FILTER_NAMES, find_neighbors};
use clap::Parser;
use collection::{Collection, PARAMS};
use futures::future::try_join_all;
use liveshard_model::{ClusterVersion, ContentHash};
use liveshard_runtime::Runtime;
use liveshard_storage::{StorageContext, StorageOptions};
use rayon::prelude::*;
use searches::{Query, measure_searches};
use shard::Shard;
use support::split_range;
use training::train_on_ids;

const QUERY_COUNT: usize = 1000;
/// Within this time, an idle shard merges its deltas and updates its columns.
const COLUMN_UPDATE_DELAY: Duration = Duration::from_secs(32);

#[derive(Parser)]
pub struct Options {
    /// The first run stores 450 bytes per local point here. Later runs must have the same sizes.
    data_directory: PathBuf,
    /// The size of the whole collection.
    #[arg(long, default_value_t = 2_000_000_000)]
    point_count: usize,
    #[arg(long, default_value_t = 80)]
    shard_count: usize,
    #[arg(long, default_value_t = 2)]
    local_shard_count: usize,
    /// Trains up to a million lists in two levels, instead of at most 65,535.
    #[arg(long)]
    split: bool,
    /// Writes per second to the whole collection. One in ten is an upsert.
    #[arg(long, default_value_t = 15_000.0)]
    write_rate: f64,
    /// Applies the writes of this many seconds before the searches, as fast as possible.
    #[arg(long, default_value_t = 0.0)]
    aging_seconds: f64,
    #[arg(long, default_values = FILTER_NAMES, value_parser = FILTER_NAMES, value_delimiter = ',')]
    filters: Vec<String>,
    /// List counts of a probe budget, of which only the first round runs. With 0, there is no budget.
    #[arg(long, default_value = "800", value_delimiter = ',')]
    budgets: Vec<u32>,
    /// Timed passes over the queries. Each prints one row per filter.
    #[arg(long, default_value_t = 3)]
    repetitions: usize,
}

/// Reports the time and the memory of the steps of a run.
struct StepLog {
    start_time: Instant,
    start_cpu_time: Duration,
    initial_bytes: u64,
    point_count: u64,
}

impl StepLog {
    fn new(point_count: usize) -> Result<Self> {
        let mut log = Self {
            start_time: Instant::now(),
            start_cpu_time: get_process_time(),
            initial_bytes: 0,
            point_count: point_count as u64,
        };
        log.initial_bytes = log.take_resident_bytes()?.0;
        Ok(log)
    }

    /// Returns the current size of the process, and its peak since the previous call. The former omits
    /// the free pages that the allocator would return within 10 s.
    fn take_resident_bytes(&self) -> Result<(u64, u64)> {
        allocator::purge_arenas();
        let status = procfs::process::Process::myself()?.status()?;
        std::fs::write("/proc/self/clear_refs", "5")?;
        let to_bytes =
            |kib: Option<u64>| (1024 * kib.unwrap_or(0)).saturating_sub(self.initial_bytes);
        Ok((to_bytes(status.vmrss), to_bytes(status.vmhwm)))
    }

    fn print_step(&mut self, name: &str) -> Result<()> {
        let (byte_count, peak_bytes) = self.take_resident_bytes()?;
        eprintln!(
            "{name}: {:.1?}, {:.1?} of CPU time; {} bytes per point, {} at the peak",
            self.start_time.elapsed(),
            get_process_time() - self.start_cpu_time,
            byte_count / self.point_count,
            peak_bytes / self.point_count,
        );
        (self.start_time, self.start_cpu_time) = (Instant::now(), get_process_time());
        Ok(())
    }
}

/// Waits for the background work. Occasional writes keep the shards from merging as idle ones do.
async fn wait_until_settled(shards: &mut [Shard]) -> Result<()> {
    const INTERVAL: Duration = Duration::from_millis(500);
    let mut quiet_count = 0;
    while quiet_count < 4 {
        for shard in &mut *shards {
            shard.change_points(1).await?;
        }
        let start_time = get_process_time();
        tokio::time::sleep(INTERVAL).await;
        let is_quiet = get_process_time() - start_time < INTERVAL / 25;
        quiet_count = if is_quiet { quiet_count + 1 } else { 0 };
    }
    Ok(())
}

/// Applies `write_count` writes to each shard, as fast as possible.
async fn apply_writes(shards: &mut [Shard], write_count: f64) -> Result<()> {
    for batch in split_range(0..write_count as usize, 256) {
        for shard in &mut *shards {
            shard.change_points(batch.len()).await?;
            if shard.store.is_checkpoint_due() {
                shard.save_checkpoint().await?;
            }
        }
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let runtime = Runtime::from_host(&options.data_directory)?;
    runtime.raise_cluster_version(ClusterVersion::LATEST);
    let start_time = Instant::now();
    let context = StorageContext::open(runtime.clone(), StorageOptions::default()).await?;
    eprintln!("stored codebooks: {:.1?}", start_time.elapsed());
    let collection = Arc::new(Collection::new(options.point_count));
    let cache = Cache {
        directory: Some(options.data_directory.clone()),
    };
    let query_ids = options.point_count..options.point_count + QUERY_COUNT;
    let vectors = collection.generate_vectors(query_ids.clone());
    let train = async || {
        (train_on_ids(
            &collection,
            options.point_count,
            options.split,
            query_ids.end,
        )
        .await)
            .to_bytes()
    };
    let content = cache.load_content("codebook", train).await?;
    let store = context.get_codebook_store();
    let codebook = match store.get_codebook(ContentHash::from_content(&content)) {
        Some(stored) => stored,
        None => store.save_codebook(content.clone()).await?,
    };
    drop(content);
    eprintln!("{:?}", codebook.get_codebook());

    let shard_point_count = options.point_count / options.shard_count;
    let ids = 0..options.local_shard_count * shard_point_count;
    let search = || find_neighbors(&collection, &vectors, ids.clone());
    let neighbors = (cache.load_value(&format!("neighbors-{}", ids.end), search)).await?;
    let queries =
        (vectors.par_chunks(PARAMS.dimension).zip(neighbors)).map(|(vector, neighbors)| {
            let plan = (codebook.get_codebook()).plan_list_count(
                vector,
                liveshard_index::MAX_PLANNED_LIST_COUNT,
                liveshard_model::ClusterVersion::LATEST,
            );
            Query {
                vector,
                plan: Arc::new((codebook.get_hash(), plan)),
                neighbors,
            }
        });
    let queries: Vec<_> = queries.collect();

    let mut log = StepLog::new(ids.len())?;
    let shard_ids = split_range(ids, shard_point_count);
    let opening = shard_ids.map(|ids| {
        Shard::open(
            &context,
            &collection,
            &codebook,
            &options.data_directory,
            ids,
        )
    });
    let shards = try_join_all(opening).await?;
    log.print_step("open")?;
    let uploads = shards
        .into_iter()
        .map(|mut shard| tokio::spawn(async move { shard.upload_points().await.map(|()| shard) }));
    let results = try_join_all(uploads).await?.into_iter();
    let mut shards = results.collect::<Result<Vec<_>>>()?;
    log.print_step("upload")?;
    wait_until_settled(&mut shards).await?;
    log.print_step("merge")?;
    if options.aging_seconds > 0.0 {
        let shard_write_rate = options.write_rate / options.shard_count as f64;
        apply_writes(&mut shards, options.aging_seconds * shard_write_rate).await?;
        // Accelerated writes leave the postings and the columns as a bulk load does. At the real rate,
        // there is one delta, and the columns lack the changes of up to a minute.
        tokio::time::sleep(COLUMN_UPDATE_DELAY).await;
        wait_until_settled(&mut shards).await?;
        apply_writes(
            &mut shards,
            COLUMN_UPDATE_DELAY.as_secs_f64() * shard_write_rate,
        )
        .await?;
    }
    wait_until_settled(&mut shards).await?;
    log.print_step("aging")?;
    let (manifest_bytes, file_bytes) = shards[0].measure_checkpoint();
    let segment_count = shards[0].store.load_view().get_statistics().segment_count;
    eprintln!(
        "first shard: {segment_count} segments, {file_bytes} bytes of files, a manifest of {manifest_bytes}"
    );

    println!("filter,budget,recall_at_1,candidates,candidate_checksum,mean_us,p50_us,p99_us");
    let filter_indexes = Vec::from_iter(options.filters.iter().map(|name| {
        let filter_index = FILTER_NAMES.iter().position(|other| other == name);
        filter_index.expect("the parser accepts only these names")
    }));
    for &budget in &options.budgets {
        for _ in 0..options.repetitions {
            let figures = measure_searches(
                &runtime,
                &mut shards,
                &queries,
                &options,
                &filter_indexes,
                budget,
            );
            for (name, figures) in options.filters.iter().zip(figures.await?) {
                println!("{name},{budget},{}", figures.format_columns());
            }
        }
    }
    log.print_step("searches")
}

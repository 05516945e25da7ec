//! Starts and stops the load on a filled collection, and accumulates the results of all checks.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use itertools::Itertools;
use liveshard_local_cluster::run_until_signal;

use crate::catalog::{Catalog, QueryPurpose, Stream, create_rng};
use crate::checker::{Recall, Violations, check_searches};
use crate::client::Client;
use crate::ingest::{IngestReport, verify_catalog};
use crate::load::Load;
use crate::options::{CollectionOptions, TrafficOptions};
use crate::queries::QuerySet;
use crate::reports::{RunReport, WindowReport};
use crate::statistics::WindowSummary;
use crate::workload::{Record, TrafficMix, Workload};

/// Runs `scenario` on a new runtime. A termination signal drops it, and does not wait for its
/// blocking tasks.
pub fn block_until_signal<T>(scenario: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_until_signal(scenario));
    runtime.shutdown_background();
    result?.context("interrupted by a signal")
}

pub struct CheckedRun {
    workload: Arc<Workload>,
    seed: u64,
    load_count: u64,
    pub report: RunReport,
}

impl CheckedRun {
    pub fn new(workload: Arc<Workload>, seed: u64, ingest: IngestReport) -> Self {
        let report = RunReport {
            dimension: workload.catalog.dimension,
            ingest,
            checked_search_count: 0,
            checked_point_count: workload.catalog.point_count,
            acknowledged_write_count: 0,
            failed_request_count: 0,
            violations: Violations::default(),
        };
        Self {
            workload,
            seed,
            load_count: 0,
            report,
        }
    }

    /// Returns after `warmup`. Each load has its own request sequence.
    pub async fn start_load(&mut self, mix: TrafficMix, warmup: Duration) -> Load {
        self.load_count += 1;
        let rng = create_rng(Stream::Requests, &[self.seed, self.load_count]);
        let mut load = Load::start_traffic(self.workload.clone(), mix, rng);
        load.report_progress_for("warmup", warmup).await;
        load
    }

    /// Counts the failed requests of `load` against the run.
    pub async fn stop_load(&mut self, load: Load) -> Vec<Record> {
        let records = load.stop_traffic().await;
        self.report.failed_request_count += records
            .iter()
            .filter(|record| record.sample.error.is_some())
            .count();
        records
    }

    /// Checks all answers, and reports each of the consecutive `windows`.
    pub fn evaluate_records<const N: usize>(
        &mut self,
        records: &[Record],
        windows: [Range<Instant>; N],
    ) -> [WindowReport; N] {
        let mut records_by_window = records
            .iter()
            .into_group_map_by(|record| record.sample.find_window(&windows));
        self.check_records(&records_by_window.remove(&None).unwrap_or_default());
        std::array::from_fn(|index| {
            let records = records_by_window.remove(&Some(index)).unwrap_or_default();
            let samples = records.iter().map(|record| &record.sample).collect_vec();
            WindowReport {
                recall: self.check_records(&records),
                traffic: WindowSummary::from_samples(&samples, &windows[index]),
            }
        })
    }

    /// Checks the final state of every point.
    pub async fn verify_points(&mut self) -> Result<()> {
        self.report
            .violations
            .merge_violations(verify_catalog(&self.workload).await?);
        self.report.acknowledged_write_count =
            self.workload.ledger.read().count_acknowledged_writes();
        Ok(())
    }

    fn check_records(&mut self, records: &[&Record]) -> Recall {
        let Workload {
            catalog,
            ledger,
            queries,
            ..
        } = &*self.workload;
        let answers = records
            .iter()
            .filter_map(|record| record.answer.as_ref())
            .collect_vec();
        let (recall, violations) = check_searches(catalog, &ledger.read(), queries, &answers);
        self.report.checked_search_count += answers.len();
        self.report.violations.merge_violations(violations);
        recall
    }
}

pub async fn prepare_workload(
    collection: &CollectionOptions,
    traffic: &TrafficOptions,
    client: Client,
) -> Result<Arc<Workload>> {
    eprintln!(
        "Computing the exact neighbors of {} queries",
        traffic.query_count
    );
    let (collection, traffic) = (collection.clone(), traffic.clone());
    tokio::task::spawn_blocking(move || {
        let catalog = open_catalog(&collection)?;
        let queries = QuerySet::new(
            &catalog,
            QueryPurpose::Reporting,
            traffic.query_count.get(),
            traffic.limit.get(),
        )?;
        let mut workload = Workload::new(catalog, queries, client, &traffic)?;
        workload.requests.collection_name = collection.name;
        Ok(Arc::new(workload))
    })
    .await?
}

pub fn open_catalog(collection: &CollectionOptions) -> Result<Catalog> {
    let point_count = collection.point_count.get();
    let mut catalog = match &collection.dataset_directory {
        Some(directory) => {
            Catalog::from_dataset(directory, point_count, collection.has_shop_queries)?
        }
        None => Catalog::from_seed(collection.seed, point_count, collection.dimension.get()),
    };
    if collection.has_distant_categories {
        catalog.separate_categories();
    }
    catalog.is_hybrid = collection.is_hybrid;
    Ok(catalog)
}

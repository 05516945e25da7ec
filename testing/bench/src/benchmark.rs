//! The steps that all scenarios share: setup, evaluation of windows, verification and output.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use liveshard_testkit::{pin_current_thread, run_until_signal};
use serde::Serialize;

use crate::catalog::{Catalog, FilterKind, QueryPurpose, Stream, create_rng};
use crate::checker::{Recall, Violations, check_searches};
use crate::client::Client;
use crate::deployment::{Deployment, assign_cpus};
use crate::ingest::{IngestReport, ingest_catalog, verify_catalog};
use crate::load::Load;
use crate::options::{CollectionOptions, CommonOptions};
use crate::queries::QuerySet;
use crate::requests::SearchEffort;
use crate::statistics::WindowSummary;
use crate::tuning::{TUNING_QUERY_COUNT, tune_effort};
use crate::workload::{Record, TrafficMix, Workload};

/// The result of a scenario: a summary as text, and all figures as JSON.
pub trait Report: fmt::Display + Serialize {
    /// Returns an error if the cluster gave a wrong answer or did not complete the scenario.
    fn check_success(&self) -> Result<()>;
}

/// Runs `scenario`, prints and saves its report, and fails if the report does. On a termination
/// signal it stops the cluster and deletes its data. Call it before starting any thread, so that
/// all threads inherit the benchmark's CPU affinity.
pub fn run_scenario<R: Report>(
    options: &CommonOptions,
    scenario: impl Future<Output = Result<R>>,
) -> Result<R> {
    pin_current_thread(assign_cpus(&options.deployment)?.1)?;
    // Created first, so that an invalid path does not cost a whole run.
    let create_file = |path: &std::path::Path| {
        std::fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let output_file = options
        .output_path
        .as_deref()
        .map(create_file)
        .transpose()?;

    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_until_signal(scenario));
    runtime.shutdown_background();
    let report = result?.context("interrupted by a signal")?;
    if let Some(file) = output_file {
        serde_json::to_writer_pretty(file, &report)?;
    }
    println!("\n{report}");
    report.check_success()?;
    Ok(report)
}

#[derive(Serialize)]
pub struct WindowReport {
    pub recall: Recall,
    #[serde(flatten)]
    pub traffic: WindowSummary,
}

impl fmt::Display for WindowReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} | recall {:.3}",
            self.traffic.total, self.recall.mean
        )?;
        self.traffic
            .error_examples
            .iter()
            .try_for_each(|(code, message)| write!(formatter, "\n  {code}: {message}"))
    }
}

/// Figures that cover the whole run, including warmups.
#[derive(Serialize)]
pub struct RunReport {
    dimension: usize,
    ingest: IngestReport,
    checked_search_count: usize,
    checked_point_count: u64,
    acknowledged_write_count: usize,
    pub failed_request_count: usize,
    violations: Violations,
}

impl RunReport {
    pub fn check_violations(&self) -> Result<()> {
        let violation_count = self.violations.get_total_count();
        ensure!(
            violation_count == 0,
            "the checker found {violation_count} violations"
        );
        Ok(())
    }
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let IngestReport {
            upload_seconds,
            seconds_until_green,
            ..
        } = self.ingest;
        writeln!(
            formatter,
            "Ingestion            uploaded in {upload_seconds:.1} s, green after {seconds_until_green:.1} s"
        )?;
        writeln!(
            formatter,
            "Checked              {} searches, and all {} points after {} acknowledged writes",
            self.checked_search_count, self.checked_point_count, self.acknowledged_write_count
        )?;
        writeln!(
            formatter,
            "Failed requests      {}",
            self.failed_request_count
        )?;
        write!(formatter, "Violations           {}", self.violations)
    }
}

/// A cluster with a loaded collection, and the results of all checks so far.
pub struct Benchmark {
    pub deployment: Deployment,
    options: CommonOptions,
    pub workload: Arc<Workload>,
    tuning_queries: Option<QuerySet>,
    load_count: u64,
    report: RunReport,
}

impl Benchmark {
    pub async fn from_options(options: CommonOptions) -> Result<Self> {
        let deployment = Deployment::from_options(options.deployment.clone()).await?;
        let client = Client::new(
            &deployment.grpc_urls,
            options.deployment.api_key.as_deref(),
            options.deployment.rack_count,
        )?;
        eprintln!(
            "Computing the exact neighbors of {} queries",
            options.traffic.query_count
        );
        let task_options = options.clone();
        let workload =
            tokio::task::spawn_blocking(move || prepare_workload(&task_options, client)).await??;
        let report = RunReport {
            dimension: workload.catalog.dimension,
            ingest: ingest_catalog(&deployment, &workload, &options).await?,
            checked_search_count: 0,
            checked_point_count: workload.catalog.point_count,
            acknowledged_write_count: 0,
            failed_request_count: 0,
            violations: Violations::default(),
        };
        Ok(Self {
            deployment,
            options,
            workload,
            tuning_queries: None,
            load_count: 0,
            report,
        })
    }

    pub async fn select_effort(&mut self, filter_kinds: &[FilterKind]) -> Result<SearchEffort> {
        let traffic = &self.options.traffic;
        self.select_effort_for_target(filter_kinds, traffic.limit.get(), traffic.target_recall)
            .await
    }

    /// Without `target_recall`, returns the effort of the options.
    pub async fn select_effort_for_target(
        &mut self,
        filter_kinds: &[FilterKind],
        limit: usize,
        target_recall: Option<f64>,
    ) -> Result<SearchEffort> {
        let traffic = &self.options.traffic;
        match target_recall {
            Some(target_recall) => {
                let queries = match &mut self.tuning_queries {
                    Some(queries) => queries,
                    queries => queries.insert(QuerySet::new(
                        &self.workload.catalog,
                        QueryPurpose::Tuning,
                        TUNING_QUERY_COUNT,
                        traffic.limit.get(),
                    )?),
                };
                tune_effort(
                    &self.workload,
                    queries,
                    filter_kinds,
                    limit,
                    target_recall,
                    &mut self.report.violations,
                )
                .await
            }
            None => Ok(SearchEffort {
                limit,
                hnsw_ef: traffic.hnsw_ef,
                oversampling: traffic.oversampling,
            }),
        }
    }

    /// Throttles the disks, starts the load and returns after its warmup.
    pub async fn start_load(&mut self, mix: TrafficMix) -> Result<Load> {
        self.start_load_with_warmup(mix, self.options.traffic.warmup)
            .await
    }

    pub async fn start_load_with_warmup(
        &mut self,
        mix: TrafficMix,
        warmup: Duration,
    ) -> Result<Load> {
        self.deployment.throttle_disks()?;
        self.load_count += 1;
        let rng = create_rng(
            Stream::Requests,
            &[self.options.collection.seed, self.load_count],
        );
        let mut load = Load::start_traffic(self.workload.clone(), mix, rng);
        load.report_progress_for("warmup", warmup).await;
        Ok(load)
    }

    /// Stops `load`, checks all its answers, and reports each of the consecutive `windows`.
    pub async fn evaluate_load<const N: usize>(
        &mut self,
        load: Load,
        windows: [Range<Instant>; N],
    ) -> Result<[WindowReport; N]> {
        let records = self.stop_load(load).await?;
        Ok(self.evaluate_records(&records, windows))
    }

    /// Counts the failed requests of `load` against the run.
    pub async fn stop_load(&mut self, load: Load) -> Result<Vec<Record>> {
        let records = load.stop_traffic().await;
        self.deployment.check_processes()?;
        self.report.failed_request_count += records
            .iter()
            .filter(|record| record.sample.error.is_some())
            .count();
        Ok(records)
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

    /// Checks the final state of every point, and stops the cluster.
    pub async fn finish_run(mut self) -> Result<RunReport> {
        self.verify_points().await?;
        self.stop_cluster()
    }

    pub async fn verify_points(&mut self) -> Result<()> {
        self.deployment.unthrottle_disks()?;
        self.report
            .violations
            .merge_violations(verify_catalog(&self.workload).await?);
        self.report.acknowledged_write_count =
            self.workload.ledger.read().count_acknowledged_writes();
        Ok(())
    }

    pub fn stop_cluster(mut self) -> Result<RunReport> {
        self.deployment.check_processes()?;
        Ok(self.report)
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

fn prepare_workload(options: &CommonOptions, client: Client) -> Result<Arc<Workload>> {
    let CommonOptions {
        collection,
        traffic,
        ..
    } = options;
    let catalog = open_catalog(collection)?;
    let queries = QuerySet::new(
        &catalog,
        QueryPurpose::Reporting,
        traffic.query_count.get(),
        traffic.limit.get(),
    )?;
    Ok(Arc::new(Workload::new(catalog, queries, client, traffic)?))
}

pub fn open_catalog(collection: &CollectionOptions) -> Result<Catalog> {
    let point_count = collection.point_count.get();
    Ok(match &collection.dataset_directory {
        Some(directory) => Catalog::from_dataset(directory, point_count)?,
        None => Catalog::from_seed(collection.seed, point_count, collection.dimension.get()),
    })
}

//! The steps that all scenarios share: setup, evaluation of windows, verification and output.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use liveshard_load_generator::admin::AdminClient;
use liveshard_load_generator::catalog::{FilterKind, QueryPurpose};
use liveshard_load_generator::ingest::{self, ingest_catalog};
use liveshard_load_generator::load::Load;
use liveshard_load_generator::queries::QuerySet;
use liveshard_load_generator::reports::{RunReport, WindowReport};
use liveshard_load_generator::requests::SearchEffort;
use liveshard_load_generator::run::{CheckedRun, block_until_signal, prepare_workload};
use liveshard_load_generator::workload::{Record, TrafficMix, Workload};
use liveshard_testkit::pin_current_thread;
use serde::Serialize;
use serde_json::Map;

use crate::deployment::{Deployment, assign_cpus};
use crate::options::{CommonOptions, System};
use crate::qdrant;
use crate::tuning::{TUNING_QUERY_COUNT, tune_effort};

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

    let report = block_until_signal(scenario)?;
    if let Some(file) = output_file {
        serde_json::to_writer_pretty(file, &report)?;
    }
    println!("\n{report}");
    report.check_success()?;
    Ok(report)
}

/// A cluster with a loaded collection, and the results of all checks so far.
pub struct Benchmark {
    pub deployment: Deployment,
    options: CommonOptions,
    pub workload: Arc<Workload>,
    tuning_queries: Option<QuerySet>,
    pub run: CheckedRun,
}

impl Benchmark {
    pub async fn from_options(options: CommonOptions) -> Result<Self> {
        let deployment = Deployment::from_options(options.deployment.clone()).await?;
        let client = deployment.create_client()?;
        let workload = prepare_workload(&options.collection, &options.traffic, client).await?;
        let admins = &deployment.admins;
        create_collection(&admins[0], workload.catalog.dimension, &options).await?;
        let start_indexing = async {
            if options.deployment.system == System::Qdrant {
                admins[0]
                    .set_optimizer_parameter("indexing_threshold", qdrant::INDEXING_THRESHOLD_KB)
                    .await?;
            }
            Ok(())
        };
        let mut ingest = ingest_catalog(admins, &workload, start_indexing).await?;
        ingest.server_cpu_seconds = deployment
            .read_resource_usage()?
            .map(|usage| usage.cpu_time.as_secs_f64());
        Ok(Self {
            run: CheckedRun::new(workload.clone(), options.collection.seed, ingest),
            deployment,
            options,
            workload,
            tuning_queries: None,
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
                    &mut self.run.report.violations,
                )
                .await
            }
            None => Ok(SearchEffort {
                limit,
                ..SearchEffort::from_options(traffic)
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
        Ok(self.run.start_load(mix, warmup).await)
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
        let records = self.run.stop_load(load).await;
        self.deployment.check_processes()?;
        Ok(records)
    }

    /// Checks all answers, and reports each of the consecutive `windows`.
    pub fn evaluate_records<const N: usize>(
        &mut self,
        records: &[Record],
        windows: [Range<Instant>; N],
    ) -> [WindowReport; N] {
        self.run.evaluate_records(records, windows)
    }

    /// Checks the final state of every point, and stops the cluster.
    pub async fn finish_run(mut self) -> Result<RunReport> {
        self.verify_points().await?;
        self.stop_cluster()
    }

    pub async fn verify_points(&mut self) -> Result<()> {
        self.deployment.unthrottle_disks()?;
        self.run.verify_points().await
    }

    pub fn stop_cluster(mut self) -> Result<RunReport> {
        self.deployment.check_processes()?;
        Ok(self.run.report)
    }
}

pub async fn create_collection(
    admin: &AdminClient,
    dimension: usize,
    options: &CommonOptions,
) -> Result<()> {
    let system_settings = match options.deployment.system {
        System::Liveshard => Map::new(),
        System::Qdrant => Map::from_iter(qdrant::build_collection_settings(dimension)),
    };
    ingest::create_collection(
        admin,
        dimension,
        &options.collection,
        &options.traffic,
        system_settings,
    )
    .await
}

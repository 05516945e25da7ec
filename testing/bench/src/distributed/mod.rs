//! The `distributed` scenario: load from several machines on a running cluster.
//!
//! Each client writes only its own keys, and checks its searches against the writes of all clients.

mod group;
mod redundancy;

use std::cell::RefCell;
use std::fmt;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use liveshard_load_generator::catalog::{FilterKind, QueryPurpose, Stream, create_rng};
use liveshard_load_generator::checker::{Violations, check_searches};
use liveshard_load_generator::client::Client;
use liveshard_load_generator::ingest::{upload_points, verify_catalog, wait_until_green};
use liveshard_load_generator::ledger::Ledger;
use liveshard_load_generator::load::Load;
use liveshard_load_generator::partition::Partition;
use liveshard_load_generator::queries::{Neighbor, QuerySet};
use liveshard_load_generator::requests::SearchEffort;
use liveshard_load_generator::run::open_catalog;
use liveshard_load_generator::statistics::{
    Sample, TrafficSummary, WindowSummary, to_milliseconds,
};
use liveshard_load_generator::workload::{TrafficMix, Workload};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use self::group::ClientGroup;
use self::redundancy::{EndCondition, RedundancyHistory, observe_redundancy};
use crate::benchmark::{Report, create_collection};
use crate::deployment::Deployment;
use crate::options::CommonOptions;

#[derive(Clone, clap::Args, Serialize)]
pub struct DistributedOptions {
    /// Number of client processes; all take the same options except --client-index
    #[arg(long = "clients", default_value = "1")]
    client_count: NonZeroU64,
    /// Index of this client; client 0 reports the merged results
    #[arg(long, default_value_t = 0)]
    client_index: u64,
    /// HOST:PORT on which client 0 listens for the other clients
    #[arg(long, default_value = "127.0.0.1:0")]
    group_address: String,
    /// Searches per second of all clients together; one load for each rate of a comma-separated list
    #[arg(long = "search-rate", value_delimiter = ',')]
    search_rates: Vec<NonZeroU32>,
    /// Duration of each load
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// End a load before --duration once redundancy was lost and has been restored for this long
    #[arg(long, value_parser = humantime::parse_duration)]
    stop_after_recovery: Option<Duration>,
    /// Send no writes
    #[arg(long = "read-only")]
    is_read_only: bool,
    /// Continue from this file if it exists, instead of loading the collection, and update it
    #[arg(long = "state-file")]
    state_path: Option<PathBuf>,
    /// Leave the final check of all points to a later run with the same --state-file
    #[arg(long = "defer-verification", requires = "state_path")]
    is_verification_deferred: bool,
    #[command(flatten)]
    #[serde(flatten)]
    pub common: CommonOptions,
}

#[derive(Serialize, Deserialize)]
struct SavedState {
    neighbors: Vec<Vec<Neighbor>>,
    ledger: Ledger,
}

#[derive(Serialize)]
struct Window {
    is_redundant: bool,
    start_unix_seconds: f64,
    #[serde(flatten)]
    traffic: WindowSummary,
}

#[derive(Serialize)]
struct LoadReport {
    search_rate: u32,
    /// The mean of the clients' recalls.
    recall: f64,
    /// A read that is stale by less than this is detected only by the client that wrote the key.
    clock_error_ms: f64,
    max_transfer_count: usize,
    collection_change_ms: Vec<f64>,
    /// Empty except on client 0.
    windows: Vec<Window>,
    /// All of `windows` as one.
    total: Option<Window>,
    /// The part of the degraded windows in which a transfer was running.
    during_transfers: Option<TrafficSummary>,
}

/// When client 0 saw each step of the ingestion, in seconds since the Unix epoch.
#[derive(Serialize)]
struct IngestionTimes {
    upload_start: f64,
    upload_end: f64,
    indexing_end: f64,
}

fn to_unix_seconds(time: Instant) -> f64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.saturating_sub(time.elapsed()).as_secs_f64()
}

#[derive(Serialize)]
pub struct DistributedReport {
    options: DistributedOptions,
    /// `None` if an earlier run has loaded the collection.
    ingestion: Option<IngestionTimes>,
    loads: Vec<LoadReport>,
    checked_search_count: usize,
    checked_point_count: u64,
    violations: Violations,
}

pub async fn measure_distributed_load(options: &DistributedOptions) -> Result<DistributedReport> {
    let partition = Partition {
        index: options.client_index,
        count: options.client_count.get(),
    };
    ensure!(
        partition.index < partition.count,
        "--client-index must be below --clients"
    );
    ensure!(
        (options.search_rates.iter()).all(|rate| u64::from(rate.get()) >= partition.count),
        "each --search-rate must be at least --clients"
    );
    let deployment = Deployment::from_options(options.common.deployment.clone()).await?;
    let mut group = ClientGroup::connect_clients(partition, &options.group_address).await?;
    let (workload, ingestion) =
        prepare_workload(options, partition, &deployment, &mut group).await?;
    let mut report = DistributedReport {
        options: options.clone(),
        ingestion,
        loads: Vec::new(),
        checked_search_count: 0,
        checked_point_count: 0,
        violations: Violations::default(),
    };
    for rate in &options.search_rates {
        measure_load(rate.get(), &deployment, &workload, &mut group, &mut report).await?;
    }
    if !options.is_verification_deferred {
        let timeout = options.common.traffic.request_timeout;
        workload.client.exclude_unreachable_nodes(timeout).await;
        let violations = group
            .exchange_values(verify_catalog(&workload).await?)
            .await?;
        report
            .violations
            .merge_violations(violations.into_iter().sum());
        report.checked_point_count = workload.catalog.point_count;
    }
    if let Some(path) = &options.state_path {
        let state = SavedState {
            neighbors: workload.queries.list_neighbors(),
            ledger: std::mem::take(&mut workload.ledger.write()),
        };
        std::fs::write(path, postcard::to_stdvec(&state)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report)
}

/// Computes the exact neighbors and loads the collection, unless an earlier run has.
async fn prepare_workload(
    options: &DistributedOptions,
    partition: Partition,
    deployment: &Deployment,
    group: &mut ClientGroup,
) -> Result<(Arc<Workload>, Option<IngestionTimes>)> {
    let (common, traffic) = (&options.common, &options.common.traffic);
    let catalog = open_catalog(&common.collection)?;
    let (query_count, limit) = (traffic.query_count.get(), traffic.limit.get());
    let mut queries =
        QuerySet::from_catalog(&catalog, QueryPurpose::Reporting, query_count, limit)?;
    let mut saved_ledger = None;
    if let Some(path) = options.state_path.as_ref().filter(|path| path.exists()) {
        let state: SavedState = postcard::from_bytes(&std::fs::read(path)?)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        queries.merge_neighbors(vec![state.neighbors]);
        saved_ledger = Some(state.ledger);
    } else {
        eprintln!("Computing the exact neighbors of {query_count} queries");
        queries.score_points(&catalog, partition);
        // Only client 0 merges: sending all parts to all clients would take gigabytes.
        queries.merge_neighbors(group.gather_values(queries.list_neighbors()).await?);
        let merged = (partition.index == 0).then(|| queries.list_neighbors());
        let parts = group.exchange_values(merged).await?;
        queries.merge_neighbors(parts.into_iter().flatten().collect());
    }
    let client = Client::new(
        &deployment.grpc_urls,
        common.deployment.api_key.as_deref(),
        common.deployment.rack_count,
    )?;
    client
        .exclude_unreachable_nodes(traffic.request_timeout)
        .await;
    let mut workload = Workload::new(catalog, queries, client, traffic)?;
    workload.partition = partition;
    let workload = Arc::new(workload);
    if let Some(ledger) = saved_ledger {
        *workload.ledger.write() = ledger;
        return Ok((workload, None));
    }
    if partition.index == 0 {
        create_collection(&deployment.admins[0], workload.catalog.dimension, common).await?;
    }
    group.exchange_values(()).await?;
    let started_at = Instant::now();
    upload_points(&workload).await?;
    group.exchange_values(()).await?;
    let uploaded_at = Instant::now();
    eprintln!("Uploaded in {:.1?}", uploaded_at - started_at);
    if partition.index > 0 {
        return Ok((workload, None));
    }
    let green_at = wait_until_green(&deployment.admins).await?;
    eprintln!("Green after {:.1?}", green_at - started_at);
    let times = IngestionTimes {
        upload_start: to_unix_seconds(started_at),
        upload_end: to_unix_seconds(uploaded_at),
        indexing_end: to_unix_seconds(green_at),
    };
    Ok((workload, Some(times)))
}

async fn measure_load(
    search_rate: u32,
    deployment: &Deployment,
    workload: &Arc<Workload>,
    group: &mut ClientGroup,
    report: &mut DistributedReport,
) -> Result<()> {
    let (options, partition, epoch) = (&report.options, workload.partition, group.epoch);
    let CommonOptions {
        collection,
        traffic,
        ..
    } = &options.common;
    let mix = TrafficMix {
        searches_per_second: ((u64::from(search_rate) + partition.index) / partition.count) as u32,
        filter_kinds: [FilterKind::None]
            .iter()
            .chain(&traffic.filters)
            .copied()
            .collect(),
        has_writes: !options.is_read_only,
        effort: SearchEffort {
            limit: traffic.limit.get(),
            hnsw_ef: traffic.hnsw_ef,
            oversampling: traffic.oversampling,
        },
    };
    let keys = [collection.seed, partition.index, report.loads.len() as u64];
    group.exchange_values(()).await?;
    let mut load = Load::start_traffic(workload.clone(), mix, create_rng(Stream::Requests, &keys));
    load.report_progress_for("warmup", traffic.warmup).await;
    let (started_at, status) = (Instant::now(), RefCell::default());
    let deadline = started_at + options.duration;
    let (end_sender, end_receiver) = oneshot::channel::<()>();
    let send_load = async {
        let wait_for_client_zero = async {
            end_receiver.await.ok();
            group.exchange_values(()).await
        };
        load.report_progress_until(&status, wait_for_client_zero)
            .await?;
        anyhow::Ok((Instant::now().min(deadline), load.stop_traffic().await))
    };
    let observe_cluster = async {
        if partition.index > 0 {
            drop(end_sender);
            return RedundancyHistory::default();
        }
        let end = EndCondition {
            deadline,
            recovery_duration: options.stop_after_recovery,
            sender: end_sender,
        };
        observe_redundancy(&deployment.admins, collection, end, &status).await
    };
    let (outcome, history) = tokio::join!(send_load, observe_cluster);
    let (ended_at, records) = outcome?;

    let clock_error = group.measure_clock_error().await?;
    let own_writes = workload.ledger.read().export_writes(epoch);
    let mut other_writes = group.exchange_values(own_writes).await?;
    other_writes.remove(partition.index as usize);
    let answers = records
        .iter()
        .flat_map(|record| &record.answer)
        .collect_vec();
    let (recall, violations) = {
        let mut ledger = workload.ledger.write();
        ledger.import_writes(other_writes.into_iter().flatten(), epoch, clock_error);
        let outcome = check_searches(&workload.catalog, &ledger, &workload.queries, &answers);
        ledger.discard_superseded_writes();
        outcome
    };
    let mut mean_recall = 0.0;
    let outcomes = group.exchange_values((answers.len(), recall.mean, violations));
    for (answer_count, recall, violations) in outcomes.await? {
        mean_recall += recall / partition.count as f64;
        report.checked_search_count += answer_count;
        report.violations.merge_violations(violations);
    }

    let samples = records
        .iter()
        .map(|record| record.sample.to_exported(epoch));
    let samples = group.gather_values(samples.collect_vec()).await?;
    let samples = (samples.into_iter().flatten())
        .map(|sample| Sample::from_exported(sample, epoch))
        .collect_vec();
    let transition_times = history
        .transition_times
        .into_iter()
        .filter(|&time| time < ended_at);
    let intervals = itertools::chain!([started_at], transition_times, [ended_at])
        .tuple_windows()
        .map(|(start, end)| start..end)
        .collect_vec();
    let samples_by_window = samples
        .iter()
        .into_group_map_by(|sample| sample.find_window(&intervals));
    let windows = intervals
        .iter()
        .enumerate()
        .filter_map(|(index, interval)| {
            Some(Window {
                is_redundant: index.is_multiple_of(2),
                start_unix_seconds: to_unix_seconds(interval.start),
                traffic: WindowSummary::from_samples(
                    samples_by_window.get(&Some(index))?,
                    interval,
                ),
            })
        });
    let whole_interval = started_at..ended_at;
    let measured_samples = samples_by_window
        .iter()
        .filter(|(index, _)| index.is_some());
    let measured_samples =
        Vec::from_iter(measured_samples.flat_map(|(_, samples)| samples).copied());
    let total = (!measured_samples.is_empty()).then(|| Window {
        is_redundant: intervals.len() == 1,
        start_unix_seconds: to_unix_seconds(started_at),
        traffic: WindowSummary::from_samples(&measured_samples, &whole_interval),
    });
    let transfer_intervals = &history.transfer_intervals;
    let transfer_samples =
        (samples.iter()).filter(|sample| sample.overlaps_any(transfer_intervals));
    report.loads.push(LoadReport {
        search_rate,
        recall: mean_recall,
        clock_error_ms: to_milliseconds(clock_error),
        max_transfer_count: history.max_transfer_count,
        collection_change_ms: history.collection_change_ms,
        windows: windows.collect(),
        total,
        during_transfers: (!transfer_intervals.is_empty())
            .then(|| TrafficSummary::from_samples(transfer_samples)),
    });
    Ok(())
}

impl Report for DistributedReport {
    fn check_success(&self) -> Result<()> {
        let violation_count = self.violations.get_total_count();
        ensure!(
            violation_count == 0,
            "the clients found {violation_count} violations"
        );
        Ok(())
    }
}

impl fmt::Display for DistributedReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for load in &self.loads {
            writeln!(
                formatter,
                "{} searches/s: recall {:.3}, clock error {} ms, up to {} transfers, collection changes {:.0?} ms",
                load.search_rate,
                load.recall,
                load.clock_error_ms,
                load.max_transfer_count,
                load.collection_change_ms
            )?;
            for Window {
                is_redundant,
                traffic,
                ..
            } in &load.windows
            {
                let state = if *is_redundant {
                    "redundant"
                } else {
                    "degraded"
                };
                let (seconds, searches) = (traffic.duration_seconds, &traffic.total.searches);
                writeln!(formatter, "  {state} for {seconds:.1} s: {}", traffic.total)?;
                if searches.error_count > 0 {
                    writeln!(
                        formatter,
                        "    {:.0} searches/s succeeded with p99 {:.1} ms, the others failed with p99 {:.1} ms",
                        (searches.request_count - searches.error_count) as f64 / seconds,
                        searches.success_p99_ms,
                        searches.failure_p99_ms
                    )?;
                }
                for (code, message) in &traffic.error_examples {
                    writeln!(formatter, "    {code}: {message}")?;
                }
            }
            if let Some(traffic) = &load.during_transfers {
                writeln!(formatter, "  during transfers: {traffic}")?;
            }
        }
        writeln!(
            formatter,
            "Checked     {} searches and {} points",
            self.checked_search_count, self.checked_point_count
        )?;
        write!(formatter, "Violations  {}", self.violations)
    }
}

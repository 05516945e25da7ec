//! The `rebuild` scenario: a node fails under load, and its replicas are rebuilt elsewhere.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::fmt;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_testkit::wait_until;
use serde::Serialize;
use tokio::sync::watch;

use crate::admin::{AdminClient, Placement};
use crate::benchmark::{Benchmark, Report, RunReport, WindowReport};
use crate::catalog::FilterKind;
use crate::deployment::{Deployment, POLL_INTERVAL};
use crate::load::TrafficMix;
use crate::options::{CommonOptions, System};
use crate::qdrant;
use crate::requests::SearchEffort;
use crate::statistics::to_milliseconds;

/// A parameter whose small changes cause no work in either system.
const CHANGED_PARAMETER: &str = "vacuum_min_vector_number";
const FIRST_CHANGED_VALUE: u64 = 1_001;
const CHANGE_INTERVAL: Duration = Duration::from_secs(10);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Fault {
    /// SIGKILL: the node's connections are reset
    Kill,
    /// SIGSTOP: the node's connections stay open and silent
    Pause,
}

#[derive(Clone, clap::Parser, Serialize)]
pub struct RebuildOptions {
    /// Searches per second, in equal shares without a filter and with each of --filters
    #[arg(long, default_value = "200")]
    search_rate: NonZeroU32,
    /// Duration of the window before the fault
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    steady_duration: Duration,
    /// How the node fails
    #[arg(long, value_enum, default_value = "kill")]
    fault: Fault,
    /// Index of the node that fails [default: the first node with the most replicas]
    #[arg(long = "failed-node")]
    failed_node_index: Option<usize>,
    /// Time from the fault until the rebuild may start
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    rebuild_delay: Duration,
    /// Time from the fault after which the run fails if redundancy is not restored
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    rebuild_timeout: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    pub common: CommonOptions,
}

impl RebuildOptions {
    fn validate_topology(&self) -> Result<()> {
        let node_count = self.common.deployment.node_count.get();
        let replication_factor = self.common.collection.replication_factor.get();
        ensure!(
            self.common.deployment.binary_path.is_some(),
            "this scenario stops a process, so it requires --binary"
        );
        ensure!(
            (2..node_count).contains(&replication_factor),
            "--replication-factor is {replication_factor}, expected at least 2 and less than --nodes {node_count}"
        );
        if let Some(index) = self.failed_node_index {
            ensure!(
                index < node_count,
                "--failed-node is {index}, expected less than --nodes {node_count}"
            );
        }
        Ok(())
    }
}

/// The traffic of one node's throttled disk from the fault until full redundancy.
#[derive(Serialize)]
struct DiskReport {
    read_bytes: u64,
    written_bytes: u64,
}

#[derive(Serialize)]
pub struct RebuildReport {
    options: RebuildOptions,
    #[serde(flatten)]
    run: RunReport,
    effort: SearchEffort,
    failed_node_index: usize,
    lost_replica_count: usize,
    /// From the fault, including the rebuild delay. Infinite after a timeout.
    seconds_until_redundancy: f64,
    search_p99_ratio: f64,
    /// For each collection change, the time until all live nodes showed it. Infinite if it failed.
    collection_change_ms: Vec<f64>,
    disks: Vec<DiskReport>,
    steady: WindowReport,
    rebuild: WindowReport,
}

pub async fn measure_rebuild(options: &RebuildOptions) -> Result<RebuildReport> {
    options.validate_topology()?;
    let mut common = options.common.clone();
    if common.deployment.system == System::Liveshard {
        common.deployment.server_arguments.push(format!(
            "--rebuild-delay={}ms",
            options.rebuild_delay.as_millis()
        ));
    }
    let filter_kinds = [&[FilterKind::None], &common.traffic.filters[..]].concat();
    let mut benchmark = Benchmark::from_options(common).await?;
    let effort = benchmark.select_effort(&filter_kinds).await?;

    let mut live_admins = benchmark.deployment.admins.clone();
    let placements = try_join_all(live_admins.iter().map(AdminClient::get_placement)).await?;
    let count_replicas = |placement: &Placement| placement.count_peer_replicas(placement.peer_id);
    let failed_node_index = options
        .failed_node_index
        .or(placements
            .iter()
            .position_min_by_key(|placement| Reverse(count_replicas(placement))))
        .expect("the cluster has nodes");
    let failed_peer_id = placements[failed_node_index].peer_id;
    live_admins.remove(failed_node_index);

    let searches_per_second = options.search_rate.get();
    let mut load = benchmark
        .start_load(TrafficMix {
            searches_per_second,
            filter_kinds,
            has_writes: true,
            effort,
        })
        .await?;
    let started_at = Instant::now();
    load.report_progress_for("steady", options.steady_duration)
        .await;

    let deployment = &mut benchmark.deployment;
    let traffic_before = deployment.list_disk_traffic();
    let failed_at = Instant::now();
    inject_fault(deployment, failed_node_index, options.fault)?;
    let status = RefCell::default();
    let (transfer_sender, transfer_receiver) = watch::channel(false);
    let monitor = RebuildMonitor {
        options,
        admin: &live_admins[0],
        failed_peer_id,
        failed_at,
        status: &status,
        transfer_sender,
    };
    let rebuild = async {
        tokio::join!(
            monitor.wait_for_redundancy(deployment),
            measure_collection_changes(&live_admins, transfer_receiver)
        )
    };
    let (restored_at, collection_change_ms) = load.report_progress_until(&status, rebuild).await;
    let restored_at = restored_at?;
    let disks = std::iter::zip(traffic_before, deployment.list_disk_traffic())
        .map(|(before, after)| DiskReport {
            read_bytes: after.read_bytes - before.read_bytes,
            written_bytes: after.written_bytes - before.written_bytes,
        })
        .collect();

    let windows = [
        started_at..failed_at,
        failed_at..restored_at.unwrap_or_else(Instant::now),
    ];
    let [steady, rebuild] = benchmark.evaluate_load(load, windows).await?;
    Ok(RebuildReport {
        options: options.clone(),
        run: benchmark.finish_run().await?,
        effort,
        failed_node_index,
        lost_replica_count: count_replicas(&placements[failed_node_index]),
        seconds_until_redundancy: restored_at
            .map_or(f64::INFINITY, |at| (at - failed_at).as_secs_f64()),
        search_p99_ratio: rebuild.traffic.total.searches.p99_ms
            / steady.traffic.total.searches.p99_ms,
        collection_change_ms,
        disks,
        steady,
        rebuild,
    })
}

fn inject_fault(deployment: &mut Deployment, node_index: usize, fault: Fault) -> Result<()> {
    let cluster = deployment
        .cluster
        .as_mut()
        .expect("the options name a binary");
    let node = &mut cluster.get_nodes_mut()[node_index];
    match fault {
        Fault::Kill => {
            eprintln!("Killing node {node_index} with SIGKILL");
            node.kill_process();
            Ok(())
        }
        Fault::Pause => {
            eprintln!("Pausing node {node_index} with SIGSTOP");
            node.pause_process()
        }
    }
}

struct RebuildMonitor<'a> {
    options: &'a RebuildOptions,
    admin: &'a AdminClient,
    failed_peer_id: u64,
    failed_at: Instant,
    status: &'a RefCell<String>,
    /// Whether a transfer is running. Dropped when the rebuild ends.
    transfer_sender: watch::Sender<bool>,
}

impl RebuildMonitor<'_> {
    /// Returns the time at which redundancy was restored, or `None` after the rebuild timeout.
    async fn wait_for_redundancy(self, deployment: &mut Deployment) -> Result<Option<Instant>> {
        while self.failed_at.elapsed() < self.options.rebuild_timeout {
            deployment.check_processes()?;
            match self.poll_redundancy().await {
                Ok(true) => return Ok(Some(Instant::now())),
                Ok(false) => {}
                Err(error) => eprintln!("{error:#}"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    async fn poll_redundancy(&self) -> Result<bool> {
        let CommonOptions {
            collection,
            deployment,
            ..
        } = &self.options.common;
        let replication_factor = collection.replication_factor.get();
        let placement = self.admin.get_placement().await?;
        let active_counts = placement
            .iter_replicas()
            .filter(|replica| replica.is_active() && replica.peer_id != self.failed_peer_id)
            .counts_by(|replica| replica.shard_id);
        let missing_count: usize = (0..collection.shard_count.get())
            .map(|shard_id| {
                replication_factor.saturating_sub(*active_counts.get(&shard_id).unwrap_or(&0))
            })
            .sum();
        let transfers = &placement.shard_transfers;
        self.transfer_sender.send_replace(!transfers.is_empty());
        let progress = transfers.iter().find_map(|transfer| {
            Some(format!(
                " (shard {}: {})",
                transfer.shard_id,
                transfer.comment.as_ref()?
            ))
        });
        self.status.replace(format!(
            "{missing_count} replicas missing, {} transfers{}",
            transfers.len(),
            progress.unwrap_or_default()
        ));

        if deployment.system == System::Qdrant
            && self.failed_at.elapsed() >= self.options.rebuild_delay
        {
            qdrant::advance_repair(
                self.admin,
                &placement,
                self.failed_peer_id,
                replication_factor,
            )
            .await?;
        }
        Ok(missing_count == 0 && transfers.is_empty())
    }
}

/// Changes the collection when the first transfer starts, and then periodically until the rebuild
/// ends. Returns the propagation time of each change in milliseconds.
async fn measure_collection_changes(
    admins: &[AdminClient],
    mut transfer_receiver: watch::Receiver<bool>,
) -> Vec<f64> {
    let mut durations_ms = Vec::new();
    let mut next_change_at = Instant::now();
    while transfer_receiver.changed().await.is_ok() {
        let started_at = Instant::now();
        if !*transfer_receiver.borrow() || started_at < next_change_at {
            continue;
        }
        next_change_at = started_at + CHANGE_INTERVAL;
        durations_ms.push(
            match apply_collection_change(admins, durations_ms.len()).await {
                Ok(()) => to_milliseconds(started_at.elapsed()),
                Err(error) => {
                    eprintln!("collection change failed: {error:#}");
                    f64::INFINITY
                }
            },
        );
    }
    durations_ms
}

/// Sends a change through one node, and returns when all nodes show it.
async fn apply_collection_change(admins: &[AdminClient], change_index: usize) -> Result<()> {
    let value = FIRST_CHANGED_VALUE + change_index as u64;
    admins[change_index % admins.len()]
        .set_optimizer_parameter(CHANGED_PARAMETER, value)
        .await?;
    let description = format!("{CHANGED_PARAMETER} to be {value}");
    let waits = admins.iter().map(|admin| {
        wait_until(
            &description,
            CHANGE_TIMEOUT,
            CHANGE_POLL_INTERVAL,
            async move || {
                Ok(
                    admin.get_collection_info().await?["config"]["optimizer_config"]
                        [CHANGED_PARAMETER]
                        == value,
                )
            },
        )
    });
    try_join_all(waits).await.map(drop)
}

impl RebuildReport {
    pub fn get_failed_request_count(&self) -> usize {
        let failed_changes = self
            .collection_change_ms
            .iter()
            .filter(|duration| duration.is_infinite());
        self.run.failed_request_count + failed_changes.count()
    }
}

impl Report for RebuildReport {
    fn check_success(&self) -> Result<()> {
        self.run.check_violations()?;
        ensure!(
            self.seconds_until_redundancy.is_finite(),
            "redundancy was not restored within {:?}",
            self.options.rebuild_timeout
        );
        Ok(())
    }
}

impl fmt::Display for RebuildReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (steady, rebuild) = (&self.steady.traffic, &self.rebuild.traffic);
        writeln!(formatter, "Before the fault     {}", self.steady)?;
        writeln!(formatter, "Fault to redundancy  {}", self.rebuild)?;
        writeln!(
            formatter,
            "Search p99 ratio     {:.2}x",
            self.search_p99_ratio
        )?;
        writeln!(
            formatter,
            "Worst 1-second p99   {:.1} ms ({:.1} ms before the fault)",
            rebuild.worst_second_search_p99_ms, steady.worst_second_search_p99_ms
        )?;
        writeln!(
            formatter,
            "Longest stall        {:.1} ms ({:.1} ms before the fault)",
            rebuild.longest_search_stall_ms, steady.longest_search_stall_ms
        )?;
        writeln!(
            formatter,
            "Time to redundancy   {:.1} s for the {} replicas of node {}",
            self.seconds_until_redundancy, self.lost_replica_count, self.failed_node_index
        )?;
        if let Some(slowest_ms) = self.collection_change_ms.iter().copied().reduce(f64::max) {
            let change_count = self.collection_change_ms.len();
            writeln!(
                formatter,
                "Collection change    on all live nodes in {slowest_ms:.1} ms (slowest of {change_count})"
            )?;
        }
        write!(formatter, "{}", self.run)
    }
}

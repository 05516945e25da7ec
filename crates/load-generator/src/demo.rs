//! The scenario of `liveshard demo`: kills one node of a temporary cluster under load, and
//! measures until its replicas are rebuilt.

use std::cell::RefCell;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use liveshard_local_cluster::{
    ClusterOptions, LiveshardLauncher, LocalCluster, LocalNode, wait_until,
};
use tempfile::TempDir;

use crate::admin::{POLL_INTERVAL, connect_to_nodes, find_fullest_node, list_placements};
use crate::catalog::FilterKind;
use crate::changes::CollectionChanger;
use crate::client::Client;
use crate::ingest::{create_collection, ingest_catalog};
use crate::options::{CollectionOptions, TrafficOptions};
use crate::reports::{RunReport, WindowReport, write_slowest_change, write_worst_moments};
use crate::requests::SearchEffort;
use crate::run::{CheckedRun, prepare_workload};
use crate::workload::TrafficMix;

const REBUILD_TIMEOUT: Duration = Duration::from_secs(300);

/// Parsed from arguments, so that the workload has the defaults of the benchmark.
#[derive(clap::Parser)]
pub struct DemoOptions {
    #[arg(long = "nodes")]
    node_count: usize,
    #[arg(long = "search-rate")]
    searches_per_second: u32,
    #[arg(long, value_parser = humantime::parse_duration)]
    steady_duration: Duration,
    #[command(flatten)]
    collection: CollectionOptions,
    #[command(flatten)]
    traffic: TrafficOptions,
}

pub struct DemoReport {
    steady: WindowReport,
    rebuild: WindowReport,
    collection_change_ms: Vec<f64>,
    run: RunReport,
}

impl DemoReport {
    /// Returns an error if a request failed or an answer was wrong.
    pub fn check_success(&self) -> Result<()> {
        self.run.check_violations()?;
        let failure_count = self.run.count_failures(&self.collection_change_ms);
        ensure!(
            failure_count == 0,
            "{failure_count} requests failed, expected 0"
        );
        Ok(())
    }
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (steady, rebuild) = (&self.steady.traffic, &self.rebuild.traffic);
        let p99_ratio = rebuild.total.searches.p99_ms / steady.total.searches.p99_ms;
        writeln!(formatter, "Before the fault     {}", self.steady)?;
        writeln!(formatter, "Fault to redundancy  {}", self.rebuild)?;
        writeln!(formatter, "Search p99 ratio     {p99_ratio:.2}x")?;
        write_worst_moments(formatter, steady, rebuild)?;
        writeln!(
            formatter,
            "Time to redundancy   {:.1} s",
            rebuild.duration_seconds
        )?;
        write_slowest_change(formatter, &self.collection_change_ms)?;
        write!(formatter, "{}", self.run)
    }
}

pub async fn measure_node_kill(
    launcher: LiveshardLauncher,
    options: &DemoOptions,
) -> Result<DemoReport> {
    let directory = TempDir::with_prefix("liveshard-")?;
    eprintln!(
        "Starting {} nodes in {}",
        options.node_count,
        directory.path().display()
    );
    let cluster_options = ClusterOptions::new(directory.path(), options.node_count);
    let mut cluster = LocalCluster::start_nodes(Arc::new(launcher), cluster_options).await?;
    let report = run_workload(&mut cluster, options).await;
    // A crashed node is the likely cause of any other error.
    cluster.check_processes()?;
    report
}

async fn run_workload(cluster: &mut LocalCluster, options: &DemoOptions) -> Result<DemoReport> {
    let (collection, traffic) = (&options.collection, &options.traffic);
    let admins = connect_to_nodes(cluster.get_nodes(), None).await?;
    let grpc_urls = cluster.get_nodes().iter().map(LocalNode::get_grpc_url);
    let client = Client::new(&grpc_urls.collect_vec(), None, 0)?;
    let workload = prepare_workload(collection, traffic, client).await?;
    let dimension = workload.catalog.dimension;
    create_collection(
        &admins[0],
        dimension,
        collection,
        traffic,
        Default::default(),
    )
    .await?;
    let ingest = ingest_catalog(&admins, &workload, async { Ok(()) }).await?;

    let mut run = CheckedRun::new(workload, collection.seed, ingest);
    let mix = TrafficMix {
        searches_per_second: options.searches_per_second,
        filter_kinds: [&[FilterKind::None], &traffic.filters[..]].concat(),
        has_writes: true,
        effort: SearchEffort::from_options(traffic),
    };
    let placements = list_placements(&admins).await?;
    let failed_index = find_fullest_node(&placements);
    let mut load = run.start_load(mix, traffic.warmup).await;
    let started_at = Instant::now();
    load.report_progress_for("steady", options.steady_duration)
        .await;

    let changer = CollectionChanger::new(&admins);
    changer.live_admins.lock().await.remove(&failed_index);
    let live_admin = &admins[(failed_index + 1) % admins.len()];
    let failed_peer_ids = [placements[failed_index].peer_id];
    let status = RefCell::default();
    eprintln!("Killing node {failed_index} with SIGKILL");
    let failed_at = Instant::now();
    cluster.get_nodes_mut()[failed_index].kill_process();
    let is_redundant = async || {
        cluster.check_processes()?;
        let placement = live_admin.get_placement().await?;
        if !placement.shard_transfers.is_empty() {
            changer.work_started.notify_one();
        }
        let missing_count = placement.count_missing_replicas(collection, &failed_peer_ids);
        status.replace(placement.format_progress(missing_count));
        Ok(missing_count == 0 && placement.shard_transfers.is_empty())
    };
    let rebuild = async {
        wait_until(
            "full redundancy",
            REBUILD_TIMEOUT,
            POLL_INTERVAL,
            is_redundant,
        )
        .await?;
        anyhow::Ok(Instant::now())
    };
    let (ended_at, collection_change_ms) = load
        .report_progress_until(&status, changer.measure_changes_during(rebuild))
        .await;

    let windows = [started_at..failed_at, failed_at..ended_at?];
    let records = run.stop_load(load).await;
    let [steady, rebuild] = run.evaluate_records(&records, windows);
    run.verify_points().await?;
    Ok(DemoReport {
        steady,
        rebuild,
        collection_change_ms,
        run: run.report,
    })
}

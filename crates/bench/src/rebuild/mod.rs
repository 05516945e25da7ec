//! The `rebuild` scenario: a fault or an operation under load, measured until the cluster has
//! full redundancy again.

pub(crate) mod changes;
mod faults;
mod monitor;
mod options;
mod report;

use std::cell::RefCell;
use std::time::Instant;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use self::changes::CollectionChanger;
use self::faults::{FaultPlan, grow_collection};
use self::monitor::RebuildMonitor;
use self::options::Fault;
pub use self::options::RebuildOptions;
pub use self::report::RebuildReport;
use self::report::{DiskReport, TargetReport, find_slowest_cutover_write_ms};
use crate::benchmark::Benchmark;
use crate::catalog::FilterKind;
use crate::load::TrafficMix;
use crate::options::System;

pub async fn measure_rebuild(options: &RebuildOptions) -> Result<RebuildReport> {
    options.validate_options()?;
    let mut common = options.common.clone();
    let backup_directory =
        TempDir::with_prefix_in("liveshard-backups-", &common.deployment.work_directory)?;
    let server_arguments = &mut common.deployment.server_arguments;
    if common.deployment.system == System::Liveshard {
        server_arguments.push(format!(
            "--rebuild-delay={}ms",
            options.rebuild_delay.as_millis()
        ));
    }
    if options.fault == Fault::RestoreBackup {
        server_arguments.push(format!(
            "--backup-store={}",
            backup_directory.path().display()
        ));
    }
    let mut filter_kinds = common.traffic.filters.clone();
    // An unfiltered search could return the added points, which the checker does not know.
    if options.fault != Fault::Retrain {
        filter_kinds.insert(0, FilterKind::None);
    }
    let mut benchmark = Benchmark::from_options(common).await?;
    let effort = benchmark.select_effort(&filter_kinds).await?;
    let plan = FaultPlan::prepare_fault(options, &mut benchmark.deployment).await?;
    let changer = CollectionChanger::new(&benchmark.deployment.admins);
    let status = RefCell::default();
    let mut monitor =
        RebuildMonitor::new(options, &benchmark.deployment, &changer, &status).await?;

    let mut load = benchmark
        .start_load(TrafficMix {
            searches_per_second: options.search_rate.get(),
            filter_kinds,
            has_writes: true,
            effort,
        })
        .await?;
    let (started_at, traffic) = (Instant::now(), benchmark.deployment.list_disk_traffic());
    load.report_progress_for("steady", options.steady_duration)
        .await;
    let steady_window = started_at..Instant::now();
    let steady_disks = DiskReport::list_traffic_since(&traffic, &benchmark.deployment);
    if options.fault == Fault::Retrain {
        load.report_progress_until(
            &RefCell::new("adding points".into()),
            grow_collection(&benchmark),
        )
        .await?;
    }

    let deployment = &mut benchmark.deployment;
    let cpu_times = deployment.list_cpu_times()?;
    let (traffic, failed_at) = (deployment.list_disk_traffic(), Instant::now());
    let rebuild = async {
        let recovery = plan.run_fault(deployment, &mut monitor);
        let result = tokio::time::timeout(options.rebuild_timeout, recovery).await;
        (result.ok(), Instant::now())
    };
    let ((result, ended_at), collection_change_ms) = load
        .report_progress_until(&status, changer.measure_changes_during(rebuild))
        .await;
    let is_restored = result.transpose()?.is_some();
    ensure!(
        !is_restored || monitor.pending_fault.is_none(),
        "the transfers ended before --transfer-fault-delay {:?}",
        options.transfer_fault_delay
    );
    let max_cpu_seconds = std::iter::zip(cpu_times, deployment.list_cpu_times()?)
        .map(|(before, after)| after.saturating_sub(before).as_secs_f64())
        .fold(0.0, f64::max);
    let disks = DiskReport::list_traffic_since(&traffic, deployment);

    let [steady, rebuild] = benchmark
        .evaluate_load(load, [steady_window, failed_at..ended_at])
        .await?;
    let (before, after) = (&steady.traffic, &rebuild.traffic);
    let targets = monitor.targets.iter().map(|(&node_index, history)| {
        let disk = steady_disks.get(node_index).zip(disks.get(node_index));
        TargetReport::new(options, node_index, history, disk, [before, after])
    });
    let seconds_after_failover = after.timeline.iter().skip(options.get_failover_seconds());
    Ok(RebuildReport {
        options: options.clone(),
        run: benchmark.finish_run().await?,
        effort,
        seconds_until_redundancy: if is_restored {
            after.duration_seconds
        } else {
            f64::INFINITY
        },
        search_p99_ratio: after.total.searches.p99_ms / before.total.searches.p99_ms,
        write_p99_ratio: after.total.writes.p99_ms / before.total.writes.p99_ms,
        worst_second_after_failover_ms: seconds_after_failover
            .map(|second| second.searches.p99_ms)
            .fold(0.0, f64::max),
        slowest_cutover_write_ms: find_slowest_cutover_write_ms(
            after,
            failed_at,
            &monitor.cutover_intervals,
        ),
        max_concurrent_transfer_count: monitor.max_transfer_count,
        busiest_node_cpus: (options.fault != Fault::RollingRestart)
            .then_some(max_cpu_seconds / after.duration_seconds),
        collection_change_ms,
        targets: targets.collect(),
        steady_disks,
        disks,
        steady,
        rebuild,
    })
}

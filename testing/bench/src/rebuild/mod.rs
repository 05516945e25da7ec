//! The `rebuild` scenario: a fault or an operation under load, measured until the cluster has
//! full redundancy again.

mod alternation;
mod baseline;
mod capacity;
mod faults;
mod monitor;
mod options;
mod report;
mod unmoved_collection;

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use liveshard_load_generator::catalog::FilterKind;
use liveshard_load_generator::changes::CollectionChanger;
use liveshard_load_generator::statistics::TrafficSummary;
use liveshard_load_generator::workload::{Record, TrafficMix};
use tempfile::TempDir;

use self::baseline::Baseline;
use self::capacity::measure_capacity;
use self::faults::{FaultPlan, grow_collection};
use self::monitor::RebuildMonitor;
use self::options::Fault;
pub use self::options::RebuildOptions;
pub use self::report::RebuildReport;
use self::report::{DiskReport, PhaseReports, TargetReport};
use self::unmoved_collection::UnmovedCollection;
use crate::benchmark::Benchmark;
use crate::options::System;
use crate::write_probe::WriteProbe;

pub async fn measure_rebuild(options: &RebuildOptions) -> Result<RebuildReport> {
    options.validate_options()?;
    let mut common = options.common.clone();
    let backup_directory =
        TempDir::with_prefix_in("liveshard-backups-", &common.deployment.work_directory)?;
    common.deployment.can_drop_packets = options.fault == Fault::DropPackets;
    let server_arguments = &mut common.deployment.server_arguments;
    if common.deployment.system == System::Liveshard {
        server_arguments.push(format!(
            "--rebuild-delay={}ms",
            options.rebuild_delay.as_millis()
        ));
    }
    if options.rebuilds_from_backup {
        server_arguments.push("--rebuild-from-backup".into());
    }
    if options.fault == Fault::RestoreBackup || options.rebuilds_from_backup {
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
    let mut unmoved_collection = None;
    if let Some(point_count) = options.unmoved_point_count {
        let creation =
            UnmovedCollection::create_collection(options, &mut benchmark.deployment, point_count);
        unmoved_collection = Some(creation.await?);
    }
    let effort = benchmark.select_effort(&filter_kinds).await?;
    let mut mix = TrafficMix {
        searches_per_second: options.search_rate.get(),
        filter_kinds,
        has_writes: true,
        effort,
    };
    let mut capacity_searches_per_second = None;
    if let Some(load_percent) = options.load_percent {
        let capacity = measure_capacity(&mut benchmark, &mix).await?;
        mix.searches_per_second = (capacity * f64::from(load_percent) / 100.0).ceil() as u32;
        capacity_searches_per_second = Some(capacity);
    }
    let mut before_backup = None;
    if options.fault == Fault::RestoreBackup {
        let mut load = benchmark.start_load(mix.clone()).await?;
        let started_at = Instant::now();
        load.report_progress_for("before the backup", options.steady_duration)
            .await;
        let [window] = benchmark
            .evaluate_load(load, [started_at..Instant::now()])
            .await?;
        before_backup = Some(window.traffic.total);
    }
    let plan = FaultPlan::prepare_fault(options, &mut benchmark.deployment).await?;
    let changer = CollectionChanger::new(&benchmark.deployment.admins);
    let status = RefCell::default();
    let mut monitor =
        RebuildMonitor::new(options, &benchmark.deployment, &changer, &status).await?;

    let unmoved_load = match &mut unmoved_collection {
        Some(collection) => Some(collection.start_load(&mix).await),
        None => None,
    };
    let mut load = benchmark.start_load(mix.clone()).await?;
    let write_probe = options.has_write_probe.then(|| {
        let common = &options.common;
        WriteProbe::start_probes(
            benchmark.workload.clone(),
            common.collection.shard_count.get(),
            common.traffic.request_timeout,
        )
    });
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

    load.report_progress_for("recovered", options.recovered_duration)
        .await;
    let write_probe = match write_probe {
        Some(probe) => Some(probe.stop_probes(&monitor.cutover_intervals).await?),
        None => None,
    };

    let records = benchmark.stop_load(load).await?;
    let windows = [steady_window, failed_at..ended_at];
    let recovered_window = ended_at..ended_at + options.recovered_duration;
    let mut unmoved_report = None;
    if let Some((collection, load)) = unmoved_collection.zip(unmoved_load) {
        let evaluation = collection.evaluate_load(
            load,
            windows.clone(),
            recovered_window.clone(),
            &mut benchmark.run.report,
        );
        unmoved_report = Some(evaluation.await?);
    }
    let failover_end = failed_at + Duration::from_secs(options.get_failover_seconds() as u64);
    let first_transfer_at = monitor.first_transfer_at.unwrap_or(failed_at);
    let summarize_phase = |interval| summarize_intervals(&records, &[interval]);
    let phases = PhaseReports {
        before_backup,
        control: summarize_phase(failover_end..first_transfer_at)
            .filter(|_| failover_end > failed_at),
        transfers: summarize_phase(first_transfer_at..ended_at),
        running: summarize_intervals(&records, &monitor.alternation.running_intervals),
        paused: summarize_intervals(&records, &monitor.alternation.paused_intervals),
        cutovers: summarize_intervals(&records, &monitor.cutover_intervals),
        recovered: summarize_phase(recovered_window),
    };
    let [steady, rebuild] = benchmark.evaluate_records(&records, windows);
    let (before, after) = (&steady.traffic, &rebuild.traffic);
    let baseline = Baseline::from_windows(&before.total, &phases);
    let targets = monitor.targets.iter().map(|(&node_index, history)| {
        let disk = steady_disks.get(node_index).zip(disks.get(node_index));
        TargetReport::new(options, node_index, history, disk, [before, after])
    });
    let seconds_after_failover = after.timeline.iter().skip(options.get_failover_seconds());
    Ok(RebuildReport {
        options: options.clone(),
        run: benchmark.finish_run().await?,
        effort,
        capacity_searches_per_second,
        searches_per_second: mix.searches_per_second,
        seconds_until_redundancy: if is_restored {
            after.duration_seconds
        } else {
            f64::INFINITY
        },
        search_p99_ratio: after.total.searches.p99_ms / baseline.search_p99_ms,
        write_p99_ratio: after.total.writes.p99_ms / baseline.write_p99_ms,
        baseline,
        worst_second_after_failover_ms: seconds_after_failover
            .map(|second| second.searches.p99_ms)
            .fold(0.0, f64::max),
        phases,
        write_probe,
        unmoved_collection: unmoved_report,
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

fn summarize_intervals(records: &[Record], intervals: &[Range<Instant>]) -> Option<TrafficSummary> {
    intervals.iter().find(|interval| !interval.is_empty())?;
    let samples = records.iter().map(|record| &record.sample);
    Some(TrafficSummary::from_samples(
        samples.filter(|sample| sample.overlaps_any(intervals)),
    ))
}

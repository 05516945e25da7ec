//! Client histories of real processes under faults. The ignored test requires root.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::time::Duration;

use anyhow::{Context, Result};
use liveshard_process_faults::{Fault, FaultOptions, WorkloadOptions, run_faults};
use liveshard_testkit::DiskSpeed;

const PROCESS_FAULTS: [Fault; 8] = [
    Fault::Kill { node_count: 1 },
    Fault::Partition,
    Fault::Pause { node_count: 2 },
    Fault::EmptyDisk,
    Fault::OneWayPartition,
    Fault::Terminate,
    Fault::OldDisk,
    Fault::Kill { node_count: 5 },
];

async fn check_faults(
    faults: Vec<Fault>,
    disk_speed: Option<DiskSpeed>,
    split_count: u32,
    restores_to_time: bool,
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = FaultOptions {
        binary_path: env!("CARGO_BIN_EXE_liveshard").into(),
        directory: directory.path().into(),
        faults,
        disk_speed,
        restores_to_time,
        workload: WorkloadOptions {
            shard_count: 4 >> split_count,
            split_count,
            initial_point_count: if disk_speed.is_some() { 30_000 } else { 2_000 },
            request_interval: Duration::from_millis(40),
        },
    };
    let report = run_faults(options)
        .await
        .inspect(|report| println!("{report}"));
    report
        .and_then(|report| report.check_violations())
        .with_context(|| format!("the logs are in {}", directory.keep().display()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_under_process_and_network_faults() -> Result<()> {
    check_faults(PROCESS_FAULTS.to_vec(), None, 0, false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_during_splits() -> Result<()> {
    let [kill, kill_all] = [1, 5].map(|node_count| Fault::Kill { node_count });
    check_faults(
        vec![
            kill,
            Fault::Pause { node_count: 2 },
            kill_all,
            Fault::Partition,
        ],
        None,
        2,
        false,
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_to_a_time_have_exactly_the_earlier_writes() -> Result<()> {
    let faults = [0, 1, 3, 7].map(|index| PROCESS_FAULTS[index]);
    check_faults(faults.to_vec(), None, 1, true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root"]
async fn guarantees_hold_under_power_loss_on_throttled_disks() -> Result<()> {
    let power_losses = [1, 5, 2, 3].map(|node_count| Fault::PowerLoss { node_count });
    let faults = power_losses.into_iter().cycle().zip(PROCESS_FAULTS);
    let disk_speed = DiskSpeed {
        bytes_per_second: 20 << 20,
        operations_per_second: 3_000,
    };
    check_faults(
        faults.flat_map(<[_; 2]>::from).collect(),
        Some(disk_speed),
        0,
        false,
    )
    .await
}

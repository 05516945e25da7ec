//! A rolling upgrade of real processes from release 0.3.0, which `tools/build-previous-release` builds.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::time::Duration;

use anyhow::{Context, Result};
use liveshard_model::ClusterVersion;
use liveshard_process_faults::{UpgradeOptions, WorkloadOptions, run_upgrade};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_PREVIOUS_BINARY"]
async fn no_request_fails_during_a_rolling_upgrade() -> Result<()> {
    let previous_binary_path = std::env::var_os("LIVESHARD_PREVIOUS_BINARY")
        .context("LIVESHARD_PREVIOUS_BINARY is not set")?
        .into();
    let directory = tempfile::tempdir()?;
    let options = UpgradeOptions {
        previous_binary_path,
        binary_path: env!("CARGO_BIN_EXE_liveshard").into(),
        cluster_version: ClusterVersion::LATEST.0,
        workload: WorkloadOptions {
            shard_count: 4,
            initial_point_count: 3_000,
            request_interval: Duration::from_millis(20),
        },
    };
    let report = run_upgrade(directory.path(), options).await;
    report
        .inspect(|report| println!("{report}"))
        .and_then(|report| report.check_violations().and(report.check_no_failures()))
        .with_context(|| format!("the logs are in {}", directory.keep().display()))
}

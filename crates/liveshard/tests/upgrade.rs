//! Upgrades of real processes. `tools/build-previous-release` builds the earlier releases.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{fs, path::PathBuf, process::Command, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use liveshard_model::ClusterVersion;
use liveshard_process_faults::{
    UpgradeOptions, WorkloadOptions, count_changed_searches, run_upgrade,
};
use liveshard_testkit::{
    ClusterOptions, EnvironmentOptions, FaultCluster, LiveshardLauncher, wait_until,
};
use serde_json::{Value, json};

fn get_release_binary_path(version: &str) -> Result<PathBuf> {
    let name = format!("LIVESHARD_{}_BINARY", version.replace('.', "_"));
    let path = std::env::var_os(&name);
    Ok(path.with_context(|| format!("{name} is not set"))?.into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_0_3_0_BINARY"]
async fn no_request_fails_during_a_rolling_upgrade_from_0_3_0() -> Result<()> {
    check_rolling_upgrade("0.3.0").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_0_4_0_BINARY"]
async fn no_request_fails_during_a_rolling_upgrade_from_0_4_0() -> Result<()> {
    check_rolling_upgrade("0.4.0").await
}

async fn check_rolling_upgrade(previous_version: &str) -> Result<()> {
    let previous_binary_path = get_release_binary_path(previous_version)?;
    let directory = tempfile::tempdir()?;
    let options = UpgradeOptions {
        previous_binary_path,
        binary_path: env!("CARGO_BIN_EXE_liveshard").into(),
        cluster_version: ClusterVersion::LATEST.0,
        workload: WorkloadOptions {
            split_count: 0,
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_0_3_0_BINARY"]
async fn mixed_releases_return_the_same_hits_beside_0_3_0() -> Result<()> {
    check_hits_of_mixed_releases("0.3.0").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_0_4_0_BINARY"]
async fn mixed_releases_return_the_same_hits_beside_0_4_0() -> Result<()> {
    check_hits_of_mixed_releases("0.4.0").await
}

/// With other hits, the pages of one query repeat points when they reach replicas of both releases.
async fn check_hits_of_mixed_releases(previous_version: &str) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let previous_path = get_release_binary_path(previous_version)?;
    let binary_path = PathBuf::from(env!("CARGO_BIN_EXE_liveshard"));
    let (changed_count, search_count) =
        count_changed_searches(directory.path(), &previous_path, &binary_path).await?;
    assert_eq!(changed_count, 0, "of {search_count} searches");
    Ok(())
}

/// Release 0.1.0 was killed while it applied an entry that sets a payload of 30 kB on 100,000 points.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root and the memory cgroup controller"]
async fn entry_that_exhausted_the_memory_of_release_0_1_0_is_applied() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: env!("CARGO_BIN_EXE_liveshard").into(),
        extra_arguments: Vec::new(),
    });
    let options = ClusterOptions::new(directory.path(), 1);
    let environment_options = EnvironmentOptions {
        has_memory_cgroups: true,
        ..EnvironmentOptions::default()
    };
    let mut cluster =
        FaultCluster::start_nodes_in_environments(launcher, options, environment_options).await?;
    let node = &mut cluster.get_nodes_mut()[0];
    node.get_environment()
        .get_memory_cgroup()
        .context("the node has no cgroup")?
        .limit_memory(2 << 30)?;
    node.kill_process();
    let data_directory = &node.get_config().data_directory;
    fs::remove_dir_all(data_directory)?;
    fs::create_dir(data_directory)?;
    let archive_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/large_entry/0.1.0.tar.xz"
    );
    let mut command = Command::new("tar");
    command
        .args(["-xf", archive_path])
        .current_dir(data_directory);
    assert!(command.status()?.success());

    node.start_process()?;
    let client = reqwest::Client::builder().no_proxy().build()?;
    let url = format!("{}/collections/products/points/99999", node.get_http_url());
    let has_update = async || {
        node.check_process()?;
        let result = client.get(&url).send().await;
        let Ok(response) = result.and_then(|response| response.error_for_status()) else {
            return Ok(false);
        };
        let body: Value = response.json().await?;
        assert_eq!(
            body["result"]["payload"],
            json!({"text": "x".repeat(30_000)})
        );
        Ok(true)
    };
    wait_until(
        "a read",
        Duration::from_mins(10),
        Duration::from_secs(1),
        has_update,
    )
    .await
}

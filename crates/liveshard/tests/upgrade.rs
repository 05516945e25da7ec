//! Upgrades of real processes. `tools/build-previous-release` builds the older binaries.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{os::unix::fs::symlink, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use liveshard_model::ClusterVersion;
use liveshard_process_faults::{UpgradeOptions, WorkloadOptions, run_upgrade};
use liveshard_testkit::{ClusterOptions, LiveshardLauncher, LocalCluster, wait_until};
use reqwest::Method;
use serde_json::{Value, json};

const RELEASE_0_1_0_VARIABLE: &str = "LIVESHARD_PREVIOUS_BINARY";
const RELEASE_0_2_0_VARIABLE: &str = "LIVESHARD_0_2_0_BINARY";

fn get_binary_path(variable_name: &str) -> Result<PathBuf> {
    let path = std::env::var_os(variable_name);
    Ok(path
        .with_context(|| format!("{variable_name} is not set"))?
        .into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_PREVIOUS_BINARY"]
async fn no_request_fails_during_a_rolling_upgrade() -> Result<()> {
    check_rolling_upgrade(get_binary_path(RELEASE_0_1_0_VARIABLE)?).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_0_2_0_BINARY"]
async fn no_request_fails_during_a_rolling_upgrade_from_release_0_2_0() -> Result<()> {
    check_rolling_upgrade(get_binary_path(RELEASE_0_2_0_VARIABLE)?).await
}

async fn check_rolling_upgrade(previous_binary_path: PathBuf) -> Result<()> {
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires LIVESHARD_PREVIOUS_BINARY of 0.1.0, root and the memory cgroup controller"]
async fn entry_that_exhausted_the_memory_of_the_previous_release_is_applied() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let binary_path = directory.path().join("liveshard");
    symlink(get_binary_path(RELEASE_0_1_0_VARIABLE)?, &binary_path)?;
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: binary_path.clone(),
        extra_arguments: Vec::new(),
    });
    let options = ClusterOptions {
        has_memory_cgroups: true,
        ..ClusterOptions::new(directory.path(), 1)
    };
    let mut cluster = LocalCluster::start_nodes(launcher, options).await?;
    let node = &mut cluster.get_nodes_mut()[0];
    node.get_memory_cgroup()
        .context("the node has no cgroup")?
        .limit_memory(2 << 30)?;
    let (client, url) = (
        reqwest::Client::builder().no_proxy().build()?,
        node.get_http_url(),
    );
    let send_request = async |method, path: &str, body: Value| -> Result<Value> {
        let request = client.request(method, format!("{url}/collections/products{path}"));
        Ok(request
            .json(&body)
            .send()
            .await?
            .error_for_status()?
            .json()
            .await?)
    };
    let ids = Vec::from_iter(0..100_000);
    let vectors = json!({"size": 1, "distance": "Dot"});
    send_request(
        Method::PUT,
        "",
        json!({"vectors": vectors, "shard_number": 1}),
    )
    .await?;
    let batch = json!({"ids": ids, "vectors": vec![[1.0]; ids.len()]});
    send_request(Method::PUT, "/points", json!({"batch": batch})).await?;
    let payload = json!({"text": "x".repeat(30_000)});
    let update = json!({"points": ids, "payload": payload});
    assert!(
        send_request(Method::POST, "/points/payload", update)
            .await
            .is_err()
    );

    node.kill_process();
    std::fs::remove_file(&binary_path)?;
    symlink(env!("CARGO_BIN_EXE_liveshard"), &binary_path)?;
    node.start_process()?;
    let has_update = async || {
        node.check_process()?;
        let response = send_request(
            Method::POST,
            "/points",
            json!({"ids": [ids.last()], "with_payload": true}),
        )
        .await;
        Ok(response
            .inspect(|body| assert_eq!(body["result"][0]["payload"], payload))
            .is_ok())
    };
    wait_until(
        "a read",
        Duration::from_mins(10),
        Duration::from_secs(1),
        has_update,
    )
    .await
}

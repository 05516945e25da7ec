//! Upgrades a local cluster from the previous release, node by node, under the workload.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use liveshard_testkit::{
    ClusterOptions, Launcher, LiveshardLauncher, LocalCluster, LocalNode, NodeConfig,
};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::json;

use crate::{
    Report, Workload, WorkloadOptions, client::NodeClient, recorder::COLLECTION_PATH,
    retry::retry_until_success,
};

const SERVER_COUNT: usize = 5;
/// After each restart, each of these operations must succeed this many more times.
const STEP_SUCCESS_COUNTS: [(&str, u64); 5] = [
    ("upsert", 100),
    ("update by filter", 5),
    ("search", 10),
    ("move_shard", 1),
    ("scan of a restore", 1),
];

pub struct UpgradeOptions {
    pub previous_binary_path: PathBuf,
    pub binary_path: PathBuf,
    /// The highest cluster version of `binary_path`, which `previous_binary_path` lacks.
    pub cluster_version: u32,
    pub workload: WorkloadOptions,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Release {
    Previous,
    Current,
}

/// `directory` receives the data and the logs of the nodes.
pub async fn run_upgrade(directory: &Path, options: UpgradeOptions) -> Result<Report> {
    let launcher = ReleaseLauncher::new(&options.previous_binary_path, &options.binary_path);
    let launcher = Arc::new(launcher);
    let cluster_options = ClusterOptions::new(directory, SERVER_COUNT);
    let cluster = LocalCluster::start_nodes(launcher.clone(), cluster_options).await?;
    let urls = cluster.get_nodes().iter().map(LocalNode::get_http_url);
    let mut workload = Workload::create_collection(urls.collect(), options.workload).await?;
    for node in &mut workload.nodes {
        *node = node.with_long_timeout();
    }
    let index = json!({"field_name": "upsert_id", "field_schema": "integer"});
    (workload.choose_node())
        .send_request(Method::PUT, &format!("{COLLECTION_PATH}/index"), &index)
        .await?;
    let mut rollout = Rollout {
        cluster,
        launcher,
        cluster_version: options.cluster_version,
        workload: &workload,
    };
    let report = workload.run_during(rollout.upgrade_nodes()).await;
    rollout.cluster.check_processes()?;
    Ok(report)
}

pub(crate) struct ReleaseLauncher {
    previous_binary_path: PathBuf,
    binary_path: PathBuf,
    upgraded_indexes: Mutex<BTreeSet<usize>>,
}

impl ReleaseLauncher {
    /// All nodes start with the previous release.
    pub fn new(previous_binary_path: &Path, binary_path: &Path) -> Self {
        Self {
            previous_binary_path: previous_binary_path.into(),
            binary_path: binary_path.into(),
            upgraded_indexes: Mutex::default(),
        }
    }

    pub fn set_release(&self, index: usize, release: Release) {
        match release {
            Release::Previous => self.upgraded_indexes.lock().remove(&index),
            Release::Current => self.upgraded_indexes.lock().insert(index),
        };
    }
}

impl Launcher for ReleaseLauncher {
    fn build_command(&self, node: &NodeConfig, cluster_nodes: &[NodeConfig]) -> Command {
        let binary_path = match self.upgraded_indexes.lock().contains(&node.index) {
            true => self.binary_path.clone(),
            false => self.previous_binary_path.clone(),
        };
        let launcher = LiveshardLauncher {
            binary_path,
            extra_arguments: Vec::new(),
        };
        launcher.build_command(node, cluster_nodes)
    }
}

struct Rollout<'a> {
    cluster: LocalCluster,
    launcher: Arc<ReleaseLauncher>,
    cluster_version: u32,
    workload: &'a Workload,
}

impl Rollout<'_> {
    async fn upgrade_nodes(&mut self) -> Result<()> {
        for index in 1..SERVER_COUNT {
            self.restart_node(index, Release::Current).await?;
        }
        // While one node has the previous release, any other can return to it.
        self.restart_node(1, Release::Previous).await?;
        self.restart_node(0, Release::Current).await?;
        self.restart_node(1, Release::Current).await?;
        for node in &self.workload.nodes {
            wait_for_cluster_version(node, self.cluster_version).await?;
        }
        self.wait_for_requests().await?;
        self.check_downgrade_is_refused(2).await?;
        self.wait_for_requests().await
    }

    async fn restart_node(&mut self, index: usize, release: Release) -> Result<()> {
        let time_us = self.workload.recorder.get_time_us();
        println!("at {time_us} us: restarting node {index} with the release {release:?}");
        let suspension = self.workload.nodes[index].suspend_requests().await;
        self.stop_node(index).await?;
        self.start_node(index, release).await?;
        drop(suspension);
        self.wait_for_requests().await
    }

    async fn check_downgrade_is_refused(&mut self, index: usize) -> Result<()> {
        let _suspension = self.workload.nodes[index].suspend_requests().await;
        self.stop_node(index).await?;
        let result = self.start_node(index, Release::Previous).await;
        let error = result.err().context("the previous release started")?;
        ensure!(
            format!("{error:#}").contains("a newer release of liveshard wrote it"),
            error
        );
        self.start_node(index, Release::Current).await
    }

    async fn stop_node(&mut self, index: usize) -> Result<()> {
        let node = &mut self.cluster.get_nodes_mut()[index];
        let status = node.terminate_process().await?;
        ensure!(status.success(), "node {index} exited with {status}");
        Ok(())
    }

    async fn start_node(&mut self, index: usize, release: Release) -> Result<()> {
        self.launcher.set_release(index, release);
        let node = &mut self.cluster.get_nodes_mut()[index];
        node.start_process()?;
        node.wait_until_ready().await
    }

    async fn wait_for_requests(&mut self) -> Result<()> {
        let workload = self.workload;
        let expected_counts = STEP_SUCCESS_COUNTS
            .map(|(operation, count)| (operation, workload.get_success_count(operation) + count));
        let result = workload.wait_for_success_counts(&expected_counts).await;
        self.cluster.check_processes()?;
        result?;
        workload.wait_until_healthy().await
    }
}

async fn wait_for_cluster_version(node: &NodeClient, expected_version: u32) -> Result<()> {
    retry_until_success(|| async {
        let version = node.get_result("/cluster/overview").await?["cluster_version"].take();
        ensure!(
            version == expected_version,
            "{} has the cluster version {version}, expected {expected_version}",
            node.url
        );
        Ok(())
    })
    .await
}

//! Prepares and performs each kind of fault.

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use liveshard_load_generator::COLLECTION_NAME;
use liveshard_load_generator::admin::{Placement, find_fullest_node, list_placements};
use liveshard_load_generator::ingest::wait_until_green;
use liveshard_testkit::FaultNode;
use qdrant_client::qdrant::{PointStruct, UpsertPointsBuilder};
use reqwest::Method;
use serde_json::{Value, json};

use super::monitor::RebuildMonitor;
use super::options::{Fault, RebuildOptions};
use crate::benchmark::Benchmark;
use crate::deployment::Deployment;

const RESTORED_SHARD_ID: u32 = 0;
const GROWTH_BATCH_POINT_COUNT: u64 = 1_000;
/// The server retrains when a collection has doubled.
const MAX_GROWTH_FACTOR: u64 = 5;

pub enum FaultPlan {
    Kill(Vec<usize>),
    Pause(Vec<usize>),
    DropPackets(Vec<usize>),
    Drain(Vec<usize>),
    /// A request that returns when its restore has ended.
    Restore {
        node_index: usize,
        method: Method,
        path: String,
        body: Value,
    },
    RollingRestart,
    Retrain,
}

impl FaultPlan {
    /// Does the work that must not be measured: starts spare nodes, and takes a snapshot or backup.
    pub async fn prepare_fault(
        options: &RebuildOptions,
        deployment: &mut Deployment,
    ) -> Result<Self> {
        let placements = list_placements(&deployment.admins).await?;
        let failed_indexes = select_failed_nodes(options, deployment, &placements);
        let failed_node = deployment.get_node_mut(failed_indexes[0]);
        let rack = failed_node.get_config().rack.clone();
        deployment.add_spare_nodes(rack.as_deref()).await?;

        let admin = &deployment.admins[0];
        let create_copy = async |path_suffix: &str| {
            let result = admin
                .send_collection_request(Method::POST, path_suffix, None)
                .await?;
            let name = result["name"].as_str().map(String::from);
            name.with_context(|| format!("no name in {result}"))
        };
        if options.rebuilds_from_backup {
            create_copy("/backups").await?;
        }
        Ok(match options.fault {
            Fault::Kill => Self::Kill(failed_indexes),
            Fault::Pause => Self::Pause(failed_indexes),
            Fault::DropPackets => Self::DropPackets(failed_indexes),
            Fault::Drain => Self::Drain(failed_indexes),
            Fault::RestoreSnapshot => {
                let path_suffix = format!("/shards/{RESTORED_SHARD_ID}/snapshots");
                let name = create_copy(&path_suffix).await?;
                let path = format!("/collections/{COLLECTION_NAME}{path_suffix}");
                let node_index = placements.iter().position(|placement| {
                    placement.iter_replicas().all(|replica| {
                        (replica.shard_id, replica.peer_id)
                            != (RESTORED_SHARD_ID, placement.peer_id)
                    })
                });
                let base_url = deployment.get_node_mut(0).get_http_url();
                Self::Restore {
                    node_index: node_index.expect("there are more nodes than replicas per shard"),
                    method: Method::PUT,
                    path: format!("{path}/recover"),
                    body: json!({ "location": format!("{base_url}{path}/{name}"), "priority": "replica" }),
                }
            }
            Fault::RestoreBackup => Self::Restore {
                node_index: 0,
                method: Method::POST,
                path: format!("/backups/{}/restore", create_copy("/backups").await?),
                body: json!({ "collection_name": format!("{COLLECTION_NAME}_restored") }),
            },
            Fault::RollingRestart => Self::RollingRestart,
            Fault::Retrain => Self::Retrain,
        })
    }

    /// Injects the fault, and returns when the cluster has recovered.
    pub async fn run_fault(
        self,
        deployment: &mut Deployment,
        monitor: &mut RebuildMonitor<'_>,
    ) -> Result<()> {
        let changer = monitor.changer;
        match self {
            Self::Kill(node_indexes) => {
                for &index in &node_indexes {
                    deployment.get_node_mut(index).send_kill_signal()?;
                }
                for index in node_indexes {
                    monitor.kill_node(deployment, index).await;
                }
            }
            Self::Pause(node_indexes) => {
                for index in node_indexes {
                    monitor.exclude_failed_node(index).await;
                    eprintln!("Pausing node {index} with SIGSTOP");
                    deployment.get_node_mut(index).pause_process()?;
                }
            }
            Self::DropPackets(node_indexes) => {
                for index in node_indexes {
                    monitor.exclude_failed_node(index).await;
                    eprintln!("Dropping the packets of node {index}");
                    deployment
                        .get_node_mut(index)
                        .get_environment_mut()
                        .drop_packets()?;
                }
            }
            Self::Drain(node_indexes) => {
                for index in node_indexes {
                    eprintln!("Draining node {index}");
                    let path = format!("/cluster/peer/{}/drain", monitor.exclude_replicas(index));
                    deployment.admins[index]
                        .send_request(Method::PUT, &path, None)
                        .await?;
                }
            }
            Self::Restore {
                node_index,
                method,
                path,
                body,
            } => {
                eprintln!("Sending {method} {path} to node {node_index}");
                changer.work_started.notify_one();
                let admin = deployment.admins[node_index].clone().without_timeout();
                tokio::select! {
                    result = admin.send_request(method, &path, Some(body)) => drop(result?),
                    result = monitor.poll_until(deployment, |_| false) => result?,
                }
            }
            Self::RollingRestart => {
                changer.work_started.notify_one();
                for (index, admin) in deployment.admins.clone().into_iter().enumerate() {
                    changer.live_admins.lock().await.remove(&index);
                    restart_node(deployment.get_node_mut(index)).await?;
                    changer.live_admins.lock().await.insert(index, admin);
                }
            }
            Self::Retrain => {
                changer.work_started.notify_one();
                wait_until_green(&deployment.admins).await?;
            }
        }
        monitor.wait_for_redundancy(deployment).await
    }
}

/// Returns the indexes of the nodes to kill, pause or drain.
pub fn select_failed_nodes(
    options: &RebuildOptions,
    deployment: &mut Deployment,
    placements: &[Placement],
) -> Vec<usize> {
    let failed_index = (options.failed_node_index).unwrap_or_else(|| find_fullest_node(placements));
    let mut get_rack = |index| deployment.get_node_mut(index).get_config().rack.clone();
    match options.is_whole_rack {
        true => (0..placements.len())
            .filter(|&index| get_rack(index) == get_rack(failed_index))
            .collect(),
        false => vec![failed_index],
    }
}

async fn restart_node(node: &mut FaultNode) -> Result<()> {
    let index = node.get_config().index;
    eprintln!("Restarting node {index}");
    let exit_status = node.terminate_process().await?;
    ensure!(
        exit_status.success(),
        "node {index} exited with {exit_status} after SIGTERM"
    );
    node.start_process()?;
    node.wait_until_ready().await
}

/// Adds points, on unthrottled disks, until the collection's status is no longer green. They have
/// the negated vectors of the catalog and no payload, so they match no filter.
pub async fn grow_collection(benchmark: &Benchmark) -> Result<()> {
    let Benchmark {
        deployment,
        workload,
        ..
    } = benchmark;
    let point_count = workload.catalog.point_count;
    let build_point = |id: u64| {
        let vector = workload
            .catalog
            .generate_vector(id % point_count, (id / point_count) as u32);
        PointStruct {
            id: Some(id.into()),
            vectors: Some(
                vector
                    .iter()
                    .map(|component| -component)
                    .collect_vec()
                    .into(),
            ),
            ..PointStruct::default()
        }
    };
    deployment.unthrottle_disks()?;
    for first_id in
        (point_count..MAX_GROWTH_FACTOR * point_count).step_by(GROWTH_BATCH_POINT_COUNT as usize)
    {
        let points = (first_id..first_id + GROWTH_BATCH_POINT_COUNT).map(build_point);
        let request = &UpsertPointsBuilder::new(COLLECTION_NAME, points.collect_vec()).build();
        workload
            .client
            .send_bulk_request(|mut points| async move { points.upsert(request.clone()).await })
            .await?;
        if deployment.admins[0].get_collection_info().await?["status"] != "green" {
            eprintln!(
                "Retraining is due at {} points",
                first_id + GROWTH_BATCH_POINT_COUNT
            );
            return deployment.throttle_disks();
        }
    }
    bail!("the collection has grown {MAX_GROWTH_FACTOR} times without a retraining")
}

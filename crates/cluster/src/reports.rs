//! Reports of free disk space and replicas, for the admission of transfers and for shard health.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use liveshard_model::{GlobalShardId, NodeId, ReplicaCondition, compute_reserve_bytes};
use liveshard_runtime::Runtime;
use liveshard_shard_map::Observations;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Membership;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub size_bytes: u64,
    pub condition: ReplicaCondition,
}

#[derive(Serialize, Deserialize)]
struct NodeReport {
    free_byte_count: u64,
    replicas: BTreeMap<GlobalShardId, ReplicaReport>,
}

#[derive(Serialize, Deserialize)]
struct FetchReport;

impl Rpc for FetchReport {
    const NAME: &'static str = "cluster.fetch_report_v3";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = NodeReport;
}

pub(crate) fn register_handler(
    runtime: &Runtime,
    transport: &Transport,
    describe_replicas: impl Fn() -> BTreeMap<GlobalShardId, ReplicaReport> + Send + Sync + 'static,
) {
    let disk = runtime.get_disk().clone();
    transport.register_handler(move |_, FetchReport| {
        let (disk, replicas) = (disk.clone(), describe_replicas());
        async move {
            NodeReport {
                free_byte_count: disk.get_space().await.map_or(0, |space| {
                    space
                        .free_bytes
                        .saturating_sub(compute_reserve_bytes(space.total_bytes))
                }),
                replicas,
            }
        }
    });
}

/// Returns observations that hold the disk usage of those `node_ids` that answer in time. The size
/// of a shard is that of its largest replica. The replicas of a node that does not answer, or whose
/// disk hangs, are `ReplicaCondition::Unreported`.
pub(crate) async fn collect_reports(
    membership: &Membership,
    node_ids: Vec<NodeId>,
) -> Observations {
    let is_disk_hung = |node_id| {
        let status = membership.transport.get_peer_status(node_id);
        status.gauges.disk_stall.is_hung()
    };
    let calls = node_ids.iter().map(|&node_id| async move {
        if is_disk_hung(node_id) {
            return Ok(None);
        }
        let response = timeout(
            REPORT_TIMEOUT,
            membership.transport.call(node_id, &FetchReport),
        )
        .await;
        response.map(Result::ok)
    });
    let reports = join_all(calls).await;
    let mut observations = Observations {
        slow_node_ids: membership.transport.list_slow_nodes(),
        ..Observations::default()
    };
    for (node_id, report) in node_ids.into_iter().zip(reports) {
        let conditions = observations.replica_conditions.entry(node_id).or_default();
        if report.is_err() && membership.is_healthy(node_id) && !is_disk_hung(node_id) {
            observations.timed_out_node_ids.insert(node_id);
        }
        let Ok(Some(report)) = report else { continue };
        observations
            .free_byte_counts
            .insert(node_id, report.free_byte_count);
        for (global_shard_id, replica) in report.replicas {
            conditions.insert(global_shard_id, replica.condition);
            let largest = observations
                .shard_byte_counts
                .entry(global_shard_id)
                .or_default();
            *largest = replica.size_bytes.max(*largest);
        }
    }
    observations
}

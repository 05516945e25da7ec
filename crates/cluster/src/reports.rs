//! Reports of free disk space, memory and replicas, for the admission of transfers and for shard health.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_model::{
    ClusterVersion, GlobalShardId, NodeId, ReplicaCondition, compute_reserve_bytes,
};
use liveshard_runtime::Runtime;
use liveshard_shard_map::{NodeMemory, Observations};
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

#[derive(Serialize, Deserialize)]
struct MemoryReport {
    node: NodeMemory,
    /// The values of `Observations::shard_memory_bytes`.
    replica_bytes: BTreeMap<GlobalShardId, u64>,
}

/// Replaces `FetchReport` from cluster version 5 on.
#[derive(Serialize, Deserialize)]
struct FetchReportWithMemory;

impl Rpc for FetchReportWithMemory {
    const NAME: &'static str = "cluster.fetch_report_v5";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = (NodeReport, MemoryReport);
}

pub(crate) fn register_handler(
    runtime: &Runtime,
    transport: &Transport,
    describe_replicas: impl Fn() -> BTreeMap<GlobalShardId, ReplicaReport> + Send + Sync + 'static,
    estimate_replica_memory: impl Fn() -> BTreeMap<GlobalShardId, u64> + Send + Sync + 'static,
) {
    let disk = runtime.get_disk().clone();
    let create_report = Arc::new(move || {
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
    let (create_old_report, account) =
        (create_report.clone(), runtime.get_memory_account().clone());
    transport.register_handler(move |_, FetchReport| create_old_report());
    transport.register_handler(move |_, FetchReportWithMemory| {
        let (report, replica_bytes) = (create_report(), estimate_replica_memory());
        let node = NodeMemory {
            point_bytes: account.get_point_bytes(),
            point_limit_bytes: account.get_point_limit_bytes(),
            replica_limit_bytes: account.get_replica_limit_bytes(),
            charged_shards: replica_bytes.keys().copied().collect(),
        };
        async move {
            (
                report.await,
                MemoryReport {
                    node,
                    replica_bytes,
                },
            )
        }
    });
}

async fn fetch_report(
    membership: &Membership,
    node_id: NodeId,
) -> Option<(NodeReport, Option<MemoryReport>)> {
    let transport = &membership.transport;
    if membership.runtime.get_cluster_version() < ClusterVersion::V5 {
        return Some((transport.call(node_id, &FetchReport).await.ok()?, None));
    }
    let (report, memory) = transport.call(node_id, &FetchReportWithMemory).await.ok()?;
    Some((report, Some(memory)))
}

/// Returns observations that hold the disk and memory usage of those `node_ids` that answer in time. The size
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
        timeout(REPORT_TIMEOUT, fetch_report(membership, node_id)).await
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
        let Ok(Some((report, memory))) = report else {
            continue;
        };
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
        let Some(memory) = memory else { continue };
        observations.node_memories.insert(node_id, memory.node);
        for (global_shard_id, byte_count) in memory.replica_bytes {
            let largest = (observations.shard_memory_bytes.entry(global_shard_id)).or_default();
            *largest = byte_count.max(*largest);
        }
    }
    observations
}

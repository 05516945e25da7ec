//! Reports of free disk space and replicas, for the admission of transfers and for shard health.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use liveshard_model::{NodeId, ShardKey, compute_reserve_bytes};
use liveshard_runtime::Runtime;
use liveshard_shard_map::Observations;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct FetchReport;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub size_bytes: u64,
    /// Whether the replica can vote and accept entries.
    pub is_operational: bool,
}

#[derive(Serialize, Deserialize)]
struct NodeReport {
    free_byte_count: u64,
    replicas: BTreeMap<ShardKey, ReplicaReport>,
}

impl Rpc for FetchReport {
    const NAME: &'static str = "cluster.fetch_report";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = NodeReport;
}

pub(crate) fn register_handler(
    runtime: &Runtime,
    transport: &Transport,
    describe_replicas: impl Fn() -> BTreeMap<ShardKey, ReplicaReport> + Send + Sync + 'static,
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
/// of a shard is that of its largest replica. No replica on a hung disk is operational.
pub(crate) async fn collect_reports(transport: &Transport, node_ids: Vec<NodeId>) -> Observations {
    let (hung_ids, node_ids): (Vec<_>, Vec<_>) = (node_ids.into_iter())
        .partition(|&id| transport.get_peer_status(id).gauges.disk_stall.is_hung());
    let calls = (node_ids.iter())
        .map(|&node_id| timeout(REPORT_TIMEOUT, transport.call(node_id, &FetchReport)));
    let responses = join_all(calls).await;
    let mut observations = Observations::default();
    for node_id in hung_ids {
        observations.operational_shards.entry(node_id).or_default();
    }
    for (node_id, response) in node_ids.into_iter().zip(responses) {
        let Ok(Ok(report)) = response else { continue };
        observations
            .free_byte_counts
            .insert(node_id, report.free_byte_count);
        let operational_shards = observations.operational_shards.entry(node_id).or_default();
        for (shard_key, replica) in report.replicas {
            operational_shards.extend(replica.is_operational.then_some(shard_key));
            let largest = observations.shard_byte_counts.entry(shard_key).or_default();
            *largest = replica.size_bytes.max(*largest);
        }
    }
    observations
}

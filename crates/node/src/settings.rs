//! Applies the operators' settings in the map to this node.

use std::num::NonZeroU64;

use liveshard_cluster::Cluster;
use liveshard_replication::Replication;
use liveshard_runtime::Runtime;

/// `configured_rate` limits transfers, in bytes per second, while the map has no throttle.
pub(crate) async fn apply_settings(
    runtime: Runtime,
    cluster: Cluster,
    replication: Replication,
    configured_rate: Option<NonZeroU64>,
) {
    let (mut map, mut applied_rate) = (cluster.load_map(), None);
    loop {
        let rate = map.throttle_bytes_per_second.or(configured_rate);
        if std::mem::replace(&mut applied_rate, rate) != rate {
            runtime.get_bulk_io().set_transfer_limit(rate);
        }
        let nodes = map
            .nodes
            .values()
            .filter(|node| node.max_maintenance_downtime.is_some());
        replication.set_maintenance_nodes(nodes.map(|node| node.id).collect());
        let version = map.version;
        map = cluster
            .wait_for_map(|next_map| next_map.version > version)
            .await;
    }
}

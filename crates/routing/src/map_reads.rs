//! Reads the shard map with the consistency that a request requires.

use std::{sync::Arc, time::Duration};

use liveshard_cluster::Cluster;
use liveshard_model::{Error, Result};
use liveshard_shard_map::ShardMap;
use tokio::time::timeout;

/// After this, a request that can do without the metadata group tries to.
pub const MAP_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The other side of a split can remove this node, and then rebind a name without the fence of a
/// shard that has its quorum here. So a read needs the node majority or the current map.
pub async fn require_recent_membership(cluster: &Cluster) -> Result<()> {
    let confirmation = async {
        tokio::select! {
            biased;
            true = cluster.wait_for_node_majority(MAP_READ_TIMEOUT) => {}
            Ok(_) = cluster.read_linearizable_map() => {}
            else => std::future::pending().await,
        }
    };
    timeout(MAP_READ_TIMEOUT, confirmation).await.map_err(|_| {
        Error::Unavailable(format!(
            "Peer {} refuses reads: it cannot reach a majority of the cluster's peers, or a metadata quorum",
            cluster.get_node_id()
        ))
    })
}

/// Looks up something that operators need even without a metadata quorum. Only the current map
/// can make `find_item` fail.
pub async fn find_in_recent_map<T>(
    cluster: &Cluster,
    find_item: impl Fn(&Arc<ShardMap>) -> Result<T>,
) -> Result<T> {
    match find_item(&read_recent_map(cluster).await?) {
        Ok(item) => Ok(item),
        Err(_) => find_item(&cluster.read_linearizable_map().await?),
    }
}

/// Returns the current map, or the local one if the metadata group has no quorum.
async fn read_recent_map(cluster: &Cluster) -> Result<Arc<ShardMap>> {
    match timeout(MAP_READ_TIMEOUT, cluster.read_linearizable_map()).await {
        Ok(Ok(map)) => Ok(map),
        _ if cluster.may_have_rolled_back_map() => Err(create_unread_map_error(cluster)),
        _ => Ok(cluster.load_map()),
    }
}

/// A linearizable map read, whose error tells if the node's disk may be old.
pub async fn read_current_map(cluster: &Cluster) -> Result<Arc<ShardMap>> {
    match cluster.read_linearizable_map().await {
        Err(_) if cluster.may_have_rolled_back_map() => Err(create_unread_map_error(cluster)),
        result => result,
    }
}

fn create_unread_map_error(cluster: &Cluster) -> Error {
    Error::Unavailable(format!(
        "Peer {} has not read the current shard map since its start",
        cluster.get_node_id()
    ))
}

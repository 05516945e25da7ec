//! Raises the cluster version.

use liveshard_model::{ClusterVersion, Error, NodeId, Result};

use crate::{JoinNode, ShardMap};

pub fn raise_cluster_version(
    map: &mut ShardMap,
    version: ClusterVersion,
    last_node_id: NodeId,
) -> Result<()> {
    if version <= map.cluster_version {
        return Err(Error::InvalidInput(format!(
            "The cluster version is already {}",
            map.cluster_version
        )));
    }
    if map.get_last_node_id() != last_node_id {
        return Err(Error::Unavailable(format!(
            "Peer {} has not confirmed cluster version {version}",
            map.get_last_node_id()
        )));
    }
    if map.cluster_version < ClusterVersion::V4 && version >= ClusterVersion::V4 {
        super::recovery::record_earlier_recoveries(map);
    }
    map.cluster_version = version;
    map.upgrade_version = map.version;
    Ok(())
}

/// A handshake refuses a release that lacks the cluster version, so a joining node must have made
/// one with a member that knew that version.
pub fn check_join_follows_upgrade(map: &ShardMap, join: &JoinNode) -> Result<()> {
    if join.observed_version < map.upgrade_version {
        return Err(Error::Unavailable(format!(
            "The cluster version rose to {} after the map version {} that the joining node observed",
            map.cluster_version, join.observed_version
        )));
    }
    Ok(())
}

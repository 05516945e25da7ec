//! Stops a process whose node id another process holds, as after a copy of a data directory. See
//! `journal/bugs/membership/duplicate-node-ids.md`.

use liveshard_model::{ClusterId, NodeId};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Command, ShardMap};
use liveshard_transport::Transport;

use crate::{
    Cluster,
    discovery::{Announcement, Probe, ProbeResponse, probe_address},
};

/// Returns the announcement of the process at `address`, if it runs as `node_id`.
pub(crate) async fn find_process(
    transport: &Transport,
    address: &str,
    cluster_id: ClusterId,
    node_id: NodeId,
) -> Option<Announcement> {
    match probe_address(transport, address, &Probe(None)).await? {
        ProbeResponse::Member { announcement, .. }
            if (announcement.cluster_id, announcement.node_id) == (cluster_id, node_id) =>
        {
            Some(announcement)
        }
        _ => None,
    }
}

/// Fails with a message for the operator if another process runs as `node_id` at its address in
/// `map`. `own_address` is the one that this process announces, once it answers as a member.
pub(crate) async fn check_recorded_address(
    transport: &Transport,
    map: &ShardMap,
    node_id: NodeId,
    own_address: Option<&String>,
) -> Result<(), String> {
    if let Some(node) = map.nodes.get(&node_id)
        && let address = &node.location.peer_address
        && let Some(process) = find_process(transport, address, map.cluster_id, node_id).await
        // The recorded address may be an alias of this process.
        && Some(&process.peer_address) != own_address
    {
        return Err(format!(
            "Another process runs as peer {node_id} at {address}, so one of the two data \
             directories is a copy. To add this node, start it with an empty data directory. To run \
             a copy of a whole cluster, isolate it from the original"
        ));
    }
    Ok(())
}

impl Cluster {
    /// Keeps the node's address and rack in the map equal to its options. Returns a message for the
    /// operator once another process holds the node id.
    pub(crate) async fn maintain_location(&self) -> String {
        let (node_id, location) = (self.get_node_id(), &self.membership.options.location);
        let (transport, mut backoff) = (&self.membership.transport, Backoff::for_background());
        loop {
            let is_outdated = |map: &ShardMap| {
                (map.nodes.get(&node_id)).is_some_and(|node| node.location != *location)
            };
            self.wait_for_map(is_outdated).await;
            let read = self.read_linearizable_map().await;
            let (map, address) = (self.load_map(), Some(&location.peer_address));
            if let Err(message) = check_recorded_address(transport, &map, node_id, address).await {
                return message;
            }
            let submission = async {
                // A stale map may lack the address of the other process.
                read?;
                let location = location.clone();
                self.submit_command(Command::SetNodeLocation { node_id, location })
                    .await
            };
            if let Err(error) = submission.await {
                tracing::warn!(%error, "cannot record the node's new address or rack");
            }
            backoff.wait_for_retry().await;
        }
    }
}

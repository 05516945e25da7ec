//! Receives the removal requests of release 0.1.0, which sends them in its stamp verdicts.

use liveshard_model::ClusterVersion;
use tokio::time::sleep;

use crate::{Cluster, lost_nodes::ANNOUNCEMENT_INTERVAL};

impl Cluster {
    /// A verdict does not tell a forced removal from a join that its sender has not checked, so each
    /// request counts as a join, and only if no shard needs the node.
    pub(crate) async fn receive_legacy_removals(self) {
        while self.membership.runtime.get_cluster_version() == ClusterVersion::V1 {
            for node_id in self.client.replication.list_reported_lost_nodes() {
                let is_reachable = |id, _| self.is_node_reachable(id);
                if self.needs_announcement(node_id)
                    && self.has_reachable_voter_majority()
                    && (self.load_map().find_dependent_shard(node_id, is_reachable)).is_none()
                {
                    self.removal_requests.record_join(node_id, false);
                }
            }
            sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }
}

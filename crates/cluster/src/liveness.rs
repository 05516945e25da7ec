//! Decides whether nodes are lost, before a command removes them without a guard. The view of the
//! answering node is no evidence, because that node may itself be partitioned or reconnecting.

use std::time::Duration;

use futures::future::join_all;
use liveshard_model::{Error, NodeId, Result};
use liveshard_shard_map::ShardMap;
use liveshard_transport::HEARTBEAT_INTERVAL;
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, duplicates::find_process};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How much later than this node a voter may notice a failure or a reconnection.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    /// Returns one of `node_ids` that answers a probe, or that a metadata voter reaches. Fails if no
    /// majority of the voters answers. Needs no metadata leader.
    pub async fn find_running_node(&self, node_ids: &[NodeId]) -> Result<Option<NodeId>> {
        let map = self.load_map();
        if let Some(node_id) = self.find_answering_node(&map, node_ids).await {
            return Ok(Some(node_id));
        }
        let deadline = Instant::now() + AGREEMENT_TIMEOUT;
        loop {
            let result = self.find_node_reached_by_voter(node_ids).await;
            if matches!(result, Ok(None)) || Instant::now() >= deadline {
                return result;
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Probes the addresses, because the transport reconnects only after a delay.
    pub(crate) async fn find_answering_node(
        &self,
        map: &ShardMap,
        node_ids: &[NodeId],
    ) -> Option<NodeId> {
        let transport = &self.membership.transport;
        let probes = (node_ids.iter().filter_map(|id| map.nodes.get(id))).map(|node| {
            find_process(
                transport,
                &node.location.peer_address,
                map.cluster_id,
                node.id,
            )
        });
        (join_all(probes).await.into_iter().flatten().next()).map(|process| process.node_id)
    }

    async fn find_node_reached_by_voter(&self, node_ids: &[NodeId]) -> Result<Option<NodeId>> {
        let map = self.load_map();
        let voters = &map.metadata_group.voters;
        let calls = (voters.iter())
            .filter(|voter| self.is_node_reachable(voter.node_id))
            .map(|voter| timeout(CALL_TIMEOUT, self.fetch_reachable_ids(voter.node_id)));
        let answers = Vec::from_iter(join_all(calls).await.into_iter().flatten().flatten());
        if 2 * answers.len() <= voters.len() {
            return Err(Error::Unavailable(format!(
                "The metadata group is unavailable: {} of its {} voters answered",
                answers.len(),
                voters.len()
            )));
        }
        Ok((node_ids.iter().copied()).find(|id| {
            self.is_node_reachable(*id)
                || answers
                    .iter()
                    .any(|reachable_ids| reachable_ids.contains(id))
        }))
    }
}

//! Determines whether the metadata group has a reachable majority. After a power loss, all surviving
//! maps can lack a voter change that is already in effect in the logs.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::NodeId;
use liveshard_replication::Configuration;
use liveshard_shard_map::{Replica, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Cluster;

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` if the replica is not running.
#[derive(Serialize, Deserialize)]
struct FetchMetadataConfiguration(Replica);

impl Rpc for FetchMetadataConfiguration {
    const NAME: &'static str = "cluster.fetch_metadata_configuration";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = Option<Arc<Configuration>>;
}

impl Cluster {
    pub(crate) fn register_configuration_handler(&self) {
        let (transport, replication) =
            (&self.membership.transport, self.client.replication.clone());
        transport.register_handler(move |_, FetchMetadataConfiguration(replica)| {
            let group = replication.find_group(replica.replica_id);
            std::future::ready(group.map(|group| group.get_status().effective_configuration))
        });
    }

    /// Returns the voter sets of `map` and of the newest later configuration in a reachable log. An
    /// election can need a majority of each.
    pub(crate) async fn collect_voter_sets(&self, map: &ShardMap) -> Vec<Vec<NodeId>> {
        let mut voter_sets = (map.metadata_group.iter_voter_sets())
            .map(|voters| voters.iter().map(|voter| voter.node_id).collect_vec())
            .collect_vec();
        if let Some(configuration) = self.fetch_later_configuration(map).await {
            for voters in [&configuration.voters, &configuration.incoming_voters] {
                if !voters.is_empty() {
                    voter_sets.push(voters.iter().map(|voter| voter.node_id).collect());
                }
            }
        }
        voter_sets
    }

    async fn fetch_later_configuration(&self, map: &ShardMap) -> Option<Arc<Configuration>> {
        let calls = (self.membership.list_reachable_nodes().into_iter()).map(async |node_id| {
            let request = FetchMetadataConfiguration(map.metadata_group.find_member(node_id)?);
            let call = self.membership.transport.call(node_id, &request);
            let configuration = timeout(FETCH_TIMEOUT, call).await.ok()?.ok()??;
            Some((configuration.origin?, configuration))
        });
        (join_all(calls).await.into_iter().flatten())
            .filter(|(origin, _)| origin.map_version > map.version)
            .max_by_key(|(origin, _)| (origin.map_version, origin.stage))
            .map(|(_, configuration)| configuration)
    }
}

/// Returns the unreachable nodes of the first of `voter_sets` that has no reachable majority.
pub(crate) fn find_absent_majority(
    voter_sets: &[Vec<NodeId>],
    is_reachable: impl Fn(NodeId) -> bool,
) -> Option<Vec<NodeId>> {
    voter_sets.iter().find_map(|voter_ids| {
        let absent_ids = Vec::from_iter(voter_ids.iter().copied().filter(|&id| !is_reachable(id)));
        (2 * absent_ids.len() >= voter_ids.len()).then_some(absent_ids)
    })
}

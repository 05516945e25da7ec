//! Reads the voters of the metadata group from its logs. After a power loss, all surviving maps can
//! lack a voter change that is already in effect there.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::NodeId;
use liveshard_replication::{Configuration, Decision, Group, GroupStatus, Stage};
use liveshard_shard_map::{Replica, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Cluster, Membership};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const DECISION_POLL_INTERVAL: Duration = Duration::from_secs(1);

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
        if let Some(configuration) = self.membership.fetch_later_configuration(map).await {
            for voters in [&configuration.voters, &configuration.incoming_voters] {
                if !voters.is_empty() {
                    voter_sets.push(voters.iter().map(|voter| voter.node_id).collect());
                }
            }
        }
        voter_sets
    }
}

impl Membership {
    /// The only trace of a decision can be the log of the leader that it has removed. That replica neither
    /// campaigns nor votes for a shorter log, so the joint configuration of the others may have no quorum.
    pub(super) async fn adopt_logged_decisions(&self, group: &Group) {
        let is_blocked = |status: &GroupStatus| {
            status.leader.is_none() && status.effective_configuration.is_joint()
        };
        let mut statuses = group.subscribe_status();
        while statuses.wait_for(is_blocked).await.is_ok() {
            sleep(DECISION_POLL_INTERVAL).await;
            let status = group.get_status();
            if is_blocked(&status)
                && let Some(configuration) = self.fetch_later_configuration(&self.load_map()).await
                && let Some(origin) = configuration.origin
                && origin.stage == Stage::Finished
                && (status.effective_configuration.get_stage(origin.transfer_id)).is_some()
            {
                group.set_decision(Decision {
                    transfer_id: origin.transfer_id,
                    map_version: origin.map_version,
                    voters: configuration.voters.clone(),
                });
            }
        }
        std::future::pending().await
    }

    async fn fetch_later_configuration(&self, map: &ShardMap) -> Option<Arc<Configuration>> {
        let calls = (self.list_reachable_nodes().into_iter()).map(async |node_id| {
            let request = FetchMetadataConfiguration(map.metadata_group.find_member(node_id)?);
            let call = self.transport.call(node_id, &request);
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

//! Fences without recipients for stops after which the metadata group may have no quorum (G8). Running
//! nodes take its role: such a fence holds until they hear a later process.

use liveshard_model::{ClusterVersion, NodeId};
use liveshard_raft::VoterStop;
use serde::{Deserialize, Serialize};

use crate::{Group, Replication, driver::Driver, fences::has_been_down_for};

/// The stop of any replica in a cluster of three nodes, one of which is dead.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct WitnessedStop {
    process_id: u64,
    witness_id: NodeId,
}

impl Group {
    /// Whether witnesses must hear this process before the replica can be part of a quorum.
    pub fn is_awaiting_witness(&self) -> bool {
        !self.list_awaited_witnesses(|_| false, |_| false).is_empty()
    }

    /// A removed node may still run and confirm the stop. That is harmless only for a voter, whose
    /// disk counts as lost.
    fn list_awaited_witnesses(
        &self,
        has_heard: impl Fn(NodeId) -> bool,
        is_removed: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let fences = &self.0.driver.lock().fences;
        let is_earlier =
            |process_id| process_id != self.0.context.stamps.get_own_stamp().process_id;
        let witness_id = (fences.witnessed_stop)
            .filter(|stop| {
                is_earlier(stop.process_id)
                    && !has_heard(stop.witness_id)
                    && !is_removed(stop.witness_id)
            })
            .map(|stop| stop.witness_id);
        (fences.voter_stop.iter())
            .filter(|stop| is_earlier(stop.process_id))
            .flat_map(|stop| {
                stop.list_awaited_witnesses(|id| {
                    has_heard(id) || stop.has_voter_on(id) && is_removed(id)
                })
            })
            .chain(witness_id)
            .collect()
    }

    /// Whether witnesses confirm that no process took part between an orderly stop and this one.
    pub(crate) fn is_stop_confirmed(&self, Driver { raft, fences, .. }: &Driver) -> bool {
        fences.is_stop_confirmed
            || fences.released_voter_stop.as_ref().is_some_and(|stop| {
                let (configuration, reported_ids) = (
                    raft.get_newest_configuration(),
                    raft.list_reported_replicas(),
                );
                stop.is_confirmed(configuration, |node_id| {
                    self.0.context.stamps.find_previous_process_id(node_id) == Some(stop.process_id)
                        && (configuration
                            .list_voters()
                            .filter(|voter| voter.node_id == node_id))
                        .all(|voter| reported_ids.contains(&voter.replica_id))
                })
            })
    }
}

impl Replication {
    /// In a cluster of three nodes, one of which is dead, lets the next process continue without
    /// that one. The groups acknowledge nothing afterwards.
    pub async fn write_witnessed_stop(&self) {
        let context = &self.0.context;
        // A peer that is only restarting may be the one with which the next process must continue.
        let (dead_ids, live_ids): (Vec<_>, Vec<_>) = (context.transport.list_peers().into_iter())
            .partition(|&node_id| {
                has_been_down_for(context, node_id, context.options.rebuild_delay)
            });
        if let ([_], &[witness_id]) = (&dead_ids[..], &live_ids[..])
            && !context.transport.get_peer_status(witness_id).is_down
            && context.runtime.get_cluster_version() >= ClusterVersion::V2
        {
            let stop = WitnessedStop {
                process_id: context.stamps.get_own_stamp().process_id,
                witness_id,
            };
            self.write_stops(self.list_groups(), |driver| {
                driver.fences.witnessed_stop.get_or_insert(stop);
            })
            .await;
        }
    }

    /// Lets the metadata replica of the next process continue without a dead voter, also if the others
    /// elect no leader. That replica acknowledges nothing afterwards.
    pub async fn write_voter_stop(&self) {
        let context = &self.0.context;
        if context.runtime.get_cluster_version() < ClusterVersion::V3
            || context.options.assumes_current_disk
        {
            return;
        }
        let process_id = context.stamps.get_own_stamp().process_id;
        let mut groups = self.list_groups();
        groups.retain(|group| !self.is_shard_replica(group.0.member));
        self.write_stops(groups, |Driver { raft, fences, .. }| {
            let witness_ids = context.transport.list_peers().into_iter().collect();
            let stop = VoterStop::new(process_id, witness_ids, raft.get_configuration());
            fences.voter_stop = fences.voter_stop.take().or(stop);
        })
        .await;
    }

    async fn write_stops(&self, groups: Vec<Group>, add_stop: impl Fn(&mut Driver)) {
        for group in groups {
            group.update_fences(|driver| {
                if driver.has_completed_disk_check() {
                    add_stop(driver);
                }
            });
        }
        let wal = &self.0.context.wal;
        wal.wait_until_durable(wal.get_submitted_sequence()).await;
    }

    /// Returns the witnesses that keep `group` from forming quorums.
    pub(crate) fn list_silent_witnesses(&self, group: &Group) -> Vec<NodeId> {
        let is_removed = |node_id| self.is_node_removed(group.0.member, node_id);
        group.list_awaited_witnesses(
            |node_id| self.0.context.stamps.has_verdict(node_id),
            is_removed,
        )
    }

    /// Ends the stop of an earlier process once its witnesses have heard this one.
    pub(crate) fn release_witnessed_stop(&self, group: &Group) {
        if group.is_awaiting_witness() && self.list_silent_witnesses(group).is_empty() {
            let stamps = &self.0.context.stamps;
            let own_id = stamps.get_own_stamp().process_id;
            group.update_fences(|Driver { fences, .. }| {
                fences.released_voter_stop =
                    fences.voter_stop.take_if(|stop| stop.process_id != own_id);
                fences.is_stop_confirmed = fences
                    .witnessed_stop
                    .take_if(|stop| stop.process_id != own_id)
                    .is_some_and(|stop| {
                        stamps.find_previous_process_id(stop.witness_id) == Some(stop.process_id)
                    });
            });
        }
    }
}

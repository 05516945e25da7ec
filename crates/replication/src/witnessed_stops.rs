//! A fence without recipients for three nodes, whose metadata group has no quorum while one is dead
//! and another restarts (G8). The third node takes its role: the fence holds until that node hears a
//! later process.

use liveshard_model::{ClusterVersion, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Group, Replication, driver::Driver, fences::has_been_down_for};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct WitnessedStop {
    process_id: u64,
    witness_id: NodeId,
}

impl Group {
    /// Returns the node that must hear this process before the replica can be part of a quorum.
    pub fn find_awaited_witness(&self) -> Option<NodeId> {
        let stop = self.0.driver.lock().fences.witnessed_stop?;
        let process_id = self.0.context.stamps.get_own_stamp().process_id;
        (stop.process_id != process_id).then_some(stop.witness_id)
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
            for group in self.list_groups() {
                group.update_fences(|driver| {
                    if driver.has_completed_disk_check() {
                        driver.fences.witnessed_stop.get_or_insert(stop);
                    }
                });
            }
            let wal = &context.wal;
            wal.wait_until_durable(wal.get_submitted_sequence()).await;
        }
    }

    /// Ends the stop of an earlier process once its witness has heard this one, or is removed.
    pub(crate) fn release_witnessed_stop(&self, group: &Group) {
        let stamps = &self.0.context.stamps;
        let Some(stop) = group.0.driver.lock().fences.witnessed_stop else {
            return;
        };
        if stop.process_id != stamps.get_own_stamp().process_id
            && (stamps.has_verdict(stop.witness_id)
                || self.is_node_removed(group.0.member, stop.witness_id))
        {
            let previous_id = stamps.find_previous_process_id(stop.witness_id);
            group.update_fences(|Driver { fences, .. }| {
                fences.witnessed_stop = None;
                fences.is_stop_confirmed = previous_id == Some(stop.process_id);
            });
        }
    }
}

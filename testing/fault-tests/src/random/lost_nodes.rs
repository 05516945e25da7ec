//! Any number of nodes are lost for good, during a transfer or a voter change and beside restarts. Each
//! shard keeps a replica with all writes, so the remedies of the status must lose none.

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::NodeId;
use liveshard_shard_map::Replica;

use super::{COLLECTION_NAME, Run, operator::Operation};
use crate::Host;

/// About the duration of a move.
const MAX_LOSS_DELAY_MS: u64 = 400;

impl Run {
    pub(super) async fn check_lost_nodes(&self) {
        for host in self.cluster.list_hosts() {
            self.monitor.record_disk_repair(host.get_node_id());
        }
        let change = async {
            if self.simulation.generate_bool(0.5) {
                let operation = self.choose_element(&[Operation::Move, Operation::Drain]);
                drop(self.run_operation(operation).await);
            }
        };
        let loss = async {
            self.cluster.sleep_random_duration(MAX_LOSS_DELAY_MS).await;
            let lost_hosts = self.choose_lost_hosts();
            let hosts = self.cluster.list_hosts();
            let faults = hosts.iter().map(async |host| {
                if lost_hosts.iter().any(|lost| lost.index == host.index) {
                    self.lose_host(host).await;
                } else if self.simulation.generate_bool(0.4) {
                    if self.simulation.generate_bool(0.3) {
                        let _ = host.shut_down_node().await;
                    }
                    self.crash_host(host).await;
                }
            });
            join_all(faults).await;
            lost_hosts
        };
        let ((), lost_hosts) = tokio::join!(change, loss);
        self.run_proposed_remedies().await;
        for host in lost_hosts.iter().filter(|host| !host.machine.is_running()) {
            host.restart_process();
        }
        self.workload.finish_and_check().await;
    }

    fn choose_lost_hosts(&self) -> Vec<Host> {
        let mut voter_sets = Vec::<Vec<Replica>>::new();
        for shard in &self.cluster.get_collection(COLLECTION_NAME).shards {
            voter_sets.push(shard.replicas.clone());
            if let Some(transfer) = &shard.transfer {
                voter_sets.extend([
                    transfer.old_replicas.clone(),
                    transfer.compute_new_replicas(),
                ]);
            }
        }
        let mut lost_ids = Vec::<NodeId>::new();
        let candidate_ids = (self
            .cluster
            .list_hosts()
            .iter()
            .filter_map(Host::find_node_id))
        .sorted_by_cached_key(|_| self.simulation.generate_in_range(0..u32::MAX))
        .take(
            self.simulation
                .generate_in_range(1..self.scenario.host_count),
        );
        for node_id in candidate_ids {
            let is_survivor =
                |voter: &Replica| voter.node_id != node_id && !lost_ids.contains(&voter.node_id);
            if voter_sets
                .iter()
                .all(|voters| voters.iter().any(is_survivor))
            {
                lost_ids.push(node_id);
            }
        }
        (lost_ids
            .into_iter()
            .filter_map(|id| self.cluster.find_host(id)))
        .collect()
    }

    /// The host stays down, or starts with an empty disk.
    async fn lose_host(&self, host: &Host) {
        let node_id = host.get_node_id();
        tracing::info!(host = host.index, %node_id, "losing the node");
        self.monitor.record_disk_loss(node_id);
        host.machine.cut_power();
        host.machine.get_disk().wipe_content();
        if self.simulation.generate_bool(0.3) {
            self.sleep_fault_duration().await;
            host.restart_process();
        }
    }
}

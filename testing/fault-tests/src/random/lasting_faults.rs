//! Single faults that follow the overlapping ones. Service must return while they last.

use itertools::Itertools;
use liveshard_shard_map::NodeState;
use liveshard_simulator::wait_until;
use strum::VariantArray;
use tokio::time::sleep;

use super::{COLLECTION_NAME, Run, faults::DISK_OPERATIONS, operator::Operation};
use crate::{GUARANTEE_TIMEOUT, Host, LinkFailure, RECOVERY_TIMEOUT, checkers::check_service};

impl Run {
    pub(super) async fn check_lasting_fault(&self) {
        let mut hosts = self.cluster.list_hosts();
        let host = hosts.swap_remove(self.simulation.generate_in_range(0..hosts.len()));
        match self.simulation.generate_in_range(0..4) {
            0 => {
                self.check_failed_link(&host, &self.choose_element(&hosts))
                    .await
            }
            1 => self.check_hung_disk(&host, &hosts).await,
            _ => return,
        }
        self.finish_step().await;
    }

    async fn check_failed_link(&self, source: &Host, target: &Host) {
        self.workload.start_clients(1);
        let period = async {
            sleep(GUARANTEE_TIMEOUT).await;
            check_service(&self.workload, &self.cluster.list_hosts()).await;
            let result = self.run_operation(Operation::Move).await;
            tracing::info!(?result, "requested a move beside the failed link");
            self.cluster.wait_for_convergence().await;
        };
        let failure = self.choose_element(LinkFailure::VARIANTS);
        self.cluster
            .fail_link(source, target, failure, period)
            .await;
    }

    async fn check_hung_disk(&self, host: &Host, other_hosts: &[Host]) {
        self.workload.start_clients(1);
        let (disk, operation) = (
            host.machine.get_disk(),
            self.choose_element(&DISK_OPERATIONS),
        );
        tracing::info!(host = host.index, ?operation, "the disk hangs");
        disk.hold_operation(operation);
        wait_until(RECOVERY_TIMEOUT, || !host.is_ready()).await;
        let list_affected_shards = || {
            let shards = self.cluster.get_collection(COLLECTION_NAME).shards.clone();
            (shards.into_iter())
                .filter(|shard| shard.find_replica(host.get_node_id()).is_some())
                .collect_vec()
        };
        // With fewer replicas, a shard has no majority without `host`.
        if list_affected_shards()
            .iter()
            .all(|shard| shard.replicas.len() >= 3)
        {
            check_service(&self.workload, other_hosts).await;
            wait_until(RECOVERY_TIMEOUT, || {
                let map = self.cluster.load_latest_map();
                let active_nodes =
                    (map.nodes.values()).filter(|node| node.state == NodeState::Active);
                (active_nodes.cartesian_product(list_affected_shards()))
                    .all(|(node, shard)| shard.find_replica(node.id).is_some())
            })
            .await;
        }
        disk.release_operations();
    }
}

//! Reboots beside a dead node (G8).

use std::time::Duration;

use tokio::time::sleep;

use super::{COLLECTION_NAME, Run};
use crate::checkers::check_reboot_beside_dead_host;

/// Above the downtime after which a voter is excluded.
const EXCLUSION_DURATION: Duration = Duration::from_secs(3);

impl Run {
    /// Two voters exclude the third, which then returns and commits writes while the second lags. The
    /// first reboots twice, and may return with an image that still has the restriction.
    pub(super) async fn reboot_beside_isolated_host(&self) {
        let [rebooted_host, isolated_host, lagging_host] = &self.choose_shard_hosts()[..] else {
            return;
        };
        let mut image = None;
        let first_reboot = async {
            if self.simulation.generate_bool(0.7) {
                sleep(EXCLUSION_DURATION).await;
            }
            if self.simulation.generate_bool(0.5) {
                let _ = rebooted_host.shut_down_node().await;
            }
            rebooted_host.machine.cut_power();
            image = Some(rebooted_host.machine.get_disk().save_image());
            self.start_stopped_process(rebooted_host);
            self.cluster.sleep_random_duration(2000).await;
        };
        self.block_links(self.list_host_links(isolated_host), first_reboot)
            .await;
        let lag = self.cluster.sleep_random_duration(4000);
        self.block_links(self.list_host_links(lagging_host), lag)
            .await;
        let second_reboot = async {
            self.replace_disk(rebooted_host, image.as_ref()).await;
            sleep(EXCLUSION_DURATION).await;
        };
        self.block_links(self.list_host_links(isolated_host), second_reboot)
            .await;
    }

    /// Runs after all other faults, on whatever restrictions and voters they have left.
    pub(super) async fn check_final_reboot(&self) {
        let shards = &self.cluster.get_collection(COLLECTION_NAME).shards;
        // Two drained nodes of five leave three voters.
        let voter_count = self.cluster.load_latest_map().metadata_group.voters.len();
        if voter_count < 5 || shards.iter().any(|shard| shard.replicas.len() < 3) {
            return;
        }
        let (hosts, is_orderly) = (
            self.choose_shard_hosts(),
            self.simulation.generate_bool(0.5),
        );
        self.workload.start_clients(1);
        check_reboot_beside_dead_host(&self.workload, &hosts[0], &hosts[1], is_orderly).await;
        hosts[1].restart_process();
        self.finish_step().await;
    }
}

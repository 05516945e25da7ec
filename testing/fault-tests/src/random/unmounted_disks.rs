//! Starts without the disk, each followed by one with it. No disk is lost, so any hosts may be
//! affected, and no write may be missing afterwards (G8).

use futures::future::join_all;

use super::Run;
use crate::Host;

const MAX_START_DELAY_MS: u64 = 2000;

impl Run {
    pub(super) async fn check_unmounted_disks(&self) {
        self.workload.start_clients(1);
        let (hosts, first_index) = (self.cluster.list_hosts(), self.cluster.choose_host().index);
        let faults = hosts.iter().map(async |host| {
            self.cluster.sleep_random_duration(MAX_START_DELAY_MS).await;
            if host.index == first_index || self.simulation.generate_bool(0.15) {
                self.start_without_disk(host).await;
            } else if self.simulation.generate_bool(0.4) {
                self.crash_host(host).await;
            }
        });
        join_all(faults).await;
        self.finish_step().await;
        // Until then, the join of a process that has ended could still remove its predecessor.
        self.unmounted_node_ids.borrow_mut().clear();
    }

    async fn start_without_disk(&self, host: &Host) {
        tracing::info!(host = host.index, "starting without the disk");
        host.machine.cut_power();
        let image = host.machine.get_disk().save_image();
        let unmounted_id = host.get_node_id();
        self.unmounted_node_ids.borrow_mut().insert(unmounted_id);
        host.restart_with_empty_disk();
        self.sleep_fault_duration().await;
        tracing::info!(host = host.index, "starting with the disk");
        host.machine.cut_power();
        match host.find_node_id() {
            // The join has succeeded, and a group already needs the new disk.
            Some(node_id) if !self.is_loss_tolerated(node_id) => {}
            node_id => {
                node_id.inspect(|&id| self.monitor.record_disk_loss(id));
                host.machine.get_disk().restore_image(&image);
            }
        }
        host.restart_process();
    }
}

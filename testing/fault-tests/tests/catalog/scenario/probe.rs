//! Failpoints that span several hosts.

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT};
use liveshard_runtime::Failpoint;
use liveshard_simulator::wait_until;
use tokio::time::timeout;

/// One failpoint, armed on several hosts until the drop.
pub struct Probe {
    name: &'static str,
    failpoints: Vec<Failpoint>,
}

impl Probe {
    pub fn hold_on_hosts<'a>(
        hosts: impl IntoIterator<Item = &'a Host>,
        name: &'static str,
    ) -> Self {
        let arm_failpoint = |host: &Host| host.machine.get_failpoints().hold_failpoint(name);
        Self {
            name,
            failpoints: hosts.into_iter().map(arm_failpoint).collect(),
        }
    }

    pub fn count_on_hosts<'a>(
        hosts: impl IntoIterator<Item = &'a Host>,
        name: &'static str,
    ) -> Self {
        let arm_failpoint = |host: &Host| host.machine.get_failpoints().count_hits(name);
        Self {
            name,
            failpoints: hosts.into_iter().map(arm_failpoint).collect(),
        }
    }

    pub fn get_hit_count(&self) -> u64 {
        self.failpoints.iter().map(Failpoint::get_hit_count).sum()
    }

    pub async fn wait_for_hits(&self, hit_count: u64) {
        let hits = wait_until(2 * RECOVERY_TIMEOUT, || self.get_hit_count() >= hit_count);
        let result = timeout(RECOVERY_TIMEOUT, hits).await;
        assert!(
            result.is_ok(),
            "{} has {} hits, expected {hit_count}",
            self.name,
            self.get_hit_count()
        );
    }
}

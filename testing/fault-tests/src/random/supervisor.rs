//! Restarts the processes that end by themselves, and panics if one had no reason to.

use std::{convert::Infallible, time::Duration};

use liveshard_node::Exit;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::Run;
use crate::{Host, RECOVERY_TIMEOUT};

const RESTART_DELAY: Duration = Duration::from_millis(200);

impl Run {
    pub(super) async fn supervise_processes(&self) -> Infallible {
        loop {
            sleep(RESTART_DELAY).await;
            for host in self.cluster.list_hosts() {
                if host.get_exit().is_some() || host.machine.get_stop_reason().is_some() {
                    self.start_stopped_process(&host);
                }
            }
        }
    }

    pub(super) fn start_stopped_process(&self, host: &Host) {
        match (host.get_exit(), host.machine.get_stop_reason()) {
            _ if host.machine.is_running() => return,
            (None, None) => {}
            (Some(Ok(Exit::Removed(message))), _) => {
                assert!(
                    [host.get_node_id(), self.get_latest_node_id(host)]
                        .iter()
                        .any(|id| self.removed_node_ids.borrow().contains(id)),
                    "G8: host{} needs an operator to rejoin: {message}",
                    host.index
                );
                host.machine.get_disk().wipe_content();
            }
            reason => assert!(
                host.machine.get_disk().has_injected_failure(),
                "host{} stopped without a disk error: {reason:?}",
                host.index
            ),
        }
        tracing::info!(host = host.index, "restart");
        host.restart_process();
    }

    pub(super) async fn wait_for_all_processes(&self) {
        wait_until(RECOVERY_TIMEOUT, || {
            self.cluster.list_running_hosts().len() == self.scenario.host_count
        })
        .await;
        // A process that has just met a disk error may still exit.
        sleep(2 * RESTART_DELAY).await;
    }
}

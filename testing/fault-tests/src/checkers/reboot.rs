//! The check that a reboot beside a dead node needs no operator (G8).

use std::time::Duration;

use liveshard_history::Write;
use tokio::time::{sleep, timeout};

use crate::{Host, MUTABLE_KEYS, Workload};

/// Bounds both the time to exclude a dead node and the time to serve after a start.
pub const REBOOT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Kills `dead` during an orderly reboot of `rebooted`, or else before its power loss. Needs five
/// metadata voters without other faults, and leaves `dead` stopped.
pub async fn check_reboot_beside_dead_host(
    workload: &Workload,
    rebooted: &Host,
    dead: &Host,
    is_orderly: bool,
) {
    if is_orderly {
        rebooted.shut_down_node().await.expect("the process runs");
    }
    dead.machine.cut_power();
    if !is_orderly {
        sleep(REBOOT_TIMEOUT).await;
    }
    rebooted.machine.cut_power();
    rebooted.restart_process();
    check_service_returns(workload, rebooted).await;
}

/// Panics unless a write and a read of all shards succeed through `host` within [`REBOOT_TIMEOUT`].
pub async fn check_service_returns(workload: &Workload, host: &Host) {
    let (keys, mut last_error) = (Vec::from_iter(MUTABLE_KEYS), None);
    let send_requests = async || {
        let write = Write::Upsert(workload.allocate_write_id());
        workload.write_keys(host, &keys, write).await?;
        workload.count_keys(host, None).await
    };
    let attempts = async {
        while let Err(error) = send_requests().await {
            last_error = Some(error);
            sleep(RETRY_DELAY).await;
        }
    };
    assert!(
        timeout(REBOOT_TIMEOUT, attempts).await.is_ok(),
        "G8: host{} does not serve within {REBOOT_TIMEOUT:?} of a reboot: {last_error:?}",
        host.index
    );
}

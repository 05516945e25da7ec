//! Delays writes before their commit while flushes lag. See `journal/decisions/flush-back-pressure.md`.

use std::time::Duration;

use liveshard_model::SpaceLevel;
use liveshard_replica::ShardReplica;
use liveshard_replication::{OverloadCause, ProposeError};
use liveshard_storage::{StorageContext, WriteAdmission};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After this delay, a follower may be the better leader.
const HANDOVER_DELAY: Duration = Duration::from_secs(1);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns `None` if the group will refuse the write anyway.
pub(crate) async fn wait_for_admission(
    storage: &StorageContext,
    replica: &ShardReplica,
    byte_count: usize,
) -> Result<Option<WriteAdmission>, ProposeError> {
    let (start_time, group) = (Instant::now(), replica.get_group());
    loop {
        let admission = replica.get_store().try_admit_write(byte_count as u64);
        if admission.is_some()
            || !group.get_status().is_leader
            || storage.get_space_level() >= SpaceLevel::Low
        {
            return Ok(admission);
        } else if start_time.elapsed() >= ADMISSION_TIMEOUT {
            return Err(ProposeError::Overloaded(OverloadCause::FlushBacklog {
                timeout: ADMISSION_TIMEOUT,
            }));
        } else if start_time.elapsed() >= HANDOVER_DELAY {
            group.report_stall();
        }
        sleep(POLL_INTERVAL).await;
    }
}

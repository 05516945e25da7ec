//! Remembers that the WAL is shorter than the boot record of the process that wrote it.
//!
//! A replica with other voters recovers the missing records from them, as on an old disk (G8). A
//! sole voter cannot, so it stays passive until an operator accepts the loss.

use std::{io, path::Path, sync::atomic::Ordering, time::Duration};

use liveshard_runtime::{FileFormat, Runtime};
use liveshard_wal::Wal;
use tokio::time::sleep;

use crate::{Replication, ReplicationOptions, boot_record::read_previous_sequences};

/// Keeps the evidence across restarts. Only its existence matters.
const MARKER_PATH: &str = "wal-truncated";
const MARKER_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSTRUNC",
    version: 1,
};
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Returns whether this or an earlier process has found that records of a sole voter are missing.
/// Clears `options.assumes_current_disk` if any record is missing.
pub(crate) async fn detect_truncation(
    runtime: &Runtime,
    wal: &Wal,
    options: &mut ReplicationOptions,
) -> io::Result<bool> {
    let (path, last_sequence) = (Path::new(MARKER_PATH), wal.get_durable_sequence());
    let previous = read_previous_sequences(runtime).await.unwrap_or_default();
    if last_sequence < previous.durable_sequence {
        tracing::error!(
            last_sequence,
            previous.durable_sequence,
            "the WAL has lost durable records"
        );
        options.assumes_current_disk = false;
    }
    if last_sequence < previous.sole_voter_sequence {
        MARKER_FORMAT
            .write_file(runtime, path, &previous.sole_voter_sequence)
            .await?;
    }
    let has_marker = runtime.get_disk().has_path(path).await?;
    options.assumes_current_disk &= !has_marker;
    Ok(has_marker)
}

impl Replication {
    /// Returns once all replicas have caught up, or an operator has deleted the marker file.
    pub(crate) async fn resolve_truncation(self) {
        let context = &self.0.context;
        let (disk, path) = (context.runtime.get_disk(), Path::new(MARKER_PATH));
        loop {
            sleep(CHECK_INTERVAL).await;
            if !disk.has_path(path).await.unwrap_or(true) {
                return context.is_wal_truncated.store(false, Ordering::SeqCst);
            }
            let groups = self.list_groups();
            if !groups.is_empty() && self.has_repaired_logs() {
                context
                    .wal
                    .wait_until_durable(context.wal.get_submitted_sequence())
                    .await;
                if disk.remove_file(path).await.is_ok()
                    && disk.sync_parent_directory(path).await.is_ok()
                {
                    return;
                }
            }
            let sole_voters = groups.iter().filter_map(|group| {
                let (member, status) = (group.get_member(), group.get_status());
                (status.is_recovering && status.effective_configuration.list_voters().eq([member]))
                    .then_some(member.replica_id.0)
            });
            let replica_ids = Vec::from_iter(sole_voters);
            if !replica_ids.is_empty() {
                tracing::error!(
                    ?replica_ids,
                    "the WAL has lost its last records, and these replicas have no other copy. Restore \
                     a backup. To serve them without the lost writes instead, delete the file \
                     {MARKER_PATH} in the data directory"
                );
            }
        }
    }
}

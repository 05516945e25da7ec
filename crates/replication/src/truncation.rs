//! Remembers that the WAL is shorter than the boot record, the commit record, a peer's watermark or the
//! shard map proves.
//!
//! A replica with other voters recovers the missing records from them, as on an old disk (G8). A
//! sole voter cannot, so it stays passive until an operator accepts the loss.

use std::{io, path::Path, time::Duration};

use liveshard_model::ReplicaId;
use liveshard_runtime::{Backoff, FileFormat, Runtime};
use liveshard_wal::Wal;
use tokio::time::sleep;

use crate::{Member, Replication, ReplicationOptions, boot_record::read_previous_sequences};

/// Keeps the evidence across restarts. Only `late_rejection` reads its content.
pub(crate) const MARKER_PATH: &str = "wal-truncated";
const MARKER_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSTRUNC",
    version: 1,
};
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// A process passes through these states in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Truncation {
    Undetected,
    /// The marker file is not written yet.
    Detected,
    Recorded,
    /// An operator has accepted the loss, or all replicas have caught up.
    Resolved,
}

impl Truncation {
    /// Whether restarted sole voters must stay passive.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Detected | Self::Recorded)
    }
}

/// Durably keeps the sole voters of each later start passive, until an operator accepts the loss.
pub async fn write_truncation_marker(runtime: &Runtime) -> io::Result<()> {
    runtime
        .pass_failpoint("replication.write_truncation_marker")
        .await;
    (MARKER_FORMAT.write_file(runtime, Path::new(MARKER_PATH), &())).await
}

/// Returns whether this or an earlier process has found that records of a sole voter are missing.
/// Clears `options.assumes_current_disk` if any record is missing.
pub(crate) async fn detect_truncation(
    runtime: &Runtime,
    wal: &Wal,
    options: &mut ReplicationOptions,
) -> io::Result<Truncation> {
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
    let sole_voter_sequence =
        (previous.sole_voter_sequence).max(liveshard_wal::read_committed_sequence(runtime).await);
    if last_sequence < sole_voter_sequence {
        MARKER_FORMAT
            .write_file(runtime, path, &sole_voter_sequence)
            .await?;
    }
    let has_marker = runtime.get_disk().has_path(path).await?;
    options.assumes_current_disk &= !has_marker;
    Ok(if has_marker {
        Truncation::Recorded
    } else {
        Truncation::Undetected
    })
}

impl Replication {
    /// Whether some shard has no voter on another node, so that a rejoin would lose it.
    pub fn has_only_replica(&self) -> bool {
        !self.list_only_replicas().is_empty()
    }

    pub(crate) fn list_only_replicas(&self) -> Vec<ReplicaId> {
        (self.0.map_evidence.get()).map_or_else(Vec::new, |map| map.list_only_replicas())
    }

    /// The target of a running transfer may have applied entries that the sole voter `member` has
    /// lost, so it must not become a voter.
    pub(crate) fn is_awaiting_cancellation(&self, member: Member) -> bool {
        self.0.context.watermarks.is_catching_up()
            && (self.0.map_evidence.get()).is_some_and(|map| map.has_running_transfer(member))
    }

    fn list_passive_sole_voters(&self) -> Vec<Member> {
        let sole_voters = self.list_groups().into_iter().filter_map(|group| {
            let (member, status) = (group.get_member(), group.get_status());
            (status.is_recovering && status.effective_configuration.list_voters().eq([member]))
                .then_some(member)
        });
        sole_voters.collect()
    }

    /// Returns the only replicas that stay passive until an operator cancels their transfers.
    pub fn list_replicas_awaiting_cancellation(&self) -> Vec<Member> {
        let mut members = self.list_passive_sole_voters();
        members.retain(|&member| self.is_awaiting_cancellation(member));
        members
    }

    pub(crate) fn log_awaited_cancellations(&self) {
        for member in self.list_replicas_awaiting_cancellation() {
            tracing::error!(
                replica_id = %member.replica_id,
                "the WAL has lost its last records, and this only replica waits until you \
             cancel the transfer of its shard"
            );
        }
    }

    /// Whether the node has lost records, and no peer can supply those of its only replicas.
    pub fn needs_truncation_acceptance(&self) -> bool {
        self.0.context.watermarks.get_truncation() == Truncation::Recorded
            && (self.has_only_replica() || !self.list_passive_sole_voters().is_empty())
    }

    /// For a caller that has its own proof of lost records.
    pub fn report_truncation(&self) {
        self.0.context.watermarks.report_truncation();
    }

    /// Reports a truncation. Returns once a restart would know of it without the caller's proof.
    pub async fn record_truncation(&self) {
        self.report_truncation();
        self.wait_for_truncation(Truncation::Recorded).await;
    }

    /// Reports a truncation. Returns once an operator has accepted the loss, or no replica depends
    /// on that.
    pub async fn request_truncation_acceptance(&self) {
        self.report_truncation();
        self.wait_for_truncation(Truncation::Resolved).await;
    }

    async fn wait_for_truncation(&self, min_state: Truncation) {
        let mut states = self.0.context.watermarks.truncation.subscribe();
        drop(states.wait_for(|state| *state >= min_state).await);
    }

    /// Advances a truncation from its detection to `Truncation::Resolved`.
    pub(crate) async fn resolve_truncation(self) {
        let (runtime, watermarks) = (&self.0.context.runtime, &self.0.context.watermarks);
        self.wait_for_truncation(Truncation::Detected).await;
        let mut backoff = Backoff::for_background();
        while watermarks.get_truncation() == Truncation::Detected {
            match write_truncation_marker(runtime).await {
                Ok(()) => _ = watermarks.truncation.send_replace(Truncation::Recorded),
                Err(error) => {
                    tracing::warn!(%error, "cannot write {MARKER_PATH}");
                    backoff.wait_for_retry().await;
                }
            }
        }
        self.wait_for_marker_removal().await;
        watermarks.truncation.send_replace(Truncation::Resolved);
    }

    /// Returns once all replicas have caught up, or an operator has deleted the marker file.
    async fn wait_for_marker_removal(&self) {
        let context = &self.0.context;
        let (disk, path) = (context.runtime.get_disk(), Path::new(MARKER_PATH));
        loop {
            sleep(CHECK_INTERVAL).await;
            // Without the sync, a power loss could undo the operator's acceptance.
            if !disk.has_path(path).await.unwrap_or(true)
                && disk.sync_parent_directory(path).await.is_ok()
            {
                return;
            }
            if !self.list_groups().is_empty()
                && (self.list_only_replicas().into_iter()).all(|id| self.find_group(id).is_some())
                && self.has_repaired_logs()
            {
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
            let sole_voters = self.list_passive_sole_voters();
            let replica_ids = Vec::from_iter(sole_voters.iter().map(|voter| voter.replica_id.0));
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

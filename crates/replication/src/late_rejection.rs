//! Keeps the only replicas of a node whose watermark is rejected after a replica has stopped waiting.
//!
//! A running group cannot return to the old-disk check, and a rejoin would lose those replicas. The
//! node restarts instead, and its next process begins as a rejected one. An only metadata voter may
//! have committed other commands at lost versions, so that process also replaces its log.

use std::{io, path::Path};

use liveshard_model::{ClusterVersion, ReplicaId};
use liveshard_runtime::{Backoff, FileFormat, Runtime};

use crate::{Group, Replication, truncation::MARKER_PATH};

/// A truncation marker that also carries the rejection to the next process.
const MARKER_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSREJCT",
    version: 1,
};

/// Unlike the truncation marker, this one outlasts the operator's acceptance.
fn get_fork_marker_path(replica_id: ReplicaId) -> String {
    format!("metadata/forked-log-{replica_id}")
}

/// Whether the metadata replica `replica_id` has been active, as the only voter, on an old disk.
pub async fn is_log_forked(runtime: &Runtime, replica_id: ReplicaId) -> io::Result<bool> {
    let path = get_fork_marker_path(replica_id);
    runtime.get_disk().has_path(Path::new(&path)).await
}

async fn write_marker(runtime: &Runtime, path: &str) {
    let write = Backoff::for_background().retry_operation(
        || MARKER_FORMAT.write_file(runtime, Path::new(path), &()),
        |error: &io::Error| {
            tracing::warn!(%error, "cannot write {path}");
            true
        },
    );
    write.await.expect("every error is retried");
}

pub(crate) async fn is_rejection_recorded(runtime: &Runtime) -> bool {
    let marker = MARKER_FORMAT.read_file::<()>(runtime, Path::new(MARKER_PATH));
    matches!(marker.await, Ok(Some(())))
}

impl Replication {
    /// Resolves when the node must restart under the same id. Exactly one task awaits it.
    pub async fn wait_for_required_restart(&self) {
        let context = &self.0.context;
        context.watermarks.late_rejection.cancelled().await;
        let mut groups = self.list_groups();
        groups.iter().for_each(Group::stop_driver);
        groups.retain(Group::is_active_sole_voter);
        let mut backoff = Backoff::for_foreground();
        while (self.0.map_evidence.get()).is_some_and(|map| !map.has_newest_map()) {
            backoff.wait_for_retry().await;
        }
        let metadata_id = (self.0.map_evidence.get())
            .and_then(|map| map.find_only_metadata_replica())
            .filter(|_| context.runtime.get_cluster_version() >= ClusterVersion::V4);
        let active_ids = Vec::from_iter(groups.iter().map(|group| group.get_member().replica_id));
        // A sole voter that has forgotten other voters may have applied entries that they lack.
        let replica_ids = self.list_only_replicas();
        if replica_ids.is_empty()
            || !(active_ids.iter()).all(|&id| replica_ids.contains(&id) || Some(id) == metadata_id)
        {
            self.mark_as_rolled_back();
            return std::future::pending().await;
        }
        if let Some(replica_id) = metadata_id.filter(|id| active_ids.contains(id)) {
            write_marker(&context.runtime, &get_fork_marker_path(replica_id)).await;
        }
        write_marker(&context.runtime, MARKER_PATH).await;
        if context.watermarks.rollback_detection.is_cancelled() {
            return std::future::pending().await;
        }
        tracing::warn!("restarting to check all replicas again, because the disk is outdated");
    }
}

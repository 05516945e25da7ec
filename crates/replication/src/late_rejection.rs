//! Keeps the only replicas of a node whose stamp is rejected after a replica has stopped waiting.
//!
//! A running group cannot return to the old-disk check, and a rejoin would lose those replicas. The
//! node restarts instead, and its next process begins as a rejected one.

use std::{io, path::Path};

use liveshard_runtime::{Backoff, FileFormat, Runtime};

use crate::{Group, Replication, truncation::MARKER_PATH};

/// A truncation marker that also carries the rejection to the next process.
const MARKER_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSREJCT",
    version: 1,
};

pub(crate) async fn is_rejection_recorded(runtime: &Runtime) -> bool {
    let marker = MARKER_FORMAT.read_file::<()>(runtime, Path::new(MARKER_PATH));
    matches!(marker.await, Ok(Some(())))
}

impl Replication {
    /// Resolves when the node must restart under the same id. Exactly one task awaits it.
    pub async fn wait_for_required_restart(&self) {
        let context = &self.0.context;
        context.stamps.late_rejection.cancelled().await;
        let mut groups = self.list_groups();
        groups.iter().for_each(Group::stop_driver);
        groups.retain(Group::is_active_sole_voter);
        let mut backoff = Backoff::for_foreground();
        while (self.0.map_evidence.get()).is_some_and(|map| !map.has_newest_map()) {
            backoff.wait_for_retry().await;
        }
        // A sole voter that has forgotten other voters may have applied entries that they lack.
        let replica_ids = self.list_only_replicas();
        if replica_ids.is_empty()
            || !(groups.iter()).all(|group| replica_ids.contains(&group.get_member().replica_id))
        {
            self.mark_as_behind();
            return std::future::pending().await;
        }
        let write = Backoff::for_background().retry_operation(
            || MARKER_FORMAT.write_file(&context.runtime, Path::new(MARKER_PATH), &()),
            |error: &io::Error| {
                tracing::warn!(%error, "cannot write {MARKER_PATH}");
                true
            },
        );
        write.await.expect("every error is retried");
        if context.stamps.found_behind.is_cancelled() {
            return std::future::pending().await;
        }
        tracing::warn!("restarting to check all replicas again, because the disk is outdated");
    }
}

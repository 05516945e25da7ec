//! Lets the next process complete a removal on whose announcement the metadata replica may have
//! relied (G8). A marker is a file named `<kind>-<node id>-<random number>`. Only a guarded one has content.

use std::{io, path::Path};

use liveshard_model::{Error, NodeId, Result};
use liveshard_runtime::{Backoff, FileFormat, Runtime};
use liveshard_shard_map::{JoinNode, JoinToken, WorkingReplicas};

use crate::Cluster;

const DIRECTORY: &str = "metadata/removals";
const FORCED_KIND: &str = "forced";
const JOIN_KIND: &str = "join";
const GUARDED_KIND: &str = "guarded";
const GUARD_FORMAT: FileFormat = FileFormat {
    magic: *b"LSRGUARD",
    version: 1,
};

/// The request that has announced a removal.
#[derive(Clone)]
pub(crate) enum Marker {
    Join,
    /// A recovery, or a forced removal through an earlier release.
    Forced,
    Guarded(WorkingReplicas),
}

async fn create_guarded_marker(runtime: &Runtime, path: &Path, guard: &WorkingReplicas) {
    let creation = async {
        (runtime.get_disk().create_directory(Path::new(DIRECTORY))).await?;
        GUARD_FORMAT.write_file(runtime, path, guard).await
    };
    if let Err(error) = creation.await {
        tracing::warn!(?path, %error, "cannot record the announced removal of a peer");
    }
}

/// A disk error must not block the removal that restores the quorum, so it only omits the marker.
pub(crate) async fn create_marker(runtime: &Runtime, path: &Path) {
    let disk = runtime.get_disk();
    let creation = async {
        if !disk.has_path(path).await? {
            let directory = path.parent().expect("a marker is in a directory");
            disk.create_directory(directory).await?;
            disk.create_file(path).await?;
        }
        disk.sync_parent_directory(path).await
    };
    if let Err(error) = creation.await {
        tracing::warn!(?path, %error, "cannot record the announced removal of a peer");
    }
}

impl Cluster {
    /// Runs `completion` while a durable marker exists.
    pub(crate) async fn run_with_marker(
        &self,
        node_id: NodeId,
        marker: Marker,
        completion: impl Future<Output = ()>,
    ) {
        let runtime = &self.membership.runtime;
        let number = runtime.generate_random_u64();
        let kind = match marker {
            Marker::Join => JOIN_KIND,
            Marker::Forced => FORCED_KIND,
            Marker::Guarded(_) => GUARDED_KIND,
        };
        let path = Path::new(DIRECTORY).join(format!("{kind}-{node_id}-{number}"));
        match &marker {
            Marker::Guarded(guard) => create_guarded_marker(runtime, &path, guard).await,
            _ => create_marker(runtime, &path).await,
        }
        completion.await;
        self.remove_marker(&path).await;
    }

    pub(crate) async fn remove_marker(&self, path: &Path) {
        let reclaimer = self.membership.runtime.get_reclaimer();
        let removal =
            Backoff::for_background().retry_operation(|| reclaimer.move_to_trash(path), |_| true);
        removal.await.expect("every error is retried");
    }

    /// Completes the removals whose markers an earlier process has left.
    pub(crate) async fn resume_announced_removals(self) {
        let disk = self.membership.runtime.get_disk();
        let listing = Backoff::for_background().retry_operation(
            || disk.list_directory(Path::new(DIRECTORY)),
            |error| error.kind() != io::ErrorKind::NotFound,
        );
        for entry in listing.await.unwrap_or_default() {
            let path = Path::new(DIRECTORY).join(&entry.name);
            if let [kind, node_id, _] = Vec::from_iter(entry.name.split('-'))[..]
                && let Ok(node_id) = node_id.parse().map(NodeId)
            {
                let marker = match kind {
                    FORCED_KIND => Marker::Forced,
                    // The default guard accepts only a node without replicas.
                    GUARDED_KIND => Marker::Guarded(
                        (GUARD_FORMAT
                            .read_optional_file(&self.membership.runtime, &path)
                            .await)
                            .unwrap_or_default(),
                    ),
                    _ => Marker::Join,
                };
                let completion = Backoff::for_foreground()
                    .retry_operation(|| self.resume_removal(node_id, &marker), |_| true);
                completion.await.expect("every error is retried");
            }
            self.remove_marker(&path).await;
        }
    }

    /// Fails if it must be repeated. A node that has returned stays if a shard needs it.
    pub(crate) async fn resume_removal(&self, node_id: NodeId, marker: &Marker) -> Result<()> {
        let is_forced = !matches!(marker, Marker::Join);
        let map = self.read_linearizable_map().await?;
        let result = if !map.is_staying(node_id) {
            Ok(())
        } else if is_forced && self.is_node_lost(node_id).await? {
            // The removal was checked, or its loss was accepted, before its announcement.
            let guard = match marker {
                Marker::Guarded(guard) => Some(guard.clone()),
                _ => None,
            };
            match self.submit_forced_removal(node_id, guard.clone()).await {
                Err(Error::InvalidInput(_)) if guard.is_some() => Ok(()),
                result => result.map(drop),
            }
        } else if is_forced {
            self.remove_node(node_id, true).await
        } else {
            // With a successor at its address, the node rejoins without an operator.
            let node = &map.nodes[&node_id];
            let join = JoinNode {
                join_token: JoinToken(node.join_token.0.wrapping_add(1)),
                location: node.location.clone(),
                predecessor_id: Some(node_id),
                observed_version: map.version,
            };
            match map
                .list_predecessors(&join)?
                .iter()
                .all(|&id| id == node_id)
            {
                true => self.repeat_join(&join).await.map(drop),
                // Another member has taken the address.
                false => Ok(()),
            }
        };
        match result {
            Err(_) if self.is_node_reachable(node_id) => Ok(()),
            result => result,
        }
    }
}

//! The lock with which the target refuses the writes of other clients. See `journal/decisions/migration-lock.md`.

use std::time::Duration;

use anyhow::{Result, ensure};
use liveshard_model::{ClusterOverview, ClusterVersion, MigrationLock};
use liveshard_runtime::Backoff;

use crate::{collection::RemoteCollection, marker::Marker, pass::Migration};

/// The cluster version rises only some time after the last upgraded node has become ready.
const UPGRADE_BACKOFF: Backoff = Backoff::for_foreground().with_timeout(Duration::from_secs(10));

/// Fails unless the cluster of `target` has migration locks.
pub async fn check_lock_support(target: &RemoteCollection) -> Result<()> {
    let (client, mut backoff) = (target.get_client(), UPGRADE_BACKOFF);
    let version = loop {
        let overview: ClusterOverview = client.fetch_resource(&["cluster", "overview"]).await?;
        if overview.cluster_version >= ClusterVersion::V4 || backoff.is_expired() {
            break overview.cluster_version;
        }
        backoff.wait_for_retry().await;
    };
    ensure!(
        version >= ClusterVersion::V4,
        "the target has cluster version {version}, but a pass needs version {} to lock its collection. \
         Finish the upgrade first; --verify and --dry-run work without it",
        ClusterVersion::V4
    );
    Ok(())
}

/// Fails if `target` is locked, and no full pass has succeeded since a filtered one.
pub async fn check_unfiltered_copy(target: &RemoteCollection) -> Result<()> {
    ensure!(
        target.fetch_lock().await?.is_none()
            || !Marker::from_info(&target.fetch_info().await?)
                .is_some_and(|marker| marker.is_filtered_copy),
        "the last successful pass has compared only the matches of its --filter, so {:?} may lack other changes of the \
         source. Repeat that pass without --keep-lock, which compares all points and unlocks the target, \
         or add --accept-data-loss",
        target.get_location()
    );
    Ok(())
}

impl Migration {
    /// Locks the target, and then runs `preparation`, which writes no point or index. If that
    /// fails, only a target that an interrupted pass had locked stays locked.
    pub async fn lock_target<T>(&self, preparation: impl Future<Output = Result<T>>) -> Result<T> {
        let target = &self.target;
        let previous_lock = target.fetch_lock().await?;
        let result = match (target.acquire_lock(self.source.collection.get_location(), None)).await
        {
            Ok(()) => preparation.await,
            Err(error) => Err(error.context("cannot lock the target")),
        };
        if result.is_err() && (previous_lock.is_some() || target.release_lock().await.is_err()) {
            self.report_remaining_lock();
        }
        result
    }

    pub fn report_remaining_lock(&self) {
        eprintln!(
            "The target may still refuse the writes of other clients. Finish the migration, or run `{}`.",
            MigrationLock::format_release_command(self.target.get_name())
        );
    }
}

//! The lock with which the target refuses the writes of other clients. See `journal/migration-lock.md`.

use anyhow::{Result, ensure};
use liveshard_model::{ClusterOverview, ClusterVersion, MigrationLock};

use super::{collection::RemoteCollection, pass::Migration};

/// Fails unless the cluster of `target` has migration locks.
pub async fn check_lock_support(target: &RemoteCollection) -> Result<()> {
    let client = target.get_client();
    let overview: ClusterOverview = client.fetch_resource(&["cluster", "overview"]).await?;
    let version = overview.cluster_version;
    ensure!(
        version >= ClusterVersion::V4,
        "the target has cluster version {version}, but a pass needs version {} to lock its collection. \
         Finish the upgrade first; --verify and --dry-run work without it",
        ClusterVersion::V4
    );
    Ok(())
}

impl Migration {
    /// Locks the target, and then runs `preparation`, which writes no point or index. If that
    /// fails, only a target that an interrupted pass had locked stays locked.
    pub async fn lock_target<T>(&self, preparation: impl Future<Output = Result<T>>) -> Result<T> {
        let target = &self.target;
        let previous_lock = target.fetch_lock().await?;
        let result = match (target.acquire_lock(self.source.collection.get_location())).await {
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
            "The target may still refuse the writes of other clients. Finish the pass, or run `{}`.",
            MigrationLock::format_release_command(self.target.get_name())
        );
    }
}

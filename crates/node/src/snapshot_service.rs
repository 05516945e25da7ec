//! Admits snapshot, backup and restore requests and dispatches them.

use std::sync::Arc;

use async_trait::async_trait;
use liveshard_model::*;
use liveshard_runtime::Executor;
use liveshard_snapshot as snapshot;

use crate::{components::Components, node::Node};

impl Node {
    /// Like `run_to_completion`, for a request that hashes or copies bulk data.
    async fn run_bulk_request<T: Send + 'static, F>(
        &self,
        run_request: impl FnOnce(Arc<Components>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.run_to_completion(|components| {
            components
                .runtime
                .clone()
                .spawn_task_on(Executor::Bulk, run_request(components))
        })
        .await
    }
}

#[async_trait]
impl SnapshotService for Node {
    async fn create_snapshot(
        &self,
        scope: SnapshotScope,
        is_asynchronous: bool,
    ) -> Result<Option<SnapshotInfo>> {
        self.run_bulk_request(|components| {
            snapshot::create_snapshot(components.snapshots.clone(), scope, is_asynchronous)
        })
        .await
    }

    async fn list_snapshots(&self, scope: SnapshotScope) -> Result<Vec<SnapshotInfo>> {
        let (components, _permit) = self.admit_request()?;
        let snapshots = snapshot::list_snapshots(&components.snapshots, scope).await?;
        Ok(snapshots
            .into_iter()
            .map(|(_, snapshot)| snapshot.info)
            .collect())
    }

    async fn download_snapshot(
        &self,
        scope: SnapshotScope,
        name: &str,
    ) -> Result<(SnapshotInfo, ByteStream)> {
        let name = name.to_owned();
        self.run_bulk_request(|components| {
            snapshot::download_snapshot(components.snapshots.clone(), scope, name)
        })
        .await
    }

    async fn delete_snapshot(&self, scope: SnapshotScope, name: &str) -> Result<()> {
        let (components, _permit) = self.admit_request()?;
        snapshot::delete_snapshot(&components.snapshots, scope, name).await
    }

    async fn restore_snapshot(
        &self,
        scope: SnapshotScope,
        input: RestoreInput,
        options: RestoreOptions,
    ) -> Result<Option<RestoreId>> {
        self.run_bulk_request(|components| {
            snapshot::restore_snapshot(components.restores.clone(), scope, input, options)
        })
        .await
    }

    async fn list_restores(&self) -> Result<Vec<RestoreInfo>> {
        let (components, _permit) = self.admit_request()?;
        snapshot::list_restores(&components.restores).await
    }

    async fn abort_restore(&self, id: RestoreId) -> Result<()> {
        self.run_to_completion(|components| {
            snapshot::abort_restore(components.restores.clone(), id)
        })
        .await
    }

    async fn create_backup(
        &self,
        collection_name: &str,
        is_full: bool,
        is_asynchronous: bool,
    ) -> Result<BackupInfo> {
        let name = collection_name.to_owned();
        self.run_bulk_request(|components| {
            snapshot::create_backup(components.snapshots.clone(), name, is_full, is_asynchronous)
        })
        .await
    }

    async fn preview_backup(&self, collection_name: &str, is_full: bool) -> Result<BackupInfo> {
        let name = collection_name.to_owned();
        self.run_bulk_request(|components| {
            snapshot::preview_backup(components.snapshots.clone(), name, is_full)
        })
        .await
    }

    async fn list_backups(&self) -> Result<Vec<BackupInfo>> {
        self.run_bulk_request(|components| snapshot::list_backups(components.snapshots.clone()))
            .await
    }

    async fn verify_backup(&self, name: &str) -> Result<Vec<String>> {
        let name = name.to_owned();
        self.run_bulk_request(|components| {
            snapshot::verify_backup(components.snapshots.clone(), name)
        })
        .await
    }

    async fn delete_backup(&self, name: &str) -> Result<()> {
        let name = name.to_owned();
        self.run_bulk_request(|components| {
            snapshot::delete_backup(components.snapshots.clone(), name)
        })
        .await
    }

    async fn set_backup_schedule(
        &self,
        collection_name: &str,
        policy: Option<BackupPolicy>,
    ) -> Result<()> {
        let name = collection_name.to_owned();
        self.run_bulk_request(|components| async move {
            let snapshots = components.snapshots.clone();
            match policy {
                Some(policy) => snapshot::set_schedule(snapshots, name, policy).await,
                None => snapshot::remove_schedule(snapshots, name).await,
            }
        })
        .await
    }

    async fn list_restore_windows(&self, source: ArchiveSource) -> Result<Vec<RestoreWindow>> {
        self.run_bulk_request(|components| {
            snapshot::list_restore_windows(components.snapshots.clone(), source)
        })
        .await
    }

    async fn restore_to_time(
        &self,
        request: TimeRestore,
        options: RestoreOptions,
    ) -> Result<TimeRestoreInfo> {
        self.run_bulk_request(|components| {
            snapshot::restore_to_time(components.restores.clone(), request, options)
        })
        .await
    }
}

//! Admits snapshot, backup and restore requests and dispatches them.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use liveshard_backup::stream_archive;
use liveshard_model::*;
use liveshard_runtime::Executor;
use liveshard_shard_map::SnapshotCommand;

use super::{backup, capture, catalog, restore, restore_driver, restore_progress};
use crate::{Node, context::Context};

impl Node {
    /// Like `run_to_completion`, for a request that hashes or copies bulk data.
    async fn run_bulk_request<T: Send + 'static, F>(
        &self,
        run_request: impl FnOnce(Arc<Context>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.run_to_completion(|context| {
            context
                .runtime
                .clone()
                .spawn_task_on(Executor::Bulk, run_request(context))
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
        self.run_bulk_request(|context| async move {
            let map = context.cluster.read_linearizable_map().await?;
            let collection = catalog::resolve_scope(&map, &scope)?;
            // An asynchronous request could not report this later.
            capture::check_restores(&map, &collection, scope.shard_id)?;
            drop(map);
            let creation = catalog::create_snapshot(context.clone(), collection, scope.shard_id);
            if !is_asynchronous {
                return creation.await.map(Some);
            }
            let creation = creation
                .inspect_err(move |error| tracing::warn!(%scope, %error, "the snapshot failed"));
            context
                .runtime
                .spawn_task_on(Executor::Bulk, creation)
                .detach();
            Ok(None)
        })
        .await
    }

    async fn list_snapshots(&self, scope: SnapshotScope) -> Result<Vec<SnapshotInfo>> {
        let (context, _permit) = self.admit_request()?;
        let snapshots = catalog::list_snapshots(context, scope).await?;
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
        self.run_bulk_request(|context| async move {
            let (_, snapshot) = catalog::find_snapshot(&context, scope, &name).await?;
            let reader = context.repository.open_contents(&snapshot.contents).await?;
            // The client has the status by then, and sees only a truncated body.
            let archive = stream_archive(reader).await?.inspect_err(move |error| {
                tracing::error!(name, %error, "the snapshot download failed");
            });
            Ok((snapshot.info, archive.boxed()))
        })
        .await
    }

    async fn delete_snapshot(&self, scope: SnapshotScope, name: &str) -> Result<()> {
        let (context, _permit) = self.admit_request()?;
        let (id, _) = catalog::find_snapshot(context, scope, name).await?;
        let command = SnapshotCommand::DeleteSnapshot {
            id,
            is_published: true,
        };
        context
            .cluster
            .submit_command(command.into())
            .await
            .map(drop)
    }

    async fn restore_snapshot(
        &self,
        scope: SnapshotScope,
        input: RestoreInput,
        options: RestoreOptions,
    ) -> Result<Option<RestoreId>> {
        self.run_bulk_request(|context| restore::restore_snapshot(context, scope, input, options))
            .await
    }

    async fn list_restores(&self) -> Result<Vec<RestoreInfo>> {
        let (context, _permit) = self.admit_request()?;
        restore_progress::list_restores(context).await
    }

    async fn abort_restore(&self, id: RestoreId) -> Result<()> {
        self.run_to_completion(|context| restore_driver::abort_restore(context, id))
            .await
    }

    async fn create_backup(
        &self,
        collection_name: &str,
        is_full: bool,
        is_asynchronous: bool,
    ) -> Result<BackupInfo> {
        let name = collection_name.to_owned();
        self.run_bulk_request(|context| {
            backup::create_backup(context, name, is_full, is_asynchronous)
        })
        .await
    }

    async fn preview_backup(&self, collection_name: &str, is_full: bool) -> Result<BackupInfo> {
        let name = collection_name.to_owned();
        self.run_bulk_request(|context| backup::preview_backup(context, name, is_full))
            .await
    }

    async fn list_backups(&self) -> Result<Vec<BackupInfo>> {
        self.run_bulk_request(|context| async move {
            context.repository.require_store()?.list_backups().await
        })
        .await
    }

    async fn verify_backup(&self, name: &str) -> Result<Vec<String>> {
        let name = name.to_owned();
        self.run_bulk_request(|context| async move {
            let plan = context
                .repository
                .require_store()?
                .read_complete_plan(&name)
                .await?;
            context
                .repository
                .open_contents(&plan.to_contents())
                .await?
                .verify_files()
                .await
        })
        .await
    }

    async fn delete_backup(&self, name: &str) -> Result<()> {
        let name = name.to_owned();
        self.run_bulk_request(|context| async move {
            context
                .repository
                .require_store()?
                .delete_backup(&name)
                .await
        })
        .await
    }
}

//! Changes and enforces migration locks. See `journal/decisions/migration-lock.md`.

use async_trait::async_trait;
use liveshard_model::{
    FieldSchema, JsonPath, MigrationLock, MigrationService, MigrationToken, Result, Tagged,
    WriteRequest,
};
use liveshard_shard_map::{Command, MigrationCommand};

use crate::{
    Node, catalog,
    context::Context,
    target::{Target, TargetError, TargetResult, require_collection},
};

#[async_trait]
impl MigrationService for Node {
    async fn get_migration_lock(&self, name: &str) -> Result<Option<MigrationLock>> {
        let (context, _permit) = self.admit_request()?;
        let map = context.read_current_map().await?;
        let collection_id = require_collection(&map, name)?.id;
        Ok(map.get_migration_lock(collection_id).cloned())
    }

    async fn acquire_migration_lock(&self, name: &str, lock: MigrationLock) -> Result<()> {
        lock.validate()?;
        self.change_lock(name, MigrationCommand::AcquireLock(Tagged(lock)))
            .await
    }

    async fn release_migration_lock(
        &self,
        name: &str,
        token: Option<MigrationToken>,
    ) -> Result<()> {
        self.change_lock(name, MigrationCommand::ReleaseLock(token))
            .await
    }

    async fn write_points_with_token(
        &self,
        name: &str,
        request: WriteRequest,
        token: MigrationToken,
    ) -> Result<u64> {
        self.run_write(name, request, Some(token)).await
    }

    async fn set_payload_index_with_token(
        &self,
        name: &str,
        key: JsonPath,
        schema: Option<FieldSchema>,
        token: MigrationToken,
    ) -> Result<()> {
        let name = name.to_owned();
        self.run_to_completion(|context| async move {
            catalog::set_payload_index(&context, &name, key, schema, Some(token)).await
        })
        .await
    }
}

impl Node {
    async fn change_lock(&self, name: &str, command: MigrationCommand) -> Result<()> {
        let name = name.to_owned();
        self.run_to_completion(|context| async move {
            let collection = context.resolve_current_target(&name).await?.collection;
            context.cluster.load_map().check_migration_support()?;
            let command = Command::Migration(collection.id, command);
            let version = context.cluster.submit_command(command).await?;
            catalog::fence_change(&context, collection, version, "migration lock").await
        })
        .await
    }
}

/// Fails unless the collection accepts a write with `token`. The local map suffices to accept it,
/// because shards refuse `target` if the lock has changed since. A refusal reaches no shard, so it
/// needs a confirmed map.
pub(crate) async fn check_token(
    context: &Context,
    name: &str,
    target: &Target,
    token: Option<MigrationToken>,
) -> TargetResult<()> {
    let check_local_map =
        || (context.cluster.load_map()).check_migration_token(target.collection.id, token);
    if check_local_map().is_ok() {
        return Ok(());
    }
    // Boxed, so that this rare path does not enlarge the future of every write.
    let confirmed = Box::pin(context.resolve_confirmed_target(name)).await?;
    if confirmed.collection.id != target.collection.id {
        return Err(TargetError::StaleMap {
            minimum_version: confirmed.map_version,
        });
    }
    Ok(check_local_map()?)
}

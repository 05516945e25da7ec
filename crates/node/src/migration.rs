//! Changes migration locks. See `journal/decisions/migration-lock.md`.

use async_trait::async_trait;
use liveshard_model::{
    FieldSchema, JsonPath, MigrationLock, MigrationService, MigrationToken, Result, Tagged,
    WriteRequest,
};
use liveshard_routing::{read_current_map, require_collection, resolve_current_collection};
use liveshard_shard_map::{Command, MigrationCommand};

use crate::{catalog, node::Node};

#[async_trait]
impl MigrationService for Node {
    async fn get_migration_lock(&self, name: &str) -> Result<Option<MigrationLock>> {
        let (components, _permit) = self.admit_request()?;
        let map = read_current_map(&components.cluster).await?;
        let collection_id = require_collection(&map, name)?.id;
        Ok(map.get_migration_lock(collection_id).cloned())
    }

    async fn acquire_migration_lock(
        &self,
        name: &str,
        lock: MigrationLock,
        previous_token: Option<MigrationToken>,
    ) -> Result<()> {
        lock.validate()?;
        let command = match previous_token {
            Some(token) => MigrationCommand::ReplaceLock(token, Tagged(lock)),
            None => MigrationCommand::AcquireLock(Tagged(lock)),
        };
        self.change_lock(name, command).await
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
        self.run_to_completion(|components| async move {
            catalog::set_payload_index(&components.catalog, &name, key, schema, Some(token)).await
        })
        .await
    }
}

impl Node {
    async fn change_lock(&self, name: &str, command: MigrationCommand) -> Result<()> {
        let name = name.to_owned();
        self.run_to_completion(|components| async move {
            let collection = resolve_current_collection(&components.cluster, &name)
                .await?
                .collection;
            components.cluster.load_map().check_migration_support()?;
            let command = Command::Migration(collection.id, command);
            let version = components.cluster.submit_command(command).await?;
            catalog::fence_change(&components.catalog, collection, version, "migration lock").await
        })
        .await
    }
}

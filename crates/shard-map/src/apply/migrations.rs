//! Migration locks. Each change raises the collection's minimum map version, so a shard accepts only
//! the writes of coordinators that know its latest fenced lock.

use liveshard_model::{
    ClusterVersion, CollectionId, Error, FieldSchema, JsonPath, MigrationLock, MigrationToken,
    Result, Tagged,
};
use serde::{Deserialize, Serialize};

use super::collections::{raise_minimum_map_version, set_payload_index};
use crate::ShardMap;

/// The variant order is part of the stored format: append new variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MigrationCommand {
    /// Fails during a restore, and if a migration from another source has the lock.
    AcquireLock(Tagged<MigrationLock>),
    /// With a token, fails if the lock has another one.
    ReleaseLock(Option<MigrationToken>),
    /// `Command::SetPayloadIndex` for the holder of the lock.
    SetPayloadIndex {
        token: MigrationToken,
        key: JsonPath,
        schema: Option<FieldSchema>,
    },
    /// Like `AcquireLock`, but fails unless the lock has this token or the new one.
    ReplaceLock(MigrationToken, Tagged<MigrationLock>),
}

impl ShardMap {
    pub fn get_migration_lock(&self, collection_id: CollectionId) -> Option<&MigrationLock> {
        self.migration_locks.get(&collection_id)
    }

    /// Fails unless a `Command::Migration` may be proposed.
    pub fn check_migration_support(&self) -> Result<()> {
        if self.cluster_version >= ClusterVersion::V4 {
            return Ok(());
        }
        Err(Error::InvalidInput(format!(
            "Migration locks need cluster version {}, but the cluster has version {}. Finish the upgrade first",
            ClusterVersion::V4,
            self.cluster_version
        )))
    }

    /// Fails unless the collection accepts a write with `token`.
    pub fn check_migration_token(
        &self,
        collection_id: CollectionId,
        token: Option<MigrationToken>,
    ) -> Result<()> {
        let lock = self.get_migration_lock(collection_id);
        if lock.map(|lock| lock.token) == token {
            return Ok(());
        }
        let name = &self.require_collection(collection_id)?.name;
        Err(match (lock, token) {
            (Some(lock), None) => lock.to_error(name),
            _ => Error::InvalidInput(format!(
                "This migration pass has lost the lock of collection `{name}`: it was released, or another pass has taken it"
            )),
        })
    }
}

pub fn apply_migration_command(
    map: &mut ShardMap,
    collection_id: CollectionId,
    command: &MigrationCommand,
) -> Result<()> {
    let name = &map.require_collection(collection_id)?.name;
    let current_lock = map.get_migration_lock(collection_id);
    match command {
        MigrationCommand::SetPayloadIndex { token, key, schema } => {
            map.check_migration_token(collection_id, Some(*token))?;
            return set_payload_index(map, collection_id, key, schema.as_ref());
        }
        MigrationCommand::AcquireLock(Tagged(lock))
        | MigrationCommand::ReplaceLock(_, Tagged(lock)) => {
            if let MigrationCommand::ReplaceLock(token, _) = command
                && current_lock != Some(lock)
            {
                map.check_migration_token(collection_id, Some(*token))?;
            }
            if let Some(other) = current_lock.filter(|other| other.source != lock.source) {
                return Err(other.to_error(name));
            }
            (map.migration_locks).insert(collection_id, lock.clone());
        }
        MigrationCommand::ReleaseLock(token) => {
            if token.is_some() && current_lock.is_some() {
                map.check_migration_token(collection_id, *token)?;
            }
            map.migration_locks.remove(&collection_id);
        }
    }
    raise_minimum_map_version(map, collection_id, map.version);
    Ok(())
}

//! The lock that reserves a collection's writes for one pass of `liveshard migrate`.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{Error, FieldSchema, JsonPath, Result, WriteRequest};

const MAX_SOURCE_BYTES: usize = 2048;

/// Identifies one process of `migrate`. It is no secret, and grants no access.
pub type MigrationToken = uuid::Uuid;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationLock {
    pub token: MigrationToken,
    /// The URL of the source collection. A lock replaces only one of the same source.
    pub source: String,
}

impl MigrationLock {
    pub fn validate(&self) -> Result<()> {
        match self.source.len() {
            1..=MAX_SOURCE_BYTES => Ok(()),
            byte_count => Err(Error::OutOfRange(format!(
                "`source` must have from 1 to {MAX_SOURCE_BYTES} bytes, got {byte_count}"
            ))),
        }
    }

    pub fn format_release_command(collection_name: &str) -> String {
        format!("liveshard migrate {collection_name:?} --unlock")
    }

    /// The error for a request that this lock refuses.
    pub fn to_error(&self, collection_name: &str) -> Error {
        Error::InvalidInput(format!(
            "Collection `{collection_name}` is locked by a migration from {}, and refuses other \
             writes until its last pass ends. If it was abandoned, run `{}`",
            self.source,
            Self::format_release_command(collection_name)
        ))
    }
}

/// A write takes effect only if its `token` is that of the collection's lock, or if it has none and
/// the collection is unlocked. A change of the lock returns once every shard enforces it.
#[async_trait]
pub trait MigrationService {
    async fn get_migration_lock(&self, name: &str) -> Result<Option<MigrationLock>>;
    /// With a `previous_token`, replaces only the lock that has it.
    async fn acquire_migration_lock(
        &self,
        name: &str,
        lock: MigrationLock,
        previous_token: Option<MigrationToken>,
    ) -> Result<()>;
    /// Without a `token`, releases any lock.
    async fn release_migration_lock(&self, name: &str, token: Option<MigrationToken>)
    -> Result<()>;

    /// `Service::write_points` with a token.
    async fn write_points_with_token(
        &self,
        name: &str,
        request: WriteRequest,
        token: MigrationToken,
    ) -> Result<u64>;
    /// `Service::set_payload_index` with a token.
    async fn set_payload_index_with_token(
        &self,
        name: &str,
        key: JsonPath,
        schema: Option<FieldSchema>,
        token: MigrationToken,
    ) -> Result<()>;
}

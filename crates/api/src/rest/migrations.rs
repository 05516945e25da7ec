//! Handlers for the lock of `liveshard migrate`.

use liveshard_model::{MigrationLock, Result};

use super::call::Call;

pub async fn get_lock(call: Call) -> Result<Option<MigrationLock>> {
    call.service
        .get_migration_lock(call.get_collection_name())
        .await
}

pub async fn acquire_lock(mut call: Call) -> Result<bool> {
    let lock = call.parse_body().await?;
    call.service
        .acquire_migration_lock(
            call.get_collection_name(),
            lock,
            call.parse_migration_token()?,
        )
        .await?;
    Ok(true)
}

pub async fn release_lock(call: Call) -> Result<bool> {
    let token = call.parse_migration_token()?;
    call.service
        .release_migration_lock(call.get_collection_name(), token)
        .await?;
    Ok(true)
}

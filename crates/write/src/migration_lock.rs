//! Enforces migration locks. See `journal/decisions/migration-lock.md`.

use liveshard_cluster::Cluster;
use liveshard_model::MigrationToken;
use liveshard_read::{ShardReader, resolve_confirmed_collection};
use liveshard_routing::{CollectionError, CollectionResult, ResolvedCollection};

/// Fails unless the collection accepts a write with `token`. The local map suffices to accept it,
/// because shards refuse `resolved` if the lock has changed since. A refusal reaches no shard, so it
/// needs a confirmed map.
pub(crate) async fn check_token(
    cluster: &Cluster,
    reader: &ShardReader,
    name: &str,
    resolved: &ResolvedCollection,
    token: Option<MigrationToken>,
) -> CollectionResult<()> {
    let check_local_map =
        || (cluster.load_map()).check_migration_token(resolved.collection.id, token);
    if check_local_map().is_ok() {
        return Ok(());
    }
    // Boxed, so that this rare path does not enlarge the future of every write.
    let confirmed = Box::pin(resolve_confirmed_collection(reader, name)).await?;
    if confirmed.collection.id != resolved.collection.id {
        return Err(CollectionError::StaleMap {
            minimum_version: confirmed.map_version,
        });
    }
    Ok(check_local_map()?)
}

//! Finds this node's copies of the replicas and codebooks in the shard map.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_model::GlobalShardId;
use liveshard_replica::ShardReplica;
use liveshard_shard_map::Collection;
use liveshard_storage::{StorageContext, StoredCodebook};
use liveshard_transfer::Reconciler;

pub fn get_local_replica(reconciler: &Reconciler, key: GlobalShardId) -> Option<Arc<ShardReplica>> {
    reconciler.load_table().get(&key).cloned()
}

/// Returns the current codebook of `vector_name`, if there is one and this node has it.
pub fn get_codebook(
    storage: &StorageContext,
    collection: &Collection,
    vector_name: &str,
) -> Option<Arc<StoredCodebook>> {
    storage
        .get_codebook_store()
        .get_codebook(collection.codebooks.get(vector_name)?.hash)
}

/// A sealed group keeps running on nodes with a stale map after a restore has replaced it. So
/// its read barriers and responses count only if this returns false afterwards (G2).
pub async fn may_be_replaced(cluster: &Cluster, replica: &ShardReplica) -> bool {
    if replica.get_seal().is_none() {
        return false;
    }
    // Boxed, so that this rare path does not enlarge the future of every read.
    let map = Box::pin(cluster.read_linearizable_map()).await;
    !map.is_ok_and(|map| {
        (map.get_shard(replica.get_key())).is_some_and(|shard| shard.restored_version.is_none())
    })
}

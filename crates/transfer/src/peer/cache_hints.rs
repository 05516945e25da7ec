//! Gives a new replica the page cache of its source. See `journal/decisions/replica-warm-up.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{ClusterVersion, ContentHash, NodeId};
use liveshard_runtime::CachedBlocks;

use super::{FindCachedBlocks, LeaseId, call_peer};
use crate::context::Context;

/// The response waits behind the chunks of all transfers between the two nodes.
const HINT_TIMEOUT: Duration = Duration::from_secs(10);

/// Selects the blocks of a leased checkpoint that stay in the page cache of this node.
pub(super) struct CacheHints {
    pub context: Arc<Context>,
    pub source_id: NodeId,
    pub lease_id: LeaseId,
    /// The files of vectors and payloads. The others stay cached, because opening the replica reads them.
    pub record_hashes: BTreeSet<ContentHash>,
}

impl CacheHints {
    /// Returns `None` if all blocks should stay cached. A failure costs only later disk reads.
    pub async fn find_retained_blocks(&self, hash: ContentHash) -> Option<CachedBlocks> {
        let Context {
            runtime, transport, ..
        } = &*self.context;
        if !self.record_hashes.contains(&hash)
            || runtime.get_cluster_version() < ClusterVersion::V4
            || self.compute_replica_bytes() <= runtime.get_available_memory_bytes()
        {
            return None;
        }
        let request = FindCachedBlocks(self.lease_id, hash);
        let response = call_peer(transport, self.source_id, &request, HINT_TIMEOUT).await;
        (response.flatten())
            .inspect_err(|error| tracing::debug!(%error, %hash, "cannot fetch the cached blocks"))
            .ok()
    }

    /// Returns the size of this node's running replicas, and the final size of its staged ones.
    fn compute_replica_bytes(&self) -> u64 {
        let mut byte_counts =
            BTreeMap::from_iter((self.context.stagings.lock().iter()).map(
                |(&replica_id, staging)| (replica_id, staging.get_progress().total_byte_count),
            ));
        for replica in self.context.table.load().values() {
            let checkpoint = replica.get_store().get_checkpoint();
            let replica_id = replica.get_group().get_member().replica_id;
            byte_counts.insert(replica_id, checkpoint.get_manifest().get_size_bytes());
        }
        byte_counts.values().sum()
    }
}

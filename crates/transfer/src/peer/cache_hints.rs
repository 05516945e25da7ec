//! Gives a new replica the page cache of its source. See `journal/decisions/replica-warm-up.md`.

use std::{collections::BTreeSet, time::Duration};

use liveshard_model::{ContentHash, NodeId};
use liveshard_runtime::CachedBlocks;
use liveshard_transport::Transport;

use super::{FindCachedBlocks, LeaseId, call_peer};

/// The response waits behind the chunks of all transfers between the two nodes.
const HINT_TIMEOUT: Duration = Duration::from_secs(10);

/// Selects the blocks of a leased checkpoint that stay in the page cache of this node.
pub(super) struct CacheHints {
    pub transport: Transport,
    pub source_id: NodeId,
    pub lease_id: LeaseId,
    /// The files of vectors and payloads. The others stay cached, because opening the replica reads them.
    pub record_hashes: BTreeSet<ContentHash>,
}

impl CacheHints {
    /// Returns `None` if all blocks should stay cached. A failure costs only later disk reads.
    pub async fn find_retained_blocks(&self, hash: ContentHash) -> Option<CachedBlocks> {
        if !self.record_hashes.contains(&hash) {
            return None;
        }
        let request = FindCachedBlocks(self.lease_id, hash);
        let response = call_peer(&self.transport, self.source_id, &request, HINT_TIMEOUT).await;
        (response.flatten())
            .inspect_err(|error| tracing::debug!(%error, %hash, "cannot fetch the cached blocks"))
            .ok()
    }
}

//! The receiving side of a checkpoint lease.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use liveshard_model::{ClusterVersion, ContentHash, Error, NodeId, Result};
use liveshard_storage::Manifest;
use liveshard_transport::Transport;
use tokio::time::sleep;

use super::{
    GetPointMemory, LEASE_RENEWAL_INTERVAL, LEASE_TIMEOUT, LeaseCheckpoint, LeaseId, PeerSource,
    ReleaseLease, RenewLease, Target, cache_hints::CacheHints, call_peer,
};
use crate::context::Context;

/// Includes the flush of the source's memtable.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);

/// A checkpoint that another node retains. Dropping it releases the lease.
pub(crate) struct PeerCheckpoint {
    transport: Transport,
    source_id: NodeId,
    lease_id: LeaseId,
    log_index: u64,
}

impl PeerCheckpoint {
    pub async fn acquire_lease(
        context: &Context,
        source_id: NodeId,
        target: Target,
        min_log_index: u64,
    ) -> Result<(Self, Manifest)> {
        let transport = context.transport.clone();
        let nonce = context.runtime.generate_random_u64();
        let lease_id = LeaseId { target, nonce };
        let request = LeaseCheckpoint {
            lease_id,
            min_log_index,
        };
        let response = call_peer(&transport, source_id, &request, CHECKPOINT_TIMEOUT).await?;
        let manifest = Manifest::from_bytes(&response?)?;
        let log_index = manifest.get_log_index();
        Ok((
            Self {
                transport,
                source_id,
                lease_id,
                log_index,
            },
            manifest,
        ))
    }

    /// Returns the memory of the source's replica, which is 0 below cluster version 5.
    pub async fn fetch_point_memory(&self) -> Result<u64> {
        if self.transport.get_runtime().get_cluster_version() < ClusterVersion::V5 {
            return Ok(0);
        }
        let request = GetPointMemory(self.lease_id.target.global_shard_id);
        call_peer(&self.transport, self.source_id, &request, LEASE_TIMEOUT / 4).await
    }

    /// `node_ids` are the shard's replicas, including the one that granted the lease.
    /// Of the files with `hinted_hashes`, only the blocks that the granting node has cached stay cached.
    pub fn create_source(
        &self,
        node_ids: &[NodeId],
        hinted_hashes: BTreeSet<ContentHash>,
    ) -> PeerSource {
        let cache_hints = CacheHints {
            transport: self.transport.clone(),
            source_id: self.source_id,
            lease_id: self.lease_id,
            record_hashes: hinted_hashes,
        };
        PeerSource::new(self.transport.clone(), node_ids)
            .with_lease(self.lease_id)
            .with_cache_hints(cache_hints)
    }

    /// Renews the lease until the leader, one of `node_ids`, has purged the entries that follow
    /// the checkpoint (F14).
    pub async fn renew_until_obsolete(&self, node_ids: &[NodeId]) -> Error {
        let request = RenewLease(self.lease_id);
        loop {
            sleep(LEASE_RENEWAL_INTERVAL).await;
            let calls = (node_ids.iter()).map(|&node_id| {
                call_peer(&self.transport, node_id, &request, LEASE_RENEWAL_INTERVAL)
            });
            let responses = join_all(calls).await.into_iter().flatten();
            if let Some(purged_index) = responses.flatten().find(|&index| index > self.log_index) {
                return Error::Overloaded(format!(
                    "the log exceeded its retention limit and was purged through index \
                     {purged_index} while the checkpoint at index {} was being copied",
                    self.log_index
                ));
            }
        }
    }
}

impl Drop for PeerCheckpoint {
    fn drop(&mut self) {
        self.transport
            .send_message(self.source_id, &ReleaseLease(self.lease_id));
    }
}

//! Spreads chunk reads over the nodes that have a file.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use liveshard_model::{ContentHash, Error, NodeId, Result};
use liveshard_runtime::{Backoff, CachedBlocks};
use liveshard_storage::FileDescriptor;
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::{LeaseId, ReadChunk, Target, cache_hints::CacheHints, is_source_throttled};
use crate::chunk_source::ChunkSource;
use crate::context::Context;
use crate::install_activity::InstallActivity;

/// A read fails once its peer has answered no read for this long, unless the peer's rate limit is the
/// cause. A deadline per read would fail a slow transfer that makes progress (F04).
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The retries of one read on one peer after connection errors and errors in transit.
const RETRY_TIMEOUT: Duration = Duration::from_millis(600);

/// Sends each read to the peer with the fewest pending reads, so a busy disk receives fewer.
/// Files are named by content, so any peer that has the name has the same bytes.
pub(crate) struct PeerSource {
    transport: Transport,
    activity: Arc<InstallActivity>,
    lease_id: Option<LeaseId>,
    cache_hints: Option<CacheHints>,
    peers: Vec<Peer>,
}

struct Peer {
    node_id: NodeId,
    /// Reads are cancelled only together with the whole source.
    pending_read_count: AtomicUsize,
    last_response_time: Mutex<Instant>,
    /// Makes a peer with a stalled disk the last choice for all files.
    has_timed_out: AtomicBool,
    /// The files that are not requested from this peer again, and why.
    failures: Mutex<BTreeMap<ContentHash, Error>>,
}

impl PeerSource {
    pub fn new(transport: Transport, node_ids: &[NodeId]) -> Self {
        let peers = node_ids.iter().map(|&node_id| Peer {
            node_id,
            pending_read_count: AtomicUsize::new(0),
            last_response_time: Mutex::new(Instant::now()),
            has_timed_out: AtomicBool::new(false),
            failures: Mutex::default(),
        });
        Self {
            transport,
            activity: Arc::default(),
            lease_id: None,
            cache_hints: None,
            peers: peers.collect(),
        }
    }

    /// Reads from the latest checkpoints of the target's shard, without a lease.
    pub(crate) fn from_replicas(context: &Context, target: Target, node_ids: &[NodeId]) -> Self {
        let nonce = context.runtime.generate_random_u64();
        Self::new(context.transport.clone(), node_ids).with_lease(LeaseId { target, nonce })
    }

    pub(super) fn with_lease(self, lease_id: LeaseId) -> Self {
        Self {
            lease_id: Some(lease_id),
            ..self
        }
    }

    pub(super) fn with_cache_hints(self, cache_hints: CacheHints) -> Self {
        Self {
            cache_hints: Some(cache_hints),
            ..self
        }
    }

    pub(crate) fn with_activity(self, activity: Arc<InstallActivity>) -> Self {
        Self { activity, ..self }
    }

    fn select_peer(&self, hash: ContentHash) -> Option<&Peer> {
        let candidates = self
            .peers
            .iter()
            .filter(|peer| !peer.failures.lock().contains_key(&hash));
        candidates.min_by_key(|peer| {
            let status = self.transport.get_peer_status(peer.node_id);
            (
                !status.is_reachable,
                !status.is_responsive(),
                peer.has_timed_out.load(Relaxed),
                peer.pending_read_count.load(Relaxed),
            )
        })
    }

    async fn request_chunk(
        &self,
        peer: &Peer,
        file: &FileDescriptor,
        request: &ReadChunk,
    ) -> Result<Bytes> {
        let mut backoff = Backoff::for_bulk_io().with_timeout(RETRY_TIMEOUT);
        loop {
            let mut call = pin!(self.transport.call(peer.node_id, request));
            let mut deadline = Instant::now() + IDLE_TIMEOUT;
            let result = loop {
                if let Ok(result) = timeout_at(deadline, &mut call).await {
                    break result;
                }
                deadline = *peer.last_response_time.lock() + IDLE_TIMEOUT;
                if deadline > Instant::now() {
                    continue;
                }
                if !is_source_throttled(&self.transport, peer.node_id).await {
                    peer.has_timed_out.store(true, Relaxed);
                    return Err(Error::Unavailable(format!(
                        "no response for {IDLE_TIMEOUT:?}"
                    )));
                }
                self.activity.record_event();
                deadline = Instant::now() + IDLE_TIMEOUT;
            };
            let result = match result {
                Ok(response) => {
                    *peer.last_response_time.lock() = Instant::now();
                    // The peer has verified the chunk, so a mismatch arose in transit.
                    let chunk = response?;
                    file.verify_chunk(request.chunk_index, &chunk)
                        .map(|()| chunk)
                }
                Err(error) => Err(Error::Unavailable(error.to_string())),
            };
            if result.is_ok() || backoff.is_expired() {
                return result;
            }
            backoff.wait_for_retry().await;
        }
    }

    /// The error is `Error::Internal` if some peer's copy is corrupt or unreadable.
    fn describe_failures(&self, hash: ContentHash) -> Error {
        let mut message = format!("no peer can provide file {hash}");
        let mut is_corrupt = false;
        for peer in &self.peers {
            if let Some(error) = peer.failures.lock().get(&hash) {
                message += &format!("; peer {}: {error}", peer.node_id);
                is_corrupt |= matches!(error, Error::Internal(_));
            }
        }
        if is_corrupt {
            Error::Internal(message)
        } else {
            Error::Unavailable(message)
        }
    }
}

#[async_trait]
impl ChunkSource for PeerSource {
    async fn read_chunk(&self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        let request = ReadChunk {
            lease_id: self.lease_id,
            hash: file.hash,
            chunk_index,
        };
        while let Some(peer) = self.select_peer(file.hash) {
            peer.pending_read_count.fetch_add(1, Relaxed);
            let response = self.request_chunk(peer, file, &request).await;
            peer.pending_read_count.fetch_sub(1, Relaxed);
            match response {
                Ok(chunk) => {
                    self.activity.record_chunk(chunk.len());
                    return Ok(chunk);
                }
                Err(error) => peer.failures.lock().insert(file.hash, error),
            };
        }
        Err(self.describe_failures(file.hash))
    }

    async fn find_retained_blocks(&self, file: &FileDescriptor) -> Option<CachedBlocks> {
        let cache_hints = self.cache_hints.as_ref()?;
        cache_hints.find_retained_blocks(file.hash).await
    }
}

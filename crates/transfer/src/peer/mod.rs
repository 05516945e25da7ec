//! The protocol by which a node copies checkpoints and codebooks from other nodes.
//!
//! The receiver pulls. No request modifies a replica, so a delayed or repeated message of a
//! cancelled transfer is harmless (F09), and a slow receiver applies backpressure by not asking.

mod cache_hints;
mod checkpoint;
mod server;
mod source;

use std::time::Duration;

use bytes::Bytes;
pub(crate) use checkpoint::PeerCheckpoint;
use liveshard_model::{ContentHash, Error, GlobalShardId, NodeId, ReplicaId, Result};
use liveshard_runtime::CachedBlocks;
use liveshard_storage::{FileDescriptor, RecordDescriptor, RecordOwner};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
pub(crate) use server::start_server;
pub(crate) use source::PeerSource;
use tokio::time::timeout;

/// A source releases a checkpoint whose lease has not been renewed for this long (F04).
const LEASE_TIMEOUT: Duration = Duration::from_secs(20);
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// The replica that receives a checkpoint.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Target {
    pub global_shard_id: GlobalShardId,
    pub replica_id: ReplicaId,
}

/// Identifies the reference that keeps a checkpoint's files on its source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct LeaseId {
    target: Target,
    /// Keeps the delayed release of one attempt from ending the lease of the next.
    nonce: u64,
}

/// Leases a checkpoint whose configuration includes the target, and returns its manifest.
#[derive(Serialize, Deserialize)]
struct LeaseCheckpoint {
    lease_id: LeaseId,
    min_log_index: u64,
}

impl Rpc for LeaseCheckpoint {
    const NAME: &'static str = "transfer.lease_checkpoint";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Result<Bytes>;
}

/// Extends the lease, if the node has it. The shard's leader returns its purged log index.
#[derive(Serialize, Deserialize)]
struct RenewLease(LeaseId);

impl Rpc for RenewLease {
    const NAME: &'static str = "transfer.renew_lease";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Option<u64>;
}

#[derive(Serialize, Deserialize)]
struct ReleaseLease(LeaseId);

impl liveshard_transport::Message for ReleaseLease {
    const NAME: &'static str = "transfer.release_lease";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

/// Reads from a codebook, from the leased checkpoint, or from the node's latest checkpoint of the
/// target's shard. Fails with `Error::NotFound` if none of them has the file.
#[derive(Serialize, Deserialize)]
struct ReadChunk {
    lease_id: Option<LeaseId>,
    hash: ContentHash,
    chunk_index: usize,
}

impl Rpc for ReadChunk {
    const NAME: &'static str = "transfer.read_chunk";
    const CLASS: TrafficClass = TrafficClass::Transfer;
    type Response = Result<Bytes>;
}

/// Returns the blocks of a file of the leased checkpoint that are in the node's page cache. Requires
/// cluster version 4.
#[derive(Serialize, Deserialize)]
struct FindCachedBlocks(LeaseId, ContentHash);

impl Rpc for FindCachedBlocks {
    const NAME: &'static str = "transfer.find_cached_blocks";
    const CLASS: TrafficClass = TrafficClass::Transfer;
    type Response = Result<CachedBlocks>;
}

/// Returns a vector or a payload, if the node has an intact copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRecord(pub GlobalShardId, pub RecordDescriptor);

impl Rpc for ReadRecord {
    const NAME: &'static str = "transfer.read_record";
    const CLASS: TrafficClass = TrafficClass::Transfer;
    type Response = Option<Bytes>;
}

/// Like `ReadRecord`, for a replica with other record sequences. Since cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadOwnedRecord(pub GlobalShardId, pub RecordDescriptor, pub RecordOwner);

impl Rpc for ReadOwnedRecord {
    const NAME: &'static str = "transfer.read_owned_record";
    const CLASS: TrafficClass = TrafficClass::Transfer;
    type Response = Option<Bytes>;
}

/// Returns the memory of the node's replica of the shard, or 0 without one. Since cluster version 5.
#[derive(Serialize, Deserialize)]
struct GetPointMemory(GlobalShardId);

impl Rpc for GetPointMemory {
    const NAME: &'static str = "transfer.get_point_memory";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = u64;
}

/// Returns `BulkIo::has_transfer_backlog`.
#[derive(Serialize, Deserialize)]
struct HasTransferBacklog;

impl Rpc for HasTransferBacklog {
    const NAME: &'static str = "transfer.has_backlog";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = bool;
}

/// Whether `node_id` confirms that its rate limit delays the reads of chunks.
pub(crate) async fn is_source_throttled(transport: &Transport, node_id: NodeId) -> bool {
    call_peer(transport, node_id, &HasTransferBacklog, LEASE_TIMEOUT / 4).await == Ok(true)
}

#[derive(Serialize, Deserialize)]
struct DescribeCodebook(ContentHash);

impl Rpc for DescribeCodebook {
    const NAME: &'static str = "transfer.describe_codebook";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Result<FileDescriptor>;
}

pub(crate) async fn fetch_codebook_descriptor(
    transport: &Transport,
    node_id: NodeId,
    hash: ContentHash,
) -> Result<FileDescriptor> {
    const TIMEOUT: Duration = Duration::from_secs(10);
    call_peer(transport, node_id, &DescribeCodebook(hash), TIMEOUT).await?
}

/// Fails with `Error::Unavailable` if no response arrives within `max_duration`.
pub(crate) async fn call_peer<R: Rpc>(
    transport: &Transport,
    node_id: NodeId,
    request: &R,
    max_duration: Duration,
) -> Result<R::Response> {
    let cause = match timeout(max_duration, transport.call(node_id, request)).await {
        Ok(Ok(response)) => return Ok(response),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no response within {max_duration:?}"),
    };
    Err(Error::Unavailable(format!(
        "{} failed on peer {node_id}: {cause}",
        R::NAME
    )))
}

#[cfg(test)]
mod tests;

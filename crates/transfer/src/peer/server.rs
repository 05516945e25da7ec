//! The sending side: leases checkpoints and serves their chunks.

use std::{collections::BTreeMap, future::ready, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{ContentHash, Error, NodeId, Result, SpaceLevel};
use liveshard_replication::Member;
use liveshard_runtime::BulkClass;
use liveshard_storage::{Checkpoint, StoredFile};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    DescribeCodebook, FindCachedBlocks, GetPointMemory, HasTransferBacklog, LEASE_RENEWAL_INTERVAL,
    LEASE_TIMEOUT, LeaseCheckpoint, LeaseId, ReadChunk, ReadOwnedRecord, ReadRecord, ReleaseLease,
    RenewLease, Target,
};
use crate::context::Context;

/// How long a request waits for the entry that adds its target. The target then asks again.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a request waits for a checkpoint that may not fit on the disk. The checkpoint continues,
/// and the target asks the next source.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(2);

struct Server {
    context: Arc<Context>,
    leases: Mutex<BTreeMap<LeaseId, Lease>>,
}

struct Lease {
    checkpoint: Arc<Checkpoint>,
    renewal_time: Instant,
}

pub(crate) fn start_server(context: &Arc<Context>) {
    let transport = &context.transport;
    let server = Arc::new(Server {
        context: context.clone(),
        leases: Mutex::default(),
    });
    let handler = server.clone();
    transport
        .register_handler(move |from, request| handler.clone().lease_checkpoint(from, request));
    let handler_context = context.clone();
    transport.register_handler(move |_, GetPointMemory(global_shard_id)| {
        let replica = handler_context.find_replica(global_shard_id);
        ready(replica.map_or(0, |replica| replica.get_store().get_point_memory_bytes()))
    });
    let handler = server.clone();
    transport.register_handler(move |_, RenewLease(lease_id)| ready(handler.renew_lease(lease_id)));
    let handler = server.clone();
    transport.register_message_handler(move |_, ReleaseLease(released_id)| {
        handler.release_leases(|lease_id, _| *lease_id == released_id);
    });
    let handler = server.clone();
    transport.register_handler(move |_, request| handler.clone().read_chunk(request));
    let handler = server.clone();
    transport.register_handler(move |_, FindCachedBlocks(lease_id, hash)| {
        let file = handler.find_file(Some(lease_id), hash);
        let bulk_io = handler.context.runtime.get_bulk_io().clone();
        async move { Ok(bulk_io.find_cached_blocks(&file?.get_path()).await?) }
    });
    let handler = server.clone();
    transport.register_handler(move |_, DescribeCodebook(hash)| {
        ready(
            handler
                .find_file(None, hash)
                .map(|file| file.get_descriptor().clone()),
        )
    });
    let handler = server.clone();
    transport.register_handler(move |_, ReadRecord(global_shard_id, descriptor)| {
        let replica = handler.context.find_replica(global_shard_id);
        async move { replica?.get_store().read_record(descriptor).await }
    });
    let handler = server.clone();
    transport.register_handler(move |_, ReadOwnedRecord(key, descriptor, owner)| {
        let replica = handler.context.find_replica(key);
        async move { (replica?.get_store().read_owned_record(descriptor, &owner)).await }
    });
    let bulk_io = context.runtime.get_bulk_io().clone();
    transport.register_handler(move |_, HasTransferBacklog| ready(bulk_io.has_transfer_backlog()));
    context.runtime.spawn_task(server.expire_leases()).detach();
}

impl Server {
    /// Depends only on the shard's log, so a source with a stale map serves too.
    async fn lease_checkpoint(
        self: Arc<Self>,
        node_id: NodeId,
        LeaseCheckpoint {
            lease_id,
            min_log_index,
        }: LeaseCheckpoint,
    ) -> Result<Bytes> {
        let Target {
            global_shard_id,
            replica_id,
        } = lease_id.target;
        let create_error = |cause: &str| {
            let source_id = self.context.cluster.get_node_id();
            Error::Unavailable(format!(
                "shard {global_shard_id} on peer {source_id} {cause}"
            ))
        };
        let replica = self.context.find_replica(global_shard_id);
        let replica = replica.ok_or_else(|| create_error("is not running"))?;
        let group = replica.get_group();

        // The group retains its log for the target from the entry that made it a member.
        let member = Member {
            replica_id,
            node_id,
        };
        let mut statuses = group.subscribe_status();
        let membership =
            statuses.wait_for(|status| status.applied_configuration.has_member(member));
        if timeout(MEMBERSHIP_TIMEOUT, membership).await.is_err() {
            return Err(create_error(&format!(
                "does not have replica {replica_id} as a member"
            )));
        }
        let applied_index = group.get_progress().applied_index;
        let required_index = group.get_status().required_checkpoint_index.unwrap_or(0);
        let min_log_index = min_log_index.max(required_index);
        if applied_index < min_log_index {
            return Err(create_error(&format!(
                "has applied index {applied_index}, expected at least {min_log_index}"
            )));
        }

        self.context
            .runtime
            .pass_failpoint("transfer.create_checkpoint")
            .await;
        let _claim = replica.get_store().claim_flushes();
        let mut creation = pin!(group.create_checkpoint());
        loop {
            match timeout(FULL_DISK_TIMEOUT, &mut creation).await {
                Ok(Some(_)) => break,
                Ok(None) => return Err(create_error("has stopped")),
                Err(_) if self.context.storage.get_space_level() == SpaceLevel::Exhausted => {
                    return Err(create_error("has too little disk space for a checkpoint"));
                }
                Err(_) => {}
            }
        }
        let checkpoint = replica.get_store().get_checkpoint();
        let manifest_bytes = checkpoint.get_manifest_bytes().clone();
        let lease = Lease {
            checkpoint,
            renewal_time: Instant::now(),
        };
        self.leases.lock().insert(lease_id, lease);
        Ok(manifest_bytes)
    }

    fn renew_lease(&self, lease_id: LeaseId) -> Option<u64> {
        if let Some(lease) = self.leases.lock().get_mut(&lease_id) {
            lease.renewal_time = Instant::now();
        }
        let replica = self.context.find_replica(lease_id.target.global_shard_id)?;
        let group = replica.get_group();
        group
            .get_status()
            .is_leader
            .then(|| group.get_progress().purged_index)
    }

    fn release_leases(&self, is_released: impl FnMut(&LeaseId, &mut Lease) -> bool) {
        for (_, lease) in self.leases.lock().extract_if(.., is_released) {
            self.context.runtime.get_reclaimer().enqueue_drop(lease);
        }
    }

    async fn expire_leases(self: Arc<Self>) {
        loop {
            sleep(LEASE_RENEWAL_INTERVAL).await;
            self.release_leases(|_, lease| lease.renewal_time.elapsed() >= LEASE_TIMEOUT);
        }
    }

    async fn read_chunk(self: Arc<Self>, request: ReadChunk) -> Result<Bytes> {
        self.context
            .runtime
            .pass_failpoint("transfer.read_chunk")
            .await;
        let file = self.find_file(request.lease_id, request.hash)?;
        let chunk = file
            .read_chunk(request.chunk_index, BulkClass::Transfer)
            .await;
        chunk.inspect_err(|error| tracing::warn!(%error, "cannot serve a chunk"))
    }

    fn find_file(&self, lease_id: Option<LeaseId>, hash: ContentHash) -> Result<Arc<StoredFile>> {
        let find_in_lease = || {
            self.leases
                .lock()
                .get(&lease_id?)?
                .checkpoint
                .get_file(hash)
                .cloned()
        };
        let find_in_replica = || {
            let replica = self
                .context
                .find_replica(lease_id?.target.global_shard_id)?;
            replica.get_store().get_checkpoint().get_file(hash).cloned()
        };
        let find_codebook = || {
            let codebook = self
                .context
                .storage
                .get_codebook_store()
                .get_codebook(hash)?;
            Some(codebook.get_file().clone())
        };
        (find_in_lease()
            .or_else(find_in_replica)
            .or_else(find_codebook))
        .ok_or_else(|| Error::NotFound(format!("file {hash} does not exist")))
    }
}

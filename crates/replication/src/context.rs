//! The node-wide services that every group uses.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_runtime::Runtime;
use liveshard_transport::Transport;
use liveshard_wal::Wal;
use parking_lot::Mutex;

use crate::{
    barrier::ReadBarrier, commit_record::CommitRecord, entry_memory::EntryMemory, outbox::Outbox,
    watermarks::WatermarkTracker,
};

#[derive(Clone, Debug)]
pub struct ReplicationOptions {
    /// How long a replica whose disk is current waits for a reachable voter to accept the WAL watermark
    /// (G8). A replica whose disk may be old has no timeout.
    pub rebuild_delay: Duration,
    /// Lets the replicas of a rebooted machine continue without a voter that is down. It is off
    /// because an old disk can then lose acknowledged writes. Turn it on where no disk is ever
    /// restored from an image. See `journal/decisions/old-disks.md`.
    pub assumes_current_disk: bool,
    /// The log bytes that a group retains behind its checkpoint for an absent voter.
    pub voter_retention_bytes: u64,
    /// The same limit while a member copies a checkpoint or is in maintenance, or an archive lags. It also
    /// bounds the size to which such a group lets the shared WAL grow, as does half of the free disk space.
    pub transfer_retention_bytes: u64,
}

impl Default for ReplicationOptions {
    fn default() -> Self {
        Self {
            rebuild_delay: Duration::from_secs(60),
            assumes_current_disk: false,
            voter_retention_bytes: 256 << 20,
            transfer_retention_bytes: 256 << 30,
        }
    }
}

/// A group may lock any of these while it holds its own lock, so none of them calls into a group.
pub(crate) struct Context {
    pub runtime: Runtime,
    pub transport: Transport,
    pub wal: Wal,
    pub commit_record: CommitRecord,
    pub options: ReplicationOptions,
    pub entry_memory: EntryMemory,
    pub outbox: Outbox,
    pub barrier: ReadBarrier,
    pub watermarks: Arc<WatermarkTracker>,
    pub maintenance_node_ids: Mutex<BTreeSet<NodeId>>,
    /// The groups that wait for the WAL's durable sequence, or that of `commit_record`, to advance.
    pub unsynced_replicas: Mutex<Vec<ReplicaId>>,
}

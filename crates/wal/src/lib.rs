//! One write-ahead log for all Raft groups of a node.
//!
//! Mutations are synchronous and ordered. Each returns a [`WalSequence`], and is durable once the
//! durable sequence reaches it. Recovery restores a prefix of the submitted mutations that
//! includes all durable ones. A write or fsync error stops the node.
#![allow(unused)]
use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, ops::Range};
use tokio::sync::watch;

/// Numbers the mutations of a log, from 1. The durable sequence never decreases across restarts.
pub type WalSequence = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub index: u64,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    pub data: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupState {
    pub hard_state: Option<Bytes>,
    /// The position just before the first retained entry; (0, 0) for a new group.
    pub purged: LogPosition,
    /// `entry_terms[i]` is the term of the entry at `purged.index + 1 + i`.
    pub entry_terms: Vec<u64>,
}

#[derive(Clone, Debug)]
pub struct WalOptions {
    pub min_file_bytes: u64,
    pub max_file_bytes: u64,
    /// Above this size, [`Wal::get_pinning_groups`] reports the groups that should purge.
    pub target_total_bytes: u64,
}
impl Default for WalOptions {
    fn default() -> Self {
        Self {
            min_file_bytes: 256 << 10,
            max_file_bytes: 64 << 20,
            target_total_bytes: 1 << 30,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum WalError {
    #[error("WAL I/O failed: {0}")]
    Io(#[from] io::Error),
    #[error("WAL is corrupt: {0}")]
    Corrupt(String),
    /// The entry was purged, or was never appended.
    #[error("WAL has no entry {index} of replica {replica_id}")]
    MissingEntry { replica_id: ReplicaId, index: u64 },
}

/// Clones share one log. A group is created by its first mutation.
#[derive(Clone)]
pub struct Wal;
impl Wal {
    /// Recovers or creates the log in `wal/`. Everything recovered is durable.
    pub async fn open(runtime: &Runtime, options: WalOptions) -> Result<Self, WalError> {
        todo!()
    }
    pub fn list_groups(&self) -> Vec<ReplicaId> {
        todo!()
    }
    /// Returns the state after all submitted mutations, durable or not.
    pub fn get_group_state(&self, replica_id: ReplicaId) -> Option<GroupState> {
        todo!()
    }
    /// Atomically replaces all entries from `entries[0].index` on. `entries` is non-empty and
    /// consecutive, and starts in `purged.index + 1..=last index + 1`.
    pub fn append_entries(&self, replica_id: ReplicaId, entries: Vec<Entry>) -> WalSequence {
        todo!()
    }
    pub fn set_hard_state(&self, replica_id: ReplicaId, hard_state: Bytes) -> WalSequence {
        todo!()
    }
    /// Discards the entries up to and including `index`, which is at most the last index.
    pub fn purge_prefix(&self, replica_id: ReplicaId, index: u64) -> WalSequence {
        todo!()
    }
    /// Discards all entries and keeps the hard state. The next entry is `position.index + 1`.
    pub fn reset_group(&self, replica_id: ReplicaId, position: LogPosition) -> WalSequence {
        todo!()
    }
    pub fn remove_group(&self, replica_id: ReplicaId) -> WalSequence {
        todo!()
    }
    /// Returns a non-empty prefix of the non-empty range `indexes`, as of the first poll, including
    /// entries that are not durable yet. Only the first entry may exceed `max_bytes`.
    pub async fn read_entries(
        &self,
        replica_id: ReplicaId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, WalError> {
        todo!()
    }
    pub fn get_submitted_sequence(&self) -> WalSequence {
        todo!()
    }
    pub fn get_durable_sequence(&self) -> WalSequence {
        todo!()
    }
    pub fn subscribe_durable_sequence(&self) -> watch::Receiver<WalSequence> {
        todo!()
    }
    pub async fn wait_until_durable(&self, sequence: WalSequence) {
        todo!()
    }
    /// Returns the bytes that are submitted and not yet durable.
    pub fn get_pending_bytes(&self) -> u64 {
        todo!()
    }
    /// While true (too many pending bytes, or a full disk), callers must not append entries:
    /// reject proposals and drop append messages.
    pub fn is_overloaded(&self) -> bool {
        todo!()
    }
    /// Returns the total size of the group's entries after `index`.
    pub fn get_retained_bytes(&self, replica_id: ReplicaId, index: u64) -> u64 {
        todo!()
    }
    /// Under space pressure, returns each group that pins the oldest files, with the index through
    /// which it must purge to release them. Empty otherwise. Cheap enough to poll on a timer.
    pub fn get_pinning_groups(&self) -> BTreeMap<ReplicaId, u64> {
        todo!()
    }
}

//! One write-ahead log for all Raft groups of a node.
//!
//! Mutations are synchronous and ordered. Each returns a [`WalSequence`], and is durable once the
//! durable sequence reaches it. Recovery restores a prefix of the submitted mutations that
//! includes all durable ones. A write or fsync error stops the node; a full disk suspends commits.
//!
//! `journal/decisions/wal.md` explains the design.

mod commit_record;
mod damaged_file;
mod format;
mod group;
mod log;
mod maintenance;
mod reader;
mod recovery;
mod relocation;
mod salvage;
mod salvage_scan;
mod state;
mod summary;
mod writer;

use std::io;

use bytes::Bytes;
use liveshard_model::ReplicaId;
use serde::{Deserialize, Serialize};

pub use commit_record::{COMMIT_RECORD_PATH, encode_commit_record, read_committed_sequence};
pub use group::find_first_index;
pub use log::{Wal, WalOverload};

/// Numbers the records of a log, from 1. The durable sequence never decreases across restarts.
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

impl GroupState {
    /// Returns the term of a retained entry, or of the last purged one.
    pub fn get_term(&self, index: u64) -> Option<u64> {
        let mut terms = [&self.purged.term].into_iter().chain(&self.entry_terms);
        terms
            .nth(index.checked_sub(self.purged.index)? as usize)
            .copied()
    }
}

/// On a small disk, `target_total_bytes` and `max_file_bytes` are lowered to 1/8 and 1/64 of its size.
#[derive(Clone, Debug)]
pub struct WalOptions {
    /// The size of the first file. Each later file doubles it, up to `max_file_bytes`.
    pub min_file_bytes: u64,
    pub max_file_bytes: u64,
    /// Above this size, [`Wal::get_pinning_groups`] reports the groups that should purge.
    pub target_total_bytes: u64,
}

impl WalOptions {
    /// The log adds no file to less free space than this, because only a checkpoint that is
    /// written there lets it shrink again.
    pub fn get_min_free_bytes(&self) -> u64 {
        8 * self.min_file_bytes
    }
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

//! Commands outside a running group: for archives, orphans and recoveries.

use std::{io, ops::RangeInclusive, sync::atomic::Ordering};

use bytes::Bytes;
use liveshard_raft::Entry;
use liveshard_wal::WalError;
use serde::{Deserialize, Serialize};

use crate::{
    Applied, Group, RequestId,
    checkpoint::{ReplicationState, read_entries},
    deduplication::{DeduplicationTable, decode_command},
};

/// The field order is part of the stored format of the log archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedCommand {
    pub index: u64,
    request_id: Option<RequestId>,
    pub command: Bytes,
}

impl LoggedCommand {
    pub(crate) fn from_entry(entry: &Entry) -> Option<Self> {
        let (request_id, command) = decode_command(&entry.to_command()?);
        Some(Self {
            index: entry.id.index,
            request_id,
            command,
        })
    }
}

/// Decides which commands of a log a group applies.
#[derive(Default)]
pub struct CommandFilter {
    applied_index: u64,
    deduplication: DeduplicationTable,
}

impl CommandFilter {
    pub(crate) fn from_state(state: ReplicationState) -> Self {
        Self {
            applied_index: state.applied_id.index,
            deduplication: state.deduplication,
        }
    }

    pub fn from_checkpoint(replication_state: &[u8]) -> io::Result<Self> {
        ReplicationState::from_bytes(replication_state).map(Self::from_state)
    }

    /// Returns false for an entry of the checkpoint, and for the repetition of a request. Call it for
    /// all commands, in log order.
    pub fn admit_command(&mut self, command: &LoggedCommand) -> bool {
        let (index, response) = (command.index, Bytes::new());
        if index <= self.applied_index {
            return false;
        }
        self.applied_index = index;
        if let Some(id) = command.request_id {
            if self.deduplication.find_outcome(id).is_some() {
                return false;
            }
            (self.deduplication).record_outcome(id, Applied { index, response });
        }
        true
    }
}

impl Group {
    /// After a read barrier, it covers every write that was acknowledged before the barrier.
    pub fn get_applied_index(&self) -> u64 {
        self.0.applied_index.load(Ordering::Acquire)
    }

    /// Returns 0 for a purged entry.
    pub fn get_entry_bytes(&self, index: u64) -> usize {
        (self.0.context.wal).get_entry_bytes(self.0.member.replica_id, index)
    }

    /// Reads the applied entries `indexes` up to about `max_bytes`, or one larger entry. Returns their commands and
    /// the index of the last entry. Fails with `WalError::MissingEntry` if the first one is purged.
    pub async fn read_applied_commands(
        &self,
        indexes: RangeInclusive<u64>,
        max_bytes: usize,
    ) -> Result<(Vec<LoggedCommand>, u64), WalError> {
        let (mut next_index, last_index) = indexes.into_inner();
        assert!(
            self.has_applied(last_index),
            "entry {last_index} is applied"
        );
        let (wal, replica_id) = (&self.0.context.wal, self.0.member.replica_id);
        let (mut commands, mut byte_count) = (Vec::new(), 0);
        while next_index <= last_index
            && (byte_count == 0 || byte_count + self.get_entry_bytes(next_index) <= max_bytes)
        {
            for entry in read_entries(wal, replica_id, next_index..last_index + 1).await? {
                next_index += 1;
                byte_count += entry.payload.0.len();
                commands.extend(LoggedCommand::from_entry(&entry));
            }
        }
        Ok((commands, next_index - 1))
    }
}

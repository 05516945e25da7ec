//! The replication state in a checkpoint, and the log that the WAL holds beside it.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use liveshard_model::{ClusterVersion, ReplicaId, Tagged};
use liveshard_raft::{
    Configuration, Entry, HardState, Log, LogId, LoggedConfiguration, MAX_APPEND_BYTES, Member,
    Payload,
};
use liveshard_runtime::FileFormat;
use liveshard_wal::{LogPosition, Wal, WalError};
use serde::{Deserialize, Serialize};

use crate::{
    StartError, ancestry::EndedSessions, context::Context, deduplication::DeduplicationTable,
    restrictions::StoredRestrictions,
};

/// Version 2 appends the ended sessions, and is written only if there are any. Version 3 has the same
/// body, and means `is_unreleased`.
pub(crate) const REPLICATION_STATE_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSREPLS",
    version: 3,
};
/// Version 2 appends the restrictions, and is written only while there are any.
const HARD_STATE_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSHARDS",
    version: 2,
};

/// The state that a [`crate::StateMachine`] holds when its group starts.
pub enum InitialState {
    /// A founding replica that has no checkpoint yet, also after a restart. All founders pass the
    /// same list, and its first voter becomes the leader.
    Founding { voters: Vec<Member> },
    /// The `replication_state` of the checkpoint, which may come from another replica.
    Checkpoint { replication_state: Bytes },
}

impl InitialState {
    pub(crate) fn into_replication_state(self) -> io::Result<ReplicationState> {
        match self {
            Self::Founding { voters } => Ok(ReplicationState {
                applied_id: LogId::default(),
                term: 0,
                configuration: LoggedConfiguration {
                    id: LogId::default(),
                    configuration: Arc::new(Configuration::from_voters(voters)),
                },
                deduplication: DeduplicationTable::default(),
                ended_sessions: EndedSessions::default(),
                is_unreleased: false,
            }),
            Self::Checkpoint { replication_state } => {
                ReplicationState::from_bytes(&replication_state)
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReplicationState {
    pub applied_id: LogId,
    /// At least the term in which `applied_id` was committed.
    pub term: u64,
    pub configuration: LoggedConfiguration,
    pub deduplication: DeduplicationTable,
    /// Stored from cluster version 4.
    #[serde(skip)]
    pub ended_sessions: EndedSessions,
    /// Whether `applied_id` is a deferred command that must not be visible yet.
    #[serde(skip)]
    pub is_unreleased: bool,
}

impl ReplicationState {
    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        REPLICATION_STATE_FORMAT.decode_by_version(bytes, |version, body| {
            let (mut state, suffix) = postcard::take_from_bytes::<Self>(body)?;
            if version >= 2 {
                Tagged(state.ended_sessions) = postcard::from_bytes(suffix)?;
            }
            state.is_unreleased = version == 3;
            Ok(state)
        })
    }

    pub fn to_bytes(&self, cluster_version: ClusterVersion) -> Bytes {
        let version = if self.is_unreleased {
            3
        } else if cluster_version >= ClusterVersion::V4 && !self.ended_sessions.is_empty() {
            2
        } else {
            return REPLICATION_STATE_FORMAT.with_version(1).encode_value(self);
        };
        (REPLICATION_STATE_FORMAT.with_version(version))
            .encode_value(&(self, Tagged(&self.ended_sessions)))
    }
}

/// Returns the last entry that the checkpoint with `replication_state` covers.
pub fn get_checkpoint_log_id(replication_state: &[u8]) -> io::Result<LogId> {
    let state: ReplicationState = REPLICATION_STATE_FORMAT.decode_value(replication_state)?;
    Ok(state.applied_id)
}

/// Everything durable of one replica.
pub(crate) struct StoredReplica {
    pub state: ReplicationState,
    pub checkpoint_index: Option<u64>,
    pub hard_state: HardState,
    pub restrictions: StoredRestrictions,
    pub log: Log,
}

pub(crate) async fn load_replica(
    context: &Context,
    replica_id: ReplicaId,
    initial_state: InitialState,
) -> Result<StoredReplica, StartError> {
    let wal = &context.wal;
    let to_start_error = |source| StartError::InvalidState { replica_id, source };
    let has_checkpoint = matches!(initial_state, InitialState::Checkpoint { .. });
    let state = initial_state
        .into_replication_state()
        .map_err(to_start_error)?;
    let stored = wal.get_group_state(replica_id);
    if stored.is_some() {
        // An earlier run of the replica in this process may have unsynced writes.
        wal.wait_until_durable(wal.get_submitted_sequence()).await;
    }
    let mut stored = stored.unwrap_or_default();
    let (mut hard_state, restrictions) =
        decode_hard_state(stored.hard_state.take()).map_err(to_start_error)?;
    // A salvage can keep the entries of a term without its hard state.
    if let Some(&term) = stored.entry_terms.last()
        && term > hard_state.term
    {
        hard_state = HardState {
            term,
            voted_for: None,
        };
    }

    let LogId { term, index } = state.applied_id;
    if index < stored.purged.index {
        return Err(StartError::CheckpointTooOld {
            replica_id,
            checkpoint_index: index,
            purged_index: stored.purged.index,
        });
    }
    // The log can be short or divergent: entries are applied before they are synced, and the
    // checkpoint may be another replica's.
    if stored.get_term(index) != Some(term) {
        stored.purged = LogPosition { index, term };
        stored.entry_terms.clear();
        wal.reset_group(replica_id, stored.purged);
    }

    let mut configurations = vec![state.configuration.clone()];
    let mut unapplied_indexes =
        index + 1..stored.purged.index + stored.entry_terms.len() as u64 + 1;
    while !unapplied_indexes.is_empty() {
        let entry_bytes = wal.get_entry_bytes(replica_id, unapplied_indexes.start);
        let _reservation = context.entry_memory.reserve_for_scan(entry_bytes).await;
        let entries = read_entries(wal, replica_id, unapplied_indexes.clone()).await?;
        unapplied_indexes.start += entries.len() as u64;
        configurations.extend(entries.iter().filter_map(Entry::to_configuration));
    }
    let purged_id = LogId {
        term: stored.purged.term,
        index: stored.purged.index,
    };
    Ok(StoredReplica {
        state,
        checkpoint_index: has_checkpoint.then_some(index),
        hard_state,
        restrictions,
        log: Log::new(purged_id, &stored.entry_terms, index, configurations),
    })
}

pub(crate) fn encode_hard_state(hard_state: HardState, restrictions: &StoredRestrictions) -> Bytes {
    match *restrictions == StoredRestrictions::default() {
        true => HARD_STATE_FORMAT.with_version(1).encode_value(&hard_state),
        false => HARD_STATE_FORMAT.encode_value(&(hard_state, restrictions)),
    }
}

/// Keeps the term and the vote. A restriction asserts that the log has every earlier entry, which a
/// salvaged one does not.
pub fn remove_restrictions(encoded: Bytes) -> io::Result<Bytes> {
    let (hard_state, _) = decode_hard_state(Some(encoded))?;
    Ok(encode_hard_state(
        hard_state,
        &StoredRestrictions::default(),
    ))
}

fn decode_hard_state(encoded: Option<Bytes>) -> io::Result<(HardState, StoredRestrictions)> {
    let decoded = encoded.map(|encoded| {
        HARD_STATE_FORMAT.decode_by_version(&encoded, |version, body| match version {
            1 => Ok((postcard::from_bytes(body)?, StoredRestrictions::default())),
            _ => postcard::from_bytes(body),
        })
    });
    Ok(decoded.transpose()?.unwrap_or_default())
}

/// Returns the term and the last id that the WAL holds for `replica_id`.
pub(crate) fn read_log_end(wal: &Wal, replica_id: ReplicaId) -> io::Result<(u64, LogId)> {
    let stored = wal.get_group_state(replica_id).unwrap_or_default();
    let last_id = LogId {
        term: *stored.entry_terms.last().unwrap_or(&stored.purged.term),
        index: stored.purged.index + stored.entry_terms.len() as u64,
    };
    let term = decode_hard_state(stored.hard_state)?.0.term;
    Ok((term.max(last_id.term), last_id))
}

/// Returns a non-empty prefix of `indexes`.
pub(crate) async fn read_entries(
    wal: &Wal,
    replica_id: ReplicaId,
    indexes: Range<u64>,
) -> Result<Vec<Entry>, WalError> {
    let entries = wal
        .read_entries(replica_id, indexes, MAX_APPEND_BYTES)
        .await?;
    let convert_entry = |liveshard_wal::Entry { index, term, data }| Entry {
        id: LogId { term, index },
        payload: Payload(data),
    };
    Ok(entries.into_iter().map(convert_entry).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No format fixture has version 3, which lasts only until the next checkpoint.
    #[test]
    fn unreleased_state_has_the_bytes_of_release_0_5_0() {
        let content = b"LVSREPLS\x03\0\0\0\x02\x07\x03\x01\x01\0\0\0\0\0\
            \x10\x81\xadlast_requests\x90\x10G\xe9\xa2";
        let state = ReplicationState::from_bytes(content).unwrap();
        assert!(state.is_unreleased);
        assert_eq!(state.applied_id, LogId { term: 2, index: 7 });
        assert_eq!(state.to_bytes(ClusterVersion::V5), &content[..]);
    }
}

//! What the owner of a group can observe.

use std::sync::Arc;

use liveshard_raft::{Configuration, Member};

use crate::checkpoint::{REPLICATION_STATE_FORMAT, ReplicationState};

/// The slowly changing state of a replica. Ordinary writes do not change it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupStatus {
    pub term: u64,
    pub leader: Option<Member>,
    pub is_leader: bool,
    /// Whether the replica has, since it started, applied everything that a leader reported as
    /// committed. It stays true. Reads need a barrier regardless.
    pub has_caught_up: bool,
    /// Whether the replica restarted and still waits for the other voters' reports (G8).
    pub is_recovering: bool,
    /// The configuration that defines quorums. It may be uncommitted, or only decided.
    pub effective_configuration: Arc<Configuration>,
    /// The last configuration that is committed, applied here and durable here. A transfer reports
    /// its joint configuration, and is retired, by the stage of this one.
    pub applied_configuration: Arc<Configuration>,
    /// Set while the replica is behind the leader's purged log, or cannot read committed entries.
    /// The owner fetches a checkpoint at this index or later, stops the group, installs the
    /// checkpoint, and starts the group again with the same member.
    pub required_checkpoint_index: Option<u64>,
    /// Whether the last read of committed entries has failed.
    pub has_unreadable_entries: bool,
    /// Whether a leader has replaced entries that this replica has committed, after a majority of the
    /// disks had lost them. The replica then acknowledges nothing.
    pub has_overwritten_entries: bool,
    pub is_stopped: bool,
}

impl GroupStatus {
    /// Whether the checkpoint with `replication_state` reaches `required_checkpoint_index`.
    pub fn accepts_checkpoint(&self, replication_state: &[u8]) -> bool {
        let state = REPLICATION_STATE_FORMAT
            .decode_value(replication_state)
            .ok();
        (state.zip(self.required_checkpoint_index))
            .is_some_and(|(state, index): (ReplicationState, _)| state.applied_id.index >= index)
    }
}

/// The log indexes of a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupProgress {
    pub purged_index: u64,
    pub applied_index: u64,
    pub commit_index: u64,
    pub durable_index: u64,
    pub last_index: u64,
    /// The term of the entry at `last_index`.
    pub last_term: u64,
    /// On the leader, the index through which each other member has the log durably.
    pub match_indexes: Vec<(Member, u64)>,
}

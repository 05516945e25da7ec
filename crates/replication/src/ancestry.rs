//! Proves that a checkpoint is an earlier state of a group. Old disks and recoveries reuse terms and
//! indexes, so the proof compares a request id, which contains the id of a process.

use std::io;

use liveshard_raft::Configuration;
use serde::{Deserialize, Serialize};

use crate::{
    Group,
    checkpoint::{ReplicationState, read_entries},
    deduplication::{AppliedRequest, decode_command},
};

/// An upgrade ends a process of the earlier release, and later one that ran at cluster version 3.
const MAX_ENDED_SESSIONS_PER_NODE: usize = 2;

/// The last request of each node's first sessions that a restart has ended. They prove the snapshots
/// from before an upgrade, which have no hash. Replicas can differ in it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EndedSessions {
    last_requests: Vec<AppliedRequest>,
}

impl EndedSessions {
    pub fn is_empty(&self) -> bool {
        self.last_requests.is_empty()
    }

    pub fn add_session(&mut self, last_request: AppliedRequest) {
        let requests = self.last_requests.iter();
        let node_requests = requests.filter(|request| request.node_id == last_request.node_id);
        if node_requests.count() < MAX_ENDED_SESSIONS_PER_NODE {
            self.last_requests.push(last_request);
        }
    }
}

/// Whether a group with `configuration` that has applied `requests` has all entries of `earlier`.
fn is_continuation(
    configuration: &Configuration,
    mut requests: impl Iterator<Item = AppliedRequest>,
    earlier: &ReplicationState,
) -> bool {
    let last_request = earlier.deduplication.iter_requests().max();
    let (retained_voters, lost_voters): (Vec<_>, Vec<_>) =
        (earlier.configuration.configuration.list_voters())
            .partition(|&voter| configuration.has_voter(voter));
    // A voter whose process ran before and after `earlier` had no old disk, and would have rejected
    // those of the others (G8). A recovery loses committed entries only together with a majority.
    let is_from_running_voter = |request: AppliedRequest| {
        retained_voters.len() > lost_voters.len()
            && request.index > earlier.applied_id.index
            && earlier.deduplication.has_process_of(request)
            && (retained_voters.iter()).any(|voter| voter.node_id == request.node_id)
    };
    requests.any(|request| Some(request) == last_request || is_from_running_voter(request))
}

/// Whether the replication state `state` of a checkpoint proves that it continues `earlier_state`.
pub fn is_state_continued(state: &[u8], earlier_state: &[u8]) -> io::Result<bool> {
    let state = ReplicationState::from_bytes(state)?;
    Ok(is_continuation(
        &state.configuration.configuration,
        (state.deduplication.iter_requests()).chain(state.ended_sessions.last_requests),
        &ReplicationState::from_bytes(earlier_state)?,
    ))
}

impl Group {
    /// Whether this replica is a voter in the replication state `state`.
    pub fn is_voter_in(&self, state: &[u8]) -> io::Result<bool> {
        let configuration = ReplicationState::from_bytes(state)?
            .configuration
            .configuration;
        Ok(configuration.has_voter(self.get_member()))
    }

    /// Whether an ended session or the log proves that the group continues `earlier_state`.
    pub async fn continues_state(&self, earlier_state: &[u8]) -> io::Result<bool> {
        let earlier = ReplicationState::from_bytes(earlier_state)?;
        let ended_requests = self.0.ended_sessions.lock().last_requests.clone();
        let configuration = self.get_status().effective_configuration;
        if is_continuation(&configuration, ended_requests.into_iter(), &earlier) {
            return Ok(true);
        }
        let Some(request) = earlier.deduplication.iter_requests().max() else {
            return Ok(false);
        };
        let index = request.index;
        if !self.has_applied(index) {
            return Ok(false);
        }
        let (wal, replica_id) = (&self.0.context.wal, self.get_member().replica_id);
        let entry_bytes = wal.get_entry_bytes(replica_id, index);
        let _reservation = self
            .0
            .context
            .entry_memory
            .reserve_for_scan(entry_bytes)
            .await;
        // A purged or unreadable entry proves nothing.
        let entries = read_entries(wal, replica_id, index..index + 1).await;
        let logged_id =
            (entries.ok()).and_then(|entries| decode_command(&entries.first()?.to_command()?).0);
        Ok(logged_id.is_some_and(|id| id.to_applied_request(index) == request))
    }
}

//! The messages between the replicas of a group. They may be lost, duplicated and reordered.

use std::sync::Arc;

use liveshard_model::SpaceLevel;
use serde::{Deserialize, Serialize};

use crate::{Configuration, Entry, LogId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The sender's current term.
    pub term: u64,
    pub body: Body,
}

impl Message {
    /// What a node sends on behalf of a replica that is not running.
    pub const ABSENT: Self = Self {
        term: 0,
        body: Body::Absent,
    };
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// Asks whether the receiver would vote for the sender in the next term.
    PreVote {
        last_id: LogId,
        /// Set after repeated failures, because the preferred voter may be unable to win.
        ignores_preference: bool,
    },
    PreVoteResponse {
        is_granted: bool,
    },
    Vote {
        last_id: LogId,
    },
    /// A candidate asks before its own state is durable, so after a crash it can campaign in the
    /// same term with a shorter log. `last_id` ties the vote to the log that it was granted for.
    VoteGranted {
        last_id: LogId,
    },
    Append(Append),
    AppendAccepted {
        /// The sender's log equals the leader's through this index.
        received_index: u64,
        /// At most `received_index`.
        durable_index: u64,
        condition: Condition,
    },
    AppendRejected {
        previous_index: u64,
        /// The sender's last entry that may be in the leader's log.
        hint: LogId,
        space_level: SpaceLevel,
    },
    /// The leader asks the receiver to campaign without a pre-vote.
    TimeoutNow,
    /// The leader has stepped down within its term.
    Resign,
    /// Sent by a replica that has started or has lost messages, and never by a leader.
    ReportRequest {
        nonce: u64,
    },
    Report {
        nonce: u64,
        report: Report,
    },
    Absent,
    /// Answers a report request on behalf of a replica that is not running. Cluster version 2.
    StoredLog {
        nonce: u64,
        last_id: LogId,
    },
    /// Like `AppendAccepted`, but counts only for entries that are durable on the leader. Cluster
    /// version 2.
    RestrictedAppendAccepted {
        received_index: u64,
        durable_index: u64,
        condition: Condition,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    pub previous_id: LogId,
    pub entries: Vec<Entry>,
    pub commit_id: LogId,
    /// Every member has the log through this index, so no replica needs to retain it for others.
    pub replicated_index: u64,
    /// Whether the leader has purged its log through `previous_id`.
    pub is_log_start: bool,
    /// Requests an immediate response. Otherwise a follower responds when entries become durable.
    pub is_probe: bool,
}

/// What a replica's node can currently do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Condition {
    /// The replica is stalled or shutting down, and leads only if no other voter can.
    pub avoids_leadership: bool,
    /// The replica appends no commands.
    pub is_log_full: bool,
    pub space_level: SpaceLevel,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub last_id: LogId,
    /// The commit id of a leader that has committed an entry in its term, or `PASSIVE_MARKER`.
    pub leader_commit_id: Option<LogId>,
    pub configuration: Arc<Configuration>,
}

impl Report {
    /// Marks the report of a replica that has not passed the check against an old disk. Releases before
    /// 0.5.0 take it for a commit id that is not of the highest term, and so require all reports.
    pub(crate) const PASSIVE_MARKER: Option<LogId> = Some(LogId {
        term: u64::MAX,
        index: 0,
    });

    /// Whether the sender may have forgotten later terms and entries than it reports.
    pub(crate) fn is_passive(&self) -> bool {
        self.leader_commit_id == Self::PASSIVE_MARKER
    }

    pub(crate) fn get_leader_commit_id(&self) -> Option<LogId> {
        self.leader_commit_id.filter(|_| !self.is_passive())
    }
}

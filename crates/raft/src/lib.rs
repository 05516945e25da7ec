//! The Raft protocol as a state machine without I/O.
//!
//! A driver feeds events to [`Raft`] and then executes its [`Effect`]s in order. The protocol differs
//! from the textbook in these ways; `journal/decisions/raft-core.md` gives the safety arguments.
//!
//! - Elections start from the node's failure detector, not from per-group heartbeats.
//! - A joint configuration is held until an external [`Decision`] completes or reverts it.
//! - Entries are sent and applied without waiting for the local disk.
//! - A restarted replica assumes that its disk may be old, and first consults the other voters.

mod configuration;
mod entry;
mod log;
mod log_summary;
mod message;
mod progress;
mod raft;
mod read_quorum;
mod restriction_state;
mod waivers;

pub use configuration::{Change, ChangeStep, Configuration, Decision, Member, Origin, Stage};
pub use entry::{Entry, LogId, LoggedConfiguration, Payload};
pub use log::Log;
pub use log_summary::LogSummary;
pub use message::{Append, Body, Condition, Message, Report};
pub use progress::MAX_APPEND_BYTES;
pub use raft::{AUDIT_INTERVAL, Effect, HardState, Raft, Rejection, Startup, TICK_INTERVAL};
pub use read_quorum::{Answer, Observation, ReadQuorum, ReadState, Ticket};
pub use restriction_state::{PeerVoters, RestrictionPlan, RestrictionState};
pub use waivers::{Absence, Evidence, MAX_RESTRICTED_VOTER_COUNT, list_waived_voters};

//! Runs the Raft groups of one node over the shared WAL and the transport.
//!
//! A group's protocol state sits behind a mutex and is stepped by whichever task has an input for
//! it: a proposer, a connection's reader, or one of the node's event loops. Each step only enqueues
//! WAL writes and messages. The only task per group is its apply loop. Read barriers use a separate
//! node-wide table, and touch neither.

mod ancestry;
mod applier;
mod backlogs;
mod barrier;
mod boot_record;
mod byte_budget;
mod checkpoint;
mod commit_record;
mod congestion;
mod context;
mod deduplication;
mod deferred_commands;
mod disk_check;
mod disk_space;
mod driver;
mod entry_memory;
mod error;
mod event_loops;
mod group;
mod lag;
mod late_rejection;
mod logged_commands;
mod outbox;
mod peer_view;
mod replication;
mod restrictions;
mod retention;
mod slow_leaders;
mod state_machine;
mod status;
mod stored_log;
mod truncation;
mod unapplied_commands;
mod watermarks;

pub use ancestry::is_state_continued;
pub use checkpoint::{InitialState, get_checkpoint_log_id, remove_restrictions};
pub use context::ReplicationOptions;
pub use deduplication::{Applied, RequestId, RequestLease};
pub use disk_check::MapEvidence;
pub use error::{BarrierError, HandoverError, OverloadCause, ProposeError, StartError};
pub use group::{CommandOptions, Group};
pub use late_rejection::is_log_forked;
pub use liveshard_raft::{
    Change, ChangeStep, Configuration, Decision, LogId, LogSummary, Member, Origin, Stage,
};
pub use logged_commands::{CommandFilter, LoggedCommand};
pub use replication::Replication;
pub use state_machine::StateMachine;
pub use status::{GroupProgress, GroupStatus};
pub use stored_log::OrphanLog;
pub use truncation::write_truncation_marker;

//! Makes the replicas of one node match the shard map.
//!
//! The [`Reconciler`] runs one supervisor task per replica. A supervisor opens its replica, or
//! stages a checkpoint in a separate directory and installs it with a rename. It then drives the
//! replica's part of each cutover. Every decision is a function of the current map, the group's
//! status and the files on disk, so a restart and a skipped map version need no special case.
//! See `journal/decisions/staged-install.md`.

mod archive_cursors;
mod archive_wait;
mod chunk_source;
mod codebooks;
mod conditions;
mod context;
mod cutover;
mod drop_verification;
mod garbage;
mod install_activity;
mod installer;
mod log_replay;
mod origin_recorder;
mod peer;
mod reconciler;
mod repair;
mod requested_verification;
mod restore;
mod retired_copies;
mod scrub;
mod scrub_schedule;
mod shard_recovery;
mod snapshot_scrub;
mod snapshot_sources;
mod split;
mod staging;
mod stalls;
mod supervisor;
#[cfg(test)]
mod test_files;
mod unlogged_transfers;
mod write_limits;

pub use archive_cursors::CursorReports;
pub use chunk_source::{ChunkSource, stream_chunks};
pub use log_replay::{ArchivedLog, ShardLog};
pub use reconciler::Reconciler;
pub use snapshot_sources::{ShardSnapshot, SnapshotSources};
pub use write_limits::WriteLimits;

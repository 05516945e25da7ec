//! The archived logs in a backup store. See `journal/decisions/point-in-time-restore.md`.
//!
//! `logs/<archive id>/<chain id>/<end time>-<id>-<previous id>.<kind>` is one segment. Its name is
//! enough to order it, to find a gap and to tell forks apart. No segment is ever overwritten. An
//! empty object with the further extension `.corrupt` records that a read has found the segment corrupt.

mod base;
mod chain;
mod coverage;
mod listing;
mod replay;
mod segment;
mod verification;
mod windows;

pub use base::{ArchiveBase, ChainLink, ScheduledBackup};
use chain::Chain;
pub use coverage::{Coverage, Forks, HistoryScope, ShardPath};
pub use replay::LogReplay;
pub use segment::{SegmentKey, SegmentKind};
pub use windows::merge_windows;

/// Each split at least doubles the number of shards. The limit ends a cycle of forged names.
const MAX_SPLIT_COUNT: u32 = liveshard_shard_map::MAX_SHARD_COUNT.ilog2();
/// The number of chains whose listings are held at once.
const PARALLEL_CHAIN_COUNT: usize = 8;

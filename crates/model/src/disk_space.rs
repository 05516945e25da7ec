//! How a node classifies its free disk space. See `journal/decisions/full-disk.md`.

use serde::{Deserialize, Serialize};

const MAX_RESERVE_BYTES: u64 = 2 << 30;

/// Returns the space that is kept for logging deletions and for compacting files after them.
pub fn compute_reserve_bytes(total_bytes: u64) -> u64 {
    MAX_RESERVE_BYTES.min(total_bytes / 8)
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum SpaceLevel {
    #[default]
    Sufficient,
    /// Less than the reserve is available. A shard grows only while a quorum is above this level.
    Low,
    /// Less than a quarter of the reserve is available. The node's replicas receive more data only
    /// if their shard has no quorum without them.
    Exhausted,
}

impl SpaceLevel {
    /// A level ends 1/16 of the reserve above its threshold, so that it does not oscillate.
    pub fn compute_next_level(self, available_bytes: u64, reserve_bytes: u64) -> Self {
        let is_reached = |level, threshold_bytes| {
            available_bytes < threshold_bytes + if self >= level { reserve_bytes / 16 } else { 0 }
        };
        if is_reached(Self::Exhausted, reserve_bytes / 4) {
            Self::Exhausted
        } else if is_reached(Self::Low, reserve_bytes) {
            Self::Low
        } else {
            Self::Sufficient
        }
    }
}

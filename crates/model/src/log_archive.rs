//! Positions in the archive of a collection's logs. All structs are stored by name, and all times are
//! since the Unix epoch. See `journal/decisions/point-in-time-restore.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ArchiveId, ChainId, CollectionConfig, MapVersion, SegmentId, ShardSchema};

/// The end of a shard's chain: the segments that hold a range of its log without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveCursor {
    pub archive_id: ArchiveId,
    pub chain_id: ChainId,
    /// The version of the map by which the chain was started.
    pub start_version: MapVersion,
    /// The last segment that has commands, or 0 before the first.
    pub segment_id: SegmentId,
    /// The empty segment that follows `segment_id`, which the next segment replaces.
    pub idle_segment_id: Option<SegmentId>,
    /// The last archived entry.
    pub log_index: u64,
    /// The chain has every write that was acknowledged before this time. It has whole microseconds.
    pub end_time: Duration,
}

/// The parameters and indexes that a collection had at `time`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfigRecord {
    pub time: Duration,
    pub map_version: MapVersion,
    pub config: CollectionConfig,
    /// Absent if the vector names had never changed.
    pub shard_schema: Option<ShardSchema>,
}

/// Returns `time` with the precision of the archive.
pub fn truncate_to_micros(time: Duration) -> Duration {
    Duration::new(time.as_secs(), time.subsec_micros() * 1000)
}

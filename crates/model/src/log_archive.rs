//! Positions in the archive of a collection's logs. All structs are stored by name, and all times are
//! since the Unix epoch. See `journal/decisions/point-in-time-restore.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ArchiveId, ChainId, CollectionConfig, ContentHash, MapVersion, SegmentId, ShardSchema,
};

/// A time that is this far ahead of the present was read from a wrong clock.
pub const MAX_CLOCK_LEAD: Duration = Duration::from_secs(60);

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
    /// Once it is set, the chain gains no later time, and ends with the entry of the cutover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cutover: Option<ChainCutover>,
}

/// The end of the chain of a split's parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainCutover {
    pub log_index: u64,
    pub children: ChildChains,
}

/// The chains that continue that of a split's parent. Each begins at the first entry of a child's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildChains {
    pub seed: u64,
    pub count: u32,
}

fn hash_numbers(numbers: [u64; 2]) -> u64 {
    let hash = ContentHash::from_content(numbers.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

impl ChildChains {
    /// `log_index` is that of the cutover, which can differ between two forks of `parent_id`.
    pub fn new(parent_id: ChainId, log_index: u64, count: u32) -> Self {
        let seed = hash_numbers([parent_id.0, log_index]);
        Self { seed, count }
    }

    /// `child_index` is below `count`, and rises with the child's hash range.
    pub fn compute_chain_id(self, child_index: u32) -> ChainId {
        ChainId(hash_numbers([self.seed, child_index.into()]))
    }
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

//! Derives the children of a split from a local replica of their parent. See
//! `journal/decisions/online-split.md`.

mod child;
mod derivation;
mod feed;

pub use child::ChildStore;
pub use derivation::{Derivation, ParentFork};
pub(crate) use derivation::{SCANNED_BATCH_POINT_COUNT, delete_points};
pub(crate) use feed::CommandFeeds;
use liveshard_model::{ArchiveCursor, MapVersion, SplitId};
use serde::{Deserialize, Serialize};

/// The content of `ShardCommand::Split`. It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutover {
    pub split_id: SplitId,
    /// The first map in which no name resolves to the shard. It becomes the minimum map version.
    pub switched_version: MapVersion,
    /// The number of this shard's children, if they continue its log archive, or else 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub child_count: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// A cutover with the point version of its entry. It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedCutover {
    pub cutover: Cutover,
    pub point_version: u64,
    /// The parent's cursor after the entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_cursor: Option<ArchiveCursor>,
}

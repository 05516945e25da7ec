//! The evidence by which a rebooted replica continues without a dead voter (G8).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ReplicaId;

/// While the shard map records a restriction, its replica has formed quorums only through `recipient_ids`
/// since it wrote `id` to its WAL. See `journal/decisions/old-disks.md`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QuorumRestriction {
    /// Random. It stays the same when recipients are added.
    pub id: u64,
    /// Empty after an orderly stop.
    pub recipient_ids: BTreeSet<ReplicaId>,
}

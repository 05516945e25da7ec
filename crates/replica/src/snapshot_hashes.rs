//! The replicated record of the snapshots whose writes a shard has applied.

use std::collections::BTreeSet;

use liveshard_model::ContentHash;
use serde::{Deserialize, Serialize};

/// The name of each snapshot or backup, which sorts by time, with the hash of the shard's manifest.
/// A capture that fails over to another replica can record two hashes under one name.
pub(crate) type SnapshotHashes = BTreeSet<(String, ContentHash)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotHashChange {
    Insert {
        name: String,
        manifest_hash: ContentHash,
    },
    Remove {
        names: BTreeSet<String>,
    },
}

impl SnapshotHashChange {
    pub(crate) fn apply_to_hashes(self, hashes: &mut SnapshotHashes) {
        match self {
            Self::Insert {
                name,
                manifest_hash,
            } => {
                hashes.insert((name, manifest_hash));
            }
            Self::Remove { names } => hashes.retain(|(name, _)| !names.contains(name)),
        }
    }
}

//! Identifiers of cluster objects. None is ever reused within a cluster.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id!(
    /// Chosen at random by the node that founds the cluster.
    ClusterId(u64)
);
define_id!(
    /// Chosen at random by the node that runs a metadata recovery.
    RecoveryId(u64)
);
define_id!(
    /// One incarnation of a node: an empty data directory gets a new id. Clients see it as the
    /// peer id, so it stays below 2^53.
    NodeId(u64)
);
define_id!(
    /// A collection, independent of its name and aliases.
    CollectionId(u64)
);
define_id!(
    /// The index of a shard within its collection.
    ShardId(u32)
);
define_id!(
    /// One member of one Raft group, unique across all groups.
    ReplicaId(u64)
);
define_id!(
    /// One membership change of one shard.
    TransferId(u64)
);
define_id!(
    /// Increases with every change of the shard map.
    MapVersion(u64)
);
define_id!(
    /// The backups and the archived logs of one backup schedule. Chosen at random.
    ArchiveId(u64)
);
define_id!(
    /// A range of one shard's log that is archived without a gap. Chosen at random.
    ChainId(u64)
);
define_id!(
    /// One object of a chain. Chosen at random.
    SegmentId(u64)
);

/// The version of the map in which a split began.
pub type SplitId = MapVersion;

/// A shard, identified across collections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GlobalShardId {
    pub collection_id: CollectionId,
    pub shard_id: ShardId,
}

impl fmt::Display for GlobalShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.collection_id, self.shard_id)
    }
}

/// The BLAKE3 hash of an immutable file. It names the file, and it identifies a codebook version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    pub fn from_content(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }
}

impl fmt::Display for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for ContentHash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

//! The version that decides which messages, log commands and file formats a cluster uses.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The shard map holds this value. It rises once every member supports a higher one, and never
/// falls. A node sends and stores only what a release of the cluster's version can decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Release 0.1.0.
    pub const V1: Self = Self(1);
    /// Release 0.2.0.
    pub const V2: Self = Self(2);
    /// Release 0.3.0.
    pub const V3: Self = Self(3);
    /// Release 0.4.0.
    pub const V4: Self = Self(4);
    /// Release 0.5.0.
    pub const V5: Self = Self(5);
    /// The lowest version at which a node serves. A node uses its messages and formats even while the
    /// shard map has a lower one, which the metadata leader raises before any other change.
    pub const MINIMUM: Self = Self::V3;
    /// The highest version that this release supports. New clusters start with it.
    pub const LATEST: Self = Self::V5;
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

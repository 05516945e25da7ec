//! The definition of a working replica, which the planner, `status` and the metrics share.

use serde::{Deserialize, Serialize};

/// In ascending order of severity. The variant order is also part of the peer protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaCondition {
    Healthy,
    /// At `SpaceLevel::Low`: it stores every write, but does not count toward admitting an upsert.
    LowSpace,
    /// It has not applied all committed entries since its start.
    CatchingUp,
    /// At `SpaceLevel::Exhausted`: it receives upserts only while the shard has no other quorum.
    DiskFull,
    /// A read of one of its files has failed, and the file has not been repaired or replaced.
    Corrupt,
    /// Its node is opening the WAL or the replica, or has not answered the request for a report.
    Unreported,
    /// It cannot be opened, needs a checkpoint, or waits for its peers after a reboot (G8).
    Recovering,
    /// Both `Recovering` and `Corrupt`.
    RecoveringCorrupt,
    /// Its node is unreachable or removed, or has a failed disk.
    Unreachable,
}

impl ReplicaCondition {
    /// Whether the replica can vote and accept entries.
    pub fn is_operational(self) -> bool {
        self <= Self::Corrupt
    }

    /// Whether the replica is operational, has caught up, stores every write and has no known damage.
    pub fn is_working(self) -> bool {
        self <= Self::LowSpace
    }

    pub fn is_corrupt(self) -> bool {
        matches!(self, Self::Corrupt | Self::RecoveringCorrupt)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::LowSpace => "low space",
            Self::CatchingUp => "catching up",
            Self::DiskFull => "disk full",
            Self::Corrupt => "corrupt",
            Self::Unreported => "unreported",
            Self::Recovering => "recovering",
            Self::RecoveringCorrupt => "recovering corrupt",
            Self::Unreachable => "unreachable",
        }
    }
}

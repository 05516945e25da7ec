//! The definition of a working replica, which the planner, `status` and the metrics share.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// For how long the oldest committed entry that a replica has not stored and applied has been
/// committed. See `journal/decisions/replica-lag.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaLag(pub Duration);

impl ReplicaLag {
    /// From this lag on, a replica is `ReplicaCondition::Lagging`.
    pub const UNHEALTHY: Self = Self(Duration::from_secs(2));
    /// From this lag on, all nodes know the lag, and reads prefer other replicas.
    pub const ANNOUNCED: Self = Self(Duration::from_millis(250));
}

/// The discriminants are the severities. The variant order is part of the peer protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaCondition {
    Healthy = 0,
    /// At `SpaceLevel::Low`: it stores every write, but does not count toward admitting an upsert.
    LowSpace = 1,
    /// It has not applied all committed entries since its start.
    CatchingUp = 3,
    /// At `SpaceLevel::Exhausted`: it receives upserts only while the shard has no other quorum.
    DiskFull = 4,
    /// A read of one of its files has failed, and the file has not been repaired or replaced.
    Corrupt = 5,
    /// Its node is opening the WAL or the replica, or has not answered the request for a report.
    Unreported = 6,
    /// It cannot be opened, needs a checkpoint, or waits for its peers after a reboot (G8).
    Recovering = 7,
    /// Both `Recovering` and `Corrupt`, or it cannot read committed entries.
    RecoveringCorrupt = 8,
    /// Its node is unreachable or removed, or has a failed disk.
    Unreachable = 9,
    /// It has caught up once, and its lag is at least `ReplicaLag::UNHEALTHY`. Cluster version 4.
    Lagging = 2,
}

impl ReplicaCondition {
    /// Whether the replica can vote and accept entries.
    pub fn is_operational(self) -> bool {
        self <= Self::Corrupt
    }

    /// Whether the replica is operational, is current, stores every write and has no known damage.
    pub fn is_working(self) -> bool {
        self <= Self::LowSpace
    }

    /// Whether the replica has no known fault, but has not been reported as current yet.
    pub fn is_starting(self) -> bool {
        matches!(self, Self::CatchingUp | Self::Unreported)
    }

    pub fn is_corrupt(self) -> bool {
        matches!(self, Self::Corrupt | Self::RecoveringCorrupt)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::LowSpace => "low space",
            Self::Lagging => "lagging",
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

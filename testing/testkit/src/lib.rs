//! Injects disk, memory and network faults into the nodes of a local cluster, whose API it
//! re-exports. The benchmark and the process tests share it.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod commands;
mod disk;
mod environment;
mod memory_cgroup;
mod packet_filter;

pub use disk::{DiskOptions, DiskSpeed, DiskTraffic, ThrottledDisk};
pub use environment::{EnvironmentOptions, FaultCluster, FaultEnvironment, FaultNode, cut_power};
pub use liveshard_local_cluster::*;
pub use memory_cgroup::MemoryCgroup;

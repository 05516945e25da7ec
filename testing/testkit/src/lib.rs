//! Runs clusters of real server processes on one Linux machine, and injects faults into them.
//!
//! `liveshard dev`, `liveshard demo`, the benchmark and the process tests share this harness.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod cleanup;
mod cluster;
mod disk;
mod launcher;
mod memory_cgroup;
mod node;
mod packet_filter;
mod ports;
mod process;
mod wait;

pub use cluster::{ClusterOptions, LocalCluster};
pub use disk::{DiskOptions, DiskSpeed, DiskTraffic, ThrottledDisk};
pub use launcher::{Launcher, LiveshardLauncher, NodeConfig};
pub use memory_cgroup::MemoryCgroup;
pub use node::LocalNode;
pub use ports::PortReservation;
pub use process::{ChildProcess, ResourceUsage, list_allowed_cpus, pin_current_thread};
pub use wait::{run_until_signal, wait_until};

//! Runs a cluster of server processes on one Linux machine.
//!
//! `liveshard dev`, `liveshard demo`, the benchmark and the process tests share it.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod cluster;
mod environment;
mod launcher;
mod node;
mod ports;
mod process;
mod wait;

pub use cluster::{ClusterOptions, LocalCluster};
pub use environment::NodeEnvironment;
pub use launcher::{Launcher, LiveshardLauncher, NodeConfig};
pub use node::LocalNode;
pub use ports::PortReservation;
pub use process::{ChildProcess, ResourceUsage, list_allowed_cpus, pin_current_thread};
pub use wait::{run_until_signal, wait_until};

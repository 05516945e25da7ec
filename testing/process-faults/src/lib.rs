//! Records what REST clients send and receive while shards move and server processes fail, and
//! checks that record against the guarantees.
//!
//! The crate uses only the public interface and shares no code with the server. It covers what the
//! simulator replaces: sockets, threads, signals, file systems and the REST layer.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod client;
mod faults;
mod mixed_releases;
mod operator;
mod points;
mod proxy;
mod recorder;
mod report;
mod retry;
mod socket_owner;
mod time_restores;
mod topology;
mod upgrade;
mod workload;

pub use faults::{Fault, FaultOptions, run_faults};
pub use mixed_releases::count_changed_searches;
pub use report::Report;
pub use upgrade::{UpgradeOptions, run_upgrade};
pub use workload::{Workload, WorkloadOptions};

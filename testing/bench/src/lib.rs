//! Benchmarks liveshard or Qdrant through the same protocol, and checks every answer.
//! `docs/benchmarks.md` describes the method.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod benchmark;
mod deployment;
mod distributed;
pub mod extreme;
mod interference;
mod operations;
mod options;
mod qdrant;
mod rebuild;
mod split;
mod steady;
mod tuning;
mod write_probe;

pub use benchmark::{Report, run_scenario};
pub use distributed::{DistributedOptions, DistributedReport, measure_distributed_load};
pub use interference::{InterferenceOptions, InterferenceReport, measure_interference};
pub use options::CommonOptions;
pub use rebuild::{RebuildOptions, RebuildReport, measure_rebuild};
pub use split::{SplitOptions, SplitReport, measure_split};
pub use steady::{SteadyOptions, SteadyReport, measure_steady_state};

//! Benchmarks liveshard or Qdrant through the same protocol, and checks every answer.
//! `docs/benchmarks.md` describes the method.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod admin;
mod benchmark;
mod catalog;
mod checker;
mod client;
mod deployment;
mod distributed;
pub mod extreme;
mod ingest;
mod interference;
mod ledger;
mod load;
mod operations;
mod options;
mod qdrant;
mod queries;
mod rebuild;
mod requests;
mod statistics;
mod steady;
mod tuning;
mod workload;

pub use benchmark::{Report, run_scenario};
pub use distributed::{DistributedOptions, DistributedReport, measure_distributed_load};
pub use interference::{InterferenceOptions, InterferenceReport, measure_interference};
pub use options::CommonOptions;
pub use rebuild::{RebuildOptions, RebuildReport, measure_rebuild};
pub use steady::{SteadyOptions, SteadyReport, measure_steady_state};

/// The collection that a benchmark creates. It must not exist beforehand.
const COLLECTION_NAME: &str = "benchmark_catalog";

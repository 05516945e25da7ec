//! Sends open-loop catalog traffic through Qdrant's protocol, and checks every answer.
//! `liveshard demo` and the benchmark share it. `docs/benchmarks.md` describes the method.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

pub mod admin;
pub mod catalog;
pub mod changes;
pub mod checker;
pub mod client;
pub mod demo;
pub mod ingest;
pub mod ledger;
pub mod load;
pub mod options;
pub mod partition;
pub mod queries;
pub mod reports;
pub mod requests;
pub mod run;
pub mod statistics;
pub mod workload;

/// The collection that a benchmark creates. It must not exist beforehand.
pub const COLLECTION_NAME: &str = "benchmark_catalog";

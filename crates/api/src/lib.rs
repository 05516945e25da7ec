//! Qdrant-compatible REST and gRPC servers over a [`liveshard_model::Service`].
//!
//! This crate checks syntax and rejects the Qdrant features that liveshard lacks. The service
//! checks everything else: dimensions, limits and finiteness.
//!
//! `rest` and `grpc` each convert point requests directly to the model. Administrative requests
//! have one implementation, in `admin`.

// The protocol servers do not run in simulation.
#![allow(clippy::disallowed_methods)]

mod admin;
mod client_context;
mod errors;
mod grpc;
mod matrix;
mod monitoring;
mod rankings;
mod reads;
mod requests;
mod rest;
mod server;
mod strict_mode;
mod writes;

pub use grpc::serve_grpc;
pub use monitoring::{
    ClusterCounts, Event, EventLevel, EventLog, IntervalIndex, NodeMetrics, NodeStatus,
    RequestHistory, RequestSample, SAMPLE_INTERVAL, get_unix_time, quote_name,
};
pub use rest::{dry_run, serve_rest};
pub use server::{ApiKeys, Server, ServerOptions, TlsIdentity, read_pem_file};

const SERVER_TITLE: &str = "liveshard";

/// Windows tools write it at the start of UTF-8 files.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// The Qdrant version whose protocol is served. Clients compare it with their own version.
const PROTOCOL_VERSION: &str = "1.21.0";

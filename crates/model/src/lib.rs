//! The data model that every other crate shares. It performs no I/O.
//!
//! The `serde` implementations define the binary (postcard) form used between peers and on disk.
//! The client-facing JSON and protobuf forms belong to `liveshard-api`.

mod cluster;
mod cluster_version;
mod collection;
mod datetime;
mod disk_space;
mod error;
mod exact_number;
mod fence;
mod filter;
mod filter_binding;
mod filter_evaluation;
mod filter_validation;
mod formula;
mod geo;
mod ids;
mod json_path;
mod json_text;
pub mod limits;
mod operator;
mod pacing;
mod payload;
mod payload_projection;
mod payload_update;
mod point;
mod query;
mod query_validation;
mod recovery_history;
mod replica_condition;
mod request;
mod service;
mod setting_text;
mod snapshot;
mod tagged;
mod tokenizer;
mod validation;

pub use cluster::*;
pub use cluster_version::*;
pub use collection::*;
pub use datetime::*;
pub use disk_space::*;
pub use error::*;
pub use exact_number::*;
pub use fence::*;
pub use filter::*;
pub use filter_evaluation::*;
pub use formula::*;
pub use geo::*;
pub use ids::*;
pub use json_path::*;
pub use operator::*;
pub use pacing::Pacer;
pub use payload::*;
pub use point::*;
pub use query::*;
pub use recovery_history::RecoveryHistory;
pub use replica_condition::ReplicaCondition;
pub use request::*;
pub use service::*;
pub use setting_text::*;
pub use snapshot::*;
pub use tagged::Tagged;
pub use validation::*;

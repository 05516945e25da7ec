//! The data model that every other crate shares. It performs no I/O.
//!
//! The `serde` implementations define the binary (postcard) form used between peers and on disk.
//! The client-facing JSON and protobuf forms belong to `liveshard-api`.

mod cluster;
mod collection;
mod error;
mod filter;
mod ids;
mod json_path;
mod payload;
mod point;
mod request;
mod service;

pub use cluster::*;
pub use collection::*;
pub use error::*;
pub use filter::*;
pub use ids::*;
pub use json_path::*;
pub use payload::*;
pub use point::*;
pub use request::*;
pub use service::*;

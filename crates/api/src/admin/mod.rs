//! Administrative operations: collections, payload indexes, aliases and replicas.
//!
//! They are written once, against the protobuf messages. REST reaches them through `json_form`.

// Clients still send parameters that the protobuf schema marks as deprecated, such as `on_disk`.
#![allow(deprecated)]

pub mod aliases;
pub mod collection_info;
pub mod collections;
pub mod json_form;
mod json_messages;
pub mod payload_indexes;
pub mod shards;
pub mod tuning;
pub mod vector_names;

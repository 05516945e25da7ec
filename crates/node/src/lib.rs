//! A cluster node. Any node coordinates any client request: it resolves the collection name,
//! routes the request to replicas, hides their failures, and merges their results.

mod admission;
mod catalog;
mod codebook;
mod context;
mod descriptions;
mod disk_watchdog;
mod map_fences;
mod migration;
mod node;
mod operator;
mod orphan_export;
mod read;
mod readiness;
mod rebind;
mod retry;
mod service;
mod snapshot;
mod space_admission;
mod space_monitor;
mod startup;
mod status;
mod target;
mod transfer_pacing;
mod write;

pub use liveshard_backup::{BackupOptions, BackupStore};
pub use liveshard_cluster::{ClusterOptions, Exit};
pub use node::Node;
pub use orphan_export::{OrphanExport, export_orphan};
pub use startup::NodeOptions;

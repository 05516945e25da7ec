//! A cluster node. It assembles the components, admits client requests, and dispatches them to the
//! `read`, `write` and `snapshot` crates.

mod catalog;
mod components;
mod disk_watchdog;
mod migration;
mod node;
mod operator;
mod queue_wait;
mod read_classes;
mod readiness;
mod replica_admission;
mod service;
mod settings;
mod snapshot_service;
mod space_monitor;
mod splits;
mod startup;
mod status;
mod vector_names;

pub use liveshard_backup::{BackupOptions, BackupStore};
pub use liveshard_cluster::{ClusterOptions, Exit, PeerMarkers};
pub use liveshard_read::ReadOptions;
pub use liveshard_snapshot::{OrphanExport, export_orphan};
pub use node::Node;
pub use startup::NodeOptions;

//! Coordinates snapshots, backups and restores. See `journal/decisions/snapshots-and-restores.md`.

mod backup;
mod capture;
mod catalog;
mod coordinator;
mod failover;
mod history;
mod lease;
mod location;
mod log_archive;
mod maintenance;
mod majority_timer;
mod orphan_export;
mod requests;
mod restore;
mod restore_config;
mod restore_coordinator;
mod restore_driver;
mod restore_progress;
mod restore_space;
mod seeding;
mod server;
mod snapshot_hashes;
mod tasks;
mod upload;
mod validation;

pub use backup::{create_backup, preview_backup};
pub use catalog::list_snapshots;
pub use coordinator::SnapshotCoordinator;
pub use log_archive::{
    describe_schedules, flush_archive, list_restore_windows, remove_schedule, restore_to_time,
    set_schedule,
};
pub use orphan_export::{OrphanExport, export_orphan};
pub use requests::{
    create_snapshot, delete_backup, delete_snapshot, download_snapshot, list_backups, verify_backup,
};
pub use restore::restore_snapshot;
pub use restore_config::find_restore_of_index;
pub use restore_coordinator::RestoreCoordinator;
pub use restore_driver::abort_restore;
pub use restore_progress::list_restores;
pub use server::SnapshotServer;
pub use tasks::start_snapshot_tasks;

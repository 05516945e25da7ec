//! Registers the peer handlers, and starts the maintenance tasks.

use std::sync::Arc;

use liveshard_routing::register_handler;

use crate::{
    capture::link_checkpoint, coordinator::SnapshotCoordinator, failover::verify_replica_file,
    history::prove_history, log_archive::start_archive_tasks, maintenance::start_maintenance,
    restore_coordinator::RestoreCoordinator, restore_progress::report_replicas,
    restore_space::report_space_errors, server::SnapshotServer, validation::validate_shard,
};

pub fn start_snapshot_tasks(
    server: &Arc<SnapshotServer>,
    snapshots: &Arc<SnapshotCoordinator>,
    restores: &Arc<RestoreCoordinator>,
) {
    register_handler(&snapshots.transport, server, link_checkpoint);
    register_handler(&snapshots.transport, server, verify_replica_file);
    register_handler(&snapshots.transport, server, prove_history);
    register_handler(&snapshots.transport, restores, report_replicas);
    register_handler(&snapshots.transport, restores, report_space_errors);
    register_handler(&snapshots.transport, server, validate_shard);
    start_maintenance(server, snapshots, restores);
    start_archive_tasks(server, snapshots);
}

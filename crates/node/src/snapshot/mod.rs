//! Coordinates snapshots, backups and restores. See `journal/decisions/snapshots-and-restores.md`.

mod backup;
mod capture;
mod catalog;
mod failover;
mod history;
mod lease;
mod location;
mod maintenance;
mod majority_timer;
mod restore;
mod restore_config;
mod restore_driver;
mod restore_progress;
mod seeding;
mod service;
mod upload;
mod validation;

use std::sync::Arc;

pub(crate) use lease::LeasedNames;
pub(crate) use restore_config::find_restore_of_index;
pub(crate) use restore_progress::ServedRestores;

use crate::context::Context;

pub(crate) fn start_tasks(context: &Arc<Context>) {
    context.register_handler(capture::link_checkpoint);
    context.register_handler(failover::verify_replica_file);
    context.register_handler(history::prove_history);
    context.register_handler(restore_progress::report_replicas);
    context.register_handler(validation::validate_shard);
    maintenance::start_tasks(context);
}

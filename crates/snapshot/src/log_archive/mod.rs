//! Backup schedules, the archiving of shard logs, and restores to a time. See
//! `journal/decisions/point-in-time-restore.md`.

mod archiver;
mod cursors;
mod expiry;
mod permits;
mod requests;
mod scheduler;
mod sources;
mod status;
mod time_restore;
mod uploader;

use std::{sync::Arc, time::Duration};

pub(crate) use cursors::{create_base, sync_collection};
use liveshard_routing::register_handler;
use liveshard_runtime::Backoff;
use liveshard_shard_map::{ShardMap, SplitStage};
pub use requests::{flush_archive, remove_schedule, set_schedule};
pub(crate) use requests::{release_archive, start_passes};
pub use sources::list_restore_windows;
pub use status::describe_schedules;
pub use time_restore::restore_to_time;

use crate::{SnapshotCoordinator, SnapshotServer};

/// Outlasts the upload of the last segments of a split's parents.
const SPLIT_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(5));

pub(crate) fn start_archive_tasks(
    server: &Arc<SnapshotServer>,
    snapshots: &Arc<SnapshotCoordinator>,
) {
    let (runtime, transport) = (&snapshots.runtime, &snapshots.transport);
    let uploader = uploader::Uploader::new(server.clone());
    let archiver = archiver::Archiver::new(server.clone(), transport.clone(), uploader.clone());
    let scheduler = scheduler::Scheduler::new(snapshots.clone());
    register_handler(transport, &uploader, uploader::upload_segment);
    register_handler(transport, &uploader, uploader::upload_resume_segment);
    register_handler(transport, &archiver, archiver::sync_shard);
    register_handler(transport, &scheduler, scheduler::run_schedule);
    runtime.spawn_task(archiver.archive_shards()).detach();
    runtime.spawn_task(scheduler.run_schedules()).detach();
}

fn has_schedule(map: &ShardMap) -> bool {
    (map.collections.values()).any(|collection| collection.backup_schedule.is_some())
}

/// Whether the name has just been bound to the children of a split, whose parents may still be archived.
fn is_split_finishing(map: &ShardMap, collection_name: &str) -> bool {
    (map.resolve_name(collection_name))
        .and_then(|collection| map.find_split(collection.id))
        .is_some_and(|split| matches!(split.stage, SplitStage::Finishing { .. }))
}

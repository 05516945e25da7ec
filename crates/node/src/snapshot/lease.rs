//! The lifetime of an unpublished snapshot.

use std::{collections::BTreeSet, sync::Arc, time::UNIX_EPOCH};

use liveshard_model::{Result, SnapshotId};
use liveshard_shard_map::SnapshotCommand;
use parking_lot::Mutex;

use crate::context::Context;

/// The names of the snapshots that requests of this process are using.
pub(crate) type LeasedNames = Mutex<BTreeSet<String>>;

/// After the lease is dropped, or its process has crashed, the snapshot is deleted unless it is
/// published or a restore reads it.
pub(super) struct SnapshotLease {
    context: Arc<Context>,
    pub id: SnapshotId,
    /// Sorts by time, and is unique across clusters.
    pub name: String,
}

impl SnapshotLease {
    pub async fn begin_snapshot(context: &Arc<Context>) -> Result<Self> {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + context.runtime.get_unix_time());
        let time = time.to_string().replace(['T', ':', 'Z'], "-");
        let name = format!("{time}{:016x}", context.runtime.generate_random_u64());
        context.leased_snapshot_names.lock().insert(name.clone());
        let mut lease = Self {
            context: context.clone(),
            id: SnapshotId::default(),
            name: name.clone(),
        };
        let command = SnapshotCommand::BeginSnapshot {
            name,
            owner_node_id: context.cluster.get_node_id(),
        };
        lease.id = context.cluster.submit_command(command.into()).await?;
        Ok(lease)
    }
}

impl Drop for SnapshotLease {
    fn drop(&mut self) {
        self.context.leased_snapshot_names.lock().remove(&self.name);
    }
}

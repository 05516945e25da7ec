//! Turns a checkpoint of a parent into the initial state of one child.
//!
//! The child applies its part of each later write, and deletes the points of other children in between.
//! Both commute, so the result does not depend on the checkpoint: it is the parent's state at the
//! cutover, within the child's hash range.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{Error, PointChange, PointId, Result, ShardId, SplitId, Tagged};
use liveshard_runtime::Executor;
use liveshard_storage::{Checkpoint, ReplicaStore, ShardWrite, WriteOutcome};
use tokio::time::sleep;

use super::{ChildStore, feed::CommandFeed};
use crate::{
    ShardCommand, ShardReplica,
    archive::derive_child_cursor,
    checkpoint_state::CheckpointState,
    shard_replica::find_max_version,
    state_machine::{DECODING_COST_NS_PER_BYTE, mark_versions_as_unique},
};

/// The writes of the parent wait for the deletions among this many points.
pub(crate) const SCANNED_BATCH_POINT_COUNT: usize = 1024;
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// A checkpoint of a running parent, and the commands that follow it.
pub struct ParentFork {
    parent: Arc<ShardReplica>,
    checkpoint: Arc<Checkpoint>,
    feed: CommandFeed,
}

impl ParentFork {
    /// The derivation fails once the commands that it has not applied do not fit in the node's memory.
    pub async fn new(parent: Arc<ShardReplica>) -> Result<Self> {
        let (last_index, feed) = parent.state.feeds.subscribe_feed();
        // A command counts as applied only at the end of its batch.
        while (parent.get_group().create_checkpoint().await).ok_or_else(create_stop_error)?
            < last_index
        {
            sleep(CHECKPOINT_RETRY_DELAY).await;
        }
        Ok(Self {
            checkpoint: parent.get_store().get_checkpoint(),
            parent,
            feed,
        })
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Returns the provisional manifest of a child that has the files of the checkpoint.
    pub fn create_child_manifest(&self) -> Bytes {
        let manifest = self.checkpoint.get_manifest().clone();
        (manifest.into_initial_state(ChildStore::encode_provisional_state())).to_bytes()
    }
}

fn create_stop_error() -> Error {
    Error::Unavailable("the parent replica has stopped".into())
}

/// After an error, or the cancellation of a method that is not cancel safe, the owner must close the store.
pub struct Derivation {
    parent: Arc<ShardReplica>,
    child: ChildStore,
    feed: CommandFeed,
    split_id: SplitId,
    hashes: RangeInclusive<u64>,
    /// The child has the parent's commands through this index.
    fork_index: u64,
    /// The first id that may belong to another child. `None` once there is none.
    next_scanned_id: Option<PointId>,
    scanned_point_count: u64,
    max_scanned_version: u64,
    /// The point version of the parent's cutover, once the child has all earlier writes.
    cutover_version: Option<u64>,
}

impl Derivation {
    /// `child` has been opened from the files of `fork`, and owns `hashes`.
    pub fn new(
        fork: ParentFork,
        child: ChildStore,
        split_id: SplitId,
        hashes: RangeInclusive<u64>,
    ) -> Result<Self> {
        let manifest = fork.checkpoint.get_manifest();
        let cutover = CheckpointState::from_manifest(manifest)?
            .tagged_fields
            .cutover;
        Ok(Self {
            fork_index: manifest.get_log_index(),
            cutover_version: (cutover.filter(|applied| applied.cutover.split_id == split_id))
                .map(|applied| applied.point_version),
            parent: fork.parent,
            feed: fork.feed,
            next_scanned_id: Some(PointId::Integer(0)),
            scanned_point_count: 0,
            max_scanned_version: 0,
            child,
            split_id,
            hashes,
        })
    }

    pub fn get_parent(&self) -> &ShardReplica {
        &self.parent
    }

    pub fn get_scanned_point_count(&self) -> u64 {
        self.scanned_point_count
    }

    pub fn has_foreign_points(&self) -> bool {
        self.next_scanned_id.is_some()
    }

    pub fn has_reached_cutover(&self) -> bool {
        self.cutover_version.is_some()
    }

    /// Deletes the next points outside the child's hash range, on a low-priority thread.
    pub async fn delete_foreign_batch(&mut self) -> Result<()> {
        let (child, hashes, start_id) = (
            self.child.clone(),
            self.hashes.clone(),
            self.next_scanned_id,
        );
        let delete_batch = async move {
            let view = child.get_store().load_view();
            let mut points = Vec::from_iter(
                view.iterate_points(start_id)
                    .take(SCANNED_BATCH_POINT_COUNT + 1),
            );
            let next_id = (points.len() > SCANNED_BATCH_POINT_COUNT)
                .then(|| points.remove(SCANNED_BATCH_POINT_COUNT).0);
            let max_version = points.iter().map(|&(_, row)| view.get_version(row)).max();
            let ids = (points.iter().map(|&(id, _)| id))
                .filter(|id| !hashes.contains(&id.compute_hash()));
            delete_points(child.get_store(), view.get_log_index(), ids.collect()).await?;
            Ok::<_, Error>((next_id, points.len() as u64, max_version))
        };
        let runtime = self.child.get_store().get_runtime();
        let (next_id, point_count, max_version) =
            runtime.spawn_task_on(Executor::Bulk, delete_batch).await?;
        self.next_scanned_id = next_id;
        self.scanned_point_count += point_count;
        self.max_scanned_version = self.max_scanned_version.max(max_version.unwrap_or(0));
        Ok(())
    }

    /// Applies the commands that the parent has applied so far.
    pub async fn apply_backlog(&mut self) -> Result<()> {
        for _ in 0..self.feed.count_commands() {
            let command = self.feed.receive_command().await?;
            self.apply_command(command).await?;
        }
        Ok(())
    }

    /// Returns the parent's next command, for `apply_command`. Cancel safe.
    pub async fn wait_for_command(&mut self) -> Result<(u64, Bytes)> {
        let mut statuses = self.parent.get_group().subscribe_status();
        tokio::select! {
            biased;
            command = self.feed.receive_command() => command,
            _ = statuses.wait_for(|status| status.is_stopped) => Err(create_stop_error()),
        }
    }

    pub async fn apply_command(&mut self, (index, command): (u64, Bytes)) -> Result<()> {
        if index <= self.fork_index || self.has_reached_cutover() {
            return Ok(());
        }
        let (store, version) = (
            self.child.get_store(),
            self.parent.state.to_point_version(index),
        );
        let cost_ns = command.len() * DECODING_COST_NS_PER_BYTE;
        let decode_command = move || postcard::from_bytes(&command);
        let command = store
            .get_runtime()
            .run_apply_job(cost_ns, decode_command)
            .await;
        match command.expect("the parent has decoded the command") {
            ShardCommand::Write { mut write, .. } | ShardCommand::TryWrite { mut write, .. } => {
                write.retain_points(&|id| self.hashes.contains(&id.compute_hash()));
                if write.count_points() == 0 {
                    return Ok(());
                }
                if self.parent.state.version_offset.initialized() {
                    mark_versions_as_unique(&mut write);
                }
                let outcome = store.apply_write(version, write).await?;
                if !matches!(outcome, WriteOutcome::Applied | WriteOutcome::Skipped(_)) {
                    return Err(Error::Internal(format!(
                        "the parent has applied entry {index}, but its outcome in the child is {outcome:?}"
                    )));
                }
                store.publish_view();
            }
            ShardCommand::SetSchema(Tagged(schema)) => store.apply_schema(&schema),
            ShardCommand::Split(Tagged(cutover)) if cutover.split_id == self.split_id => {
                self.cutover_version = Some(version);
            }
            // The child has its own fences, seal and snapshots.
            _ => {}
        }
        Ok(())
    }

    /// Saves the child in the background, which frees files and shortens the group's first checkpoint.
    pub fn start_checkpoint(&self) -> impl Future<Output = Result<Arc<Checkpoint>>> + Send + use<> {
        (self.child.get_store()).start_checkpoint(0, ChildStore::encode_provisional_state())
    }

    /// Lets the child's group apply its log. Its versions continue above those of the parent.
    pub async fn finish_child(self, shard_id: ShardId) -> Result<()> {
        assert!(!self.has_foreign_points(), "a child shows no foreign point");
        let mut offset = self.cutover_version.expect("the parent has no later write");
        // A restore below cluster version 3 has kept the versions of another log.
        if self.max_scanned_version > offset {
            offset = offset.max(find_max_version(self.child.get_store()).await);
        }
        // This gives the view the log index from which the versions continue.
        delete_points(self.child.get_store(), offset, Vec::new()).await?;
        let state = &self.child.0;
        let applied = *self.parent.state.cutover.lock();
        *state.archive_cursor.lock() = (applied
            .filter(|applied| applied.cutover.split_id == self.split_id))
        .and_then(|applied| derive_child_cursor(applied, shard_id));
        state
            .version_offset
            .set(offset)
            .expect("a child has no offset yet");
        state
            .has_initial_state
            .set(true)
            .expect("the store is open");
        Ok(())
    }
}

pub(crate) async fn delete_points(
    store: &ReplicaStore,
    version: u64,
    ids: Vec<PointId>,
) -> Result<()> {
    let write = ShardWrite::Change {
        ids,
        filter: None,
        change: PointChange::Delete,
    };
    store.apply_write(version, write).await?;
    store.publish_view();
    Ok(())
}

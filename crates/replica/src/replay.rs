//! Applies a stored log to a store that belongs to no running group.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{Error, MapVersion, Result, Tagged, format::MAX_NESTING_DEPTH};
use liveshard_replication::{CommandFilter, InitialState, OrphanLog, StateMachine};
use liveshard_storage::{Checkpoint, ReplicaStore, View};
use tokio::sync::SetOnce;

use crate::{
    ChildStore, CommandStamp, ShardCommand,
    checkpoint_state::CheckpointState,
    restore_state::RestoreState,
    shard_replica::{find_max_version, load_state},
    split::{SCANNED_BATCH_POINT_COUNT, delete_points},
    state_machine::ShardStateMachine,
};

pub struct Replay {
    pub command_count: usize,
    /// Has no state of the former group.
    pub checkpoint: Arc<Checkpoint>,
    pub view: Arc<View>,
}

pub struct Replayer {
    machine: ShardStateMachine,
    replication_state: Option<Bytes>,
    log_index: u64,
    command_count: usize,
}

impl Replayer {
    pub async fn new(store: ReplicaStore) -> Result<Self> {
        if ChildStore::is_provisional(store.get_checkpoint().get_manifest())? {
            return Err(Error::InvalidInput(
                "The replica is an unfinished copy that a split has made. Use the replica of the shard that was split".into(),
            ));
        }
        let log_index = store.get_checkpoint().get_manifest().get_log_index();
        let (state, replication_state) = load_state(store, MapVersion::default()).await?;
        Ok(Self {
            machine: ShardStateMachine(state),
            replication_state,
            log_index,
            command_count: 0,
        })
    }

    pub fn get_store(&self) -> &ReplicaStore {
        &self.machine.0.store
    }

    /// Returns the filter of the commands that follow the store's first checkpoint.
    pub fn create_filter(&self) -> Result<CommandFilter> {
        let filter = (self.replication_state.as_deref()).map(CommandFilter::from_checkpoint);
        Ok(filter.transpose()?.unwrap_or_default())
    }

    /// Validates and applies a command from a backup store. Returns its time, and changes nothing, if
    /// that follows `end_time`.
    pub async fn apply_archived_command(
        &mut self,
        index: u64,
        command: Bytes,
        end_time: Duration,
    ) -> Result<Option<Duration>> {
        let create_error = |cause: String| {
            Error::InvalidInput(format!(
                "entry {index} of the log archive is invalid: {cause}"
            ))
        };
        let (mut command, stamp) = (self.machine.decode_command(command).await).map_err(|error| {
            create_error(format!(
                "it is malformed, nested over {MAX_NESTING_DEPTH} levels, or from a later release: {error}"
            ))
        })?;
        let time = stamp.as_ref().and_then(CommandStamp::get_time);
        if time > Some(end_time) {
            return Ok(time);
        }
        let validation = match &mut command {
            // The shard refuses it, and its vectors may be those of a removed column.
            ShardCommand::Write { map_version, .. }
            | ShardCommand::TryWrite { map_version, .. }
                if *map_version < self.machine.0.get_minimum_map_version() =>
            {
                Ok(())
            }
            ShardCommand::Write { write, .. } | ShardCommand::TryWrite { write, .. } => {
                self.get_store().prepare_imported_write(write)
            }
            ShardCommand::SetSchema(Tagged(schema)) => (schema.vectors.iter())
                .try_for_each(|(name, params)| params.validate_for_name(name)),
            _ => Ok(()),
        };
        validation.map_err(|error| create_error(error.to_string()))?;
        self.execute_command(index, command, stamp).await?;
        Ok(None)
    }

    async fn execute_command(
        &mut self,
        index: u64,
        command: ShardCommand,
        stamp: Option<CommandStamp>,
    ) -> Result<()> {
        (self.machine)
            .execute_command(index, command, stamp)
            .await?;
        self.log_index = self.log_index.max(index);
        self.command_count += 1;
        Ok(())
    }

    /// Applies all commands of `log` that follow the store's first checkpoint, or the start of its child.
    pub async fn apply_log(&mut self, log: OrphanLog) -> Result<()> {
        let initial_state = (self.replication_state.clone())
            .map(|replication_state| InitialState::Checkpoint { replication_state });
        for (id, command) in log.into_commands(initial_state)? {
            let (command, stamp) = self.machine.decode_command(command).await?;
            self.execute_command(id.index, command, stamp).await?;
        }
        Ok(())
    }

    pub fn has_cutover(&self) -> bool {
        self.machine.0.cutover.lock().is_some()
    }

    /// Deletes the points whose id hashes are outside `hashes`.
    pub async fn retain_range(&mut self, hashes: RangeInclusive<u64>) -> Result<()> {
        self.machine.publish_state();
        let (store, view) = (self.get_store(), self.get_store().load_view());
        let mut start_id = None;
        loop {
            let points = view
                .iterate_points(start_id)
                .take(SCANNED_BATCH_POINT_COUNT + 1);
            let mut ids = Vec::from_iter(points.map(|(id, _)| id));
            start_id = (ids.len() > SCANNED_BATCH_POINT_COUNT)
                .then(|| ids.remove(SCANNED_BATCH_POINT_COUNT));
            ids.retain(|id| !hashes.contains(&id.compute_hash()));
            delete_points(store, view.get_log_index(), ids).await?;
            if start_id.is_none() {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    /// Gives a parent that has applied its cutover the state with which the log of a child begins. Call
    /// it after `retain_range`. Returns the filter of that log.
    pub async fn enter_child(&mut self) -> Result<CommandFilter> {
        let applied = (self.machine.0.cutover.lock().take())
            .ok_or_else(|| Error::Internal("the log of a split's parent has no cutover".into()))?;
        let offset = (applied.point_version).max(find_max_version(self.get_store()).await);
        delete_points(self.get_store(), offset, Vec::new()).await?;
        let state = Arc::get_mut(&mut self.machine.0).expect("no group shares the state");
        state.version_offset = SetOnce::new_with(Some(offset));
        state.minimum_map_version = applied.cutover.split_id.0.into();
        state.restore_state = RestoreState::Written.into();
        self.replication_state = None;
        Ok(CommandFilter::default())
    }

    /// Saves the applied commands. More may follow.
    pub async fn write_checkpoint(&mut self) -> Result<Replay> {
        self.machine.publish_state();
        let state = CheckpointState {
            restore_state: RestoreState::Written,
            ..CheckpointState::default()
        };
        let store = self.get_store();
        Ok(Replay {
            command_count: self.command_count,
            checkpoint: (store.start_checkpoint(self.log_index, state.to_bytes())).await?,
            view: store.load_view(),
        })
    }
}

/// Applies all commands of `log` that follow the checkpoint of `store`, committed or not.
pub async fn replay_log(store: ReplicaStore, log: OrphanLog) -> Result<Replay> {
    let mut replayer = Replayer::new(store).await?;
    replayer.apply_log(log).await?;
    let replay = replayer.write_checkpoint().await?;
    replayer.get_store().close_store().await;
    Ok(replay)
}

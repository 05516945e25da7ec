//! Applies a stored log to a store that belongs to no running group.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{Error, MapVersion, Result};
use liveshard_replication::{CommandFilter, InitialState, OrphanLog, StateMachine};
use liveshard_storage::{Checkpoint, ReplicaStore, View};

use crate::{
    ChildStore, checkpoint_state::CheckpointState, restore_state::RestoreState,
    shard_replica::load_state, state_machine::ShardStateMachine,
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

    /// Returns false, and changes nothing, if `command` has a time after `end_time`.
    pub async fn apply_command(
        &mut self,
        index: u64,
        command: Bytes,
        end_time: Duration,
    ) -> Result<bool> {
        let (command, stamp) = self.machine.decode_command(command).await?;
        if (stamp.as_ref()).is_some_and(|stamp| stamp.get_time() > end_time) {
            return Ok(false);
        }
        (self.machine)
            .execute_command(index, command, stamp.is_some())
            .await?;
        self.log_index = index;
        self.command_count += 1;
        Ok(true)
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
    let initial_state = (replayer.replication_state.clone())
        .map(|replication_state| InitialState::Checkpoint { replication_state });
    for (id, command) in log.into_commands(initial_state)? {
        (replayer.apply_command(id.index, command, Duration::MAX)).await?;
    }
    let replay = replayer.write_checkpoint().await?;
    replayer.get_store().close_store().await;
    Ok(replay)
}

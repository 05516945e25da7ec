//! Applies a stored log to a store that belongs to no running group.

use std::sync::Arc;

use liveshard_model::{MapVersion, Result};
use liveshard_replication::{InitialState, OrphanLog, StateMachine};
use liveshard_storage::{Checkpoint, ReplicaStore, View};

use crate::{
    checkpoint_state::CheckpointState, restore_state::RestoreState, shard_replica::load_state,
    state_machine::ShardStateMachine,
};

pub struct Replay {
    pub command_count: usize,
    /// Has no state of the former group.
    pub checkpoint: Arc<Checkpoint>,
    pub view: Arc<View>,
}

/// Applies all commands of `log` that follow the checkpoint of `store`, committed or not.
pub async fn replay_log(store: ReplicaStore, log: OrphanLog) -> Result<Replay> {
    let mut log_index = store.get_checkpoint().get_manifest().get_log_index();
    let (state, replication_state) = load_state(store, MapVersion::default()).await?;
    let initial_state =
        replication_state.map(|replication_state| InitialState::Checkpoint { replication_state });
    let commands = log.into_commands(initial_state)?;
    let (command_count, mut machine) = (commands.len(), ShardStateMachine(state.clone()));
    for (id, command) in commands {
        machine.apply_command(id.index, command).await?;
        log_index = id.index;
    }
    machine.publish_state();
    let final_state = CheckpointState {
        restore_state: RestoreState::Written,
        ..CheckpointState::default()
    };
    let checkpoint = (state
        .store
        .start_checkpoint(log_index, final_state.to_bytes()))
    .await?;
    state.store.close_store().await;
    Ok(Replay {
        command_count,
        checkpoint,
        view: state.store.load_view(),
    })
}

//! The leader's steps in a voter change of the metadata group: learner, joint configuration,
//! decision and retirement, as in a transfer of a shard.

use std::time::Duration;

use liveshard_replication::{Change, ChangeStep, ProposeError, Stage};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Command, TransferEvent, TransferStage, VoterChange};
use tokio::time::timeout;

use super::{Voter, to_member};
use crate::map_store::wait_for_map;

/// How long a new voter may take to install the map and catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn drive_voter_changes(voter: &Voter) {
    let mut maps = voter.membership.store.subscribe_received_map();
    loop {
        let map = wait_for_map(&mut maps, |map| map.metadata_group.change.is_some()).await;
        let change = map
            .metadata_group
            .change
            .as_ref()
            .expect("the map has a change");
        tokio::select! {
            _ = wait_for_map(&mut maps, |next| next.metadata_group != map.metadata_group) => {}
            () = advance_stage(voter, change) => {}
        }
    }
}

/// Retries until the caller observes the next stage.
async fn advance_stage(voter: &Voter, change: &VoterChange) {
    let mut backoff = Backoff::for_foreground();
    loop {
        if let Some(event) = run_stage(voter, change).await {
            let change_id = change.id;
            voter
                .commit_planned_command(Command::AdvanceVoterChange { change_id, event })
                .await;
        }
        backoff.wait_for_retry().await;
    }
}

async fn run_stage(voter: &Voter, change: &VoterChange) -> Option<TransferEvent> {
    match change.stage {
        TransferStage::Running => {
            let mut maps = voter.membership.store.subscribe_received_map();
            let removal = wait_for_map(&mut maps, |map| {
                (change.added.iter()).any(|added| map.is_node_removed(added.node_id))
            });
            let entry = timeout(CATCH_UP_TIMEOUT, enter_joint_configuration(voter, change));
            let reason = tokio::select! {
                biased;
                // Until the abort, the change can keep other lost voters from being removed.
                _ = removal => "A new voter has been removed from the cluster".into(),
                result = entry => match result {
                    Ok(result) => {
                        let runtime = &voter.membership.runtime;
                        (runtime.pass_failpoint("cluster.complete_voter_change")).await;
                        return result.is_ok().then_some(TransferEvent::Complete);
                    }
                    Err(_) => format!("The new voters did not catch up within {CATCH_UP_TIMEOUT:?}"),
                },
            };
            Some(TransferEvent::Abort { reason })
        }
        TransferStage::Finishing { .. } => {
            let mut statuses = voter.group.subscribe_status();
            let finished = statuses.wait_for(|status| {
                status.applied_configuration.get_stage(change.id) == Some(Stage::Finished)
            });
            finished.await.is_ok().then_some(TransferEvent::Retire)
        }
    }
}

async fn enter_joint_configuration(
    voter: &Voter,
    change: &VoterChange,
) -> Result<(), ProposeError> {
    // An earlier leader may have entered the joint configuration, which supersedes `AddLearners`.
    let configuration = voter.group.get_status().effective_configuration;
    let mut learners = Vec::from_iter(change.added.iter().copied().map(to_member));
    learners.retain(|&added| !configuration.has_member(added));
    let add_learners = (!learners.is_empty()).then_some(ChangeStep::AddLearners(learners));
    let new_voters = change.compute_new_voters().into_iter().map(to_member);
    for step in add_learners
        .into_iter()
        .chain([ChangeStep::EnterJoint(new_voters.collect())])
    {
        let change = Change {
            transfer_id: change.id,
            map_version: change.started_version,
            step,
        };
        voter.group.change_configuration(change).await?;
    }
    Ok(())
}

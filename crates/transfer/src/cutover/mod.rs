//! The steps that a running replica takes to make its group's configuration follow the map.

mod maintenance;
mod preparation;

use std::{convert::Infallible, future::pending, pin::pin, time::Duration};

use liveshard_model::TransferId;
use liveshard_replica::{ShardReplica, to_member};
use liveshard_replication::{Change, ChangeStep, Decision, GroupStatus, Member, Stage};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Command, NodeState, Replica, Shard, TransferEvent, TransferStage};
use tokio::time::{Instant, sleep};

pub(crate) use self::preparation::prepare_cutover;
use crate::{
    context::Context, drop_verification::wait_for_verified_majority, stalls::abort_stalled_cutovers,
};

/// The preferred leader must stay connected for one to two times this long before it takes over.
const HANDOVER_DELAY_MS: u64 = 10_000;
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Step {
    ChangeConfiguration(Change),
    AdvanceTransfer(TransferId, TransferEvent),
    /// Placement spreads the preferred leaders evenly over nodes and racks.
    RestorePreferredLeader(Member),
}

/// Applies each map to `replica`, and retries the current step until another one supersedes it.
pub(crate) async fn follow_map(context: &Context, replica: &ShardReplica) -> Infallible {
    let mut maps = context.cluster.subscribe_map();
    let mut statuses = replica.get_group().subscribe_status();
    let mut current_step = None;
    let mut execution = pin!(repeat_step(context, replica, None));
    let mut stall_detection = pin!(abort_stalled_cutovers(context, replica));
    let mut handovers = pin!(maintenance::yield_to_older_replicas(context, replica));
    loop {
        let step = apply_map(context, replica);
        if step != current_step {
            execution.set(repeat_step(context, replica, step.clone()));
            current_step = step;
        }
        tokio::select! {
            biased;
            _ = maps.changed() => {}
            _ = statuses.changed() => {}
            never = &mut execution => match never {},
            never = &mut stall_detection => match never {},
            never = &mut handovers => match never {},
        }
    }
}

/// Passes the current map's index targets and decision to `replica`, and returns its next step.
fn apply_map(context: &Context, replica: &ShardReplica) -> Option<Step> {
    let (map, key, group) = (
        context.cluster.load_map(),
        replica.get_key(),
        replica.get_group(),
    );
    let collection = map.collections.get(&key.collection_id)?;
    let shard = collection.get_shard(key.shard_id)?;
    replica.update_index_targets(map.version, collection);
    if let Some(transfer) = &shard.transfer
        && let TransferStage::Finishing {
            decided_version, ..
        } = transfer.stage
    {
        group.set_decision(Decision {
            transfer_id: transfer.id,
            map_version: decided_version,
            voters: to_members(&shard.replicas),
        });
    }
    plan_step(shard, group.get_member(), &group.get_status())
}

fn plan_step(shard: &Shard, member: Member, status: &GroupStatus) -> Option<Step> {
    let Some(transfer) = &shard.transfer else {
        let preferred = to_member(shard.replicas[0]);
        return (status.is_leader && preferred != member)
            .then_some(Step::RestorePreferredLeader(preferred));
    };
    let stage = status.applied_configuration.get_stage(transfer.id);
    if !transfer.is_running() {
        // A removed leader leaves this to its successor, so it is not deleted during its handover.
        let is_final_leader = status.is_leader && shard.find_replica(member.node_id).is_some();
        return (is_final_leader && stage == Some(Stage::Finished))
            .then_some(Step::AdvanceTransfer(transfer.id, TransferEvent::Retire));
    }
    let added = transfer.added.map(to_member);
    let step = match (stage, added) {
        (None, Some(added)) => ChangeStep::AddLearners(vec![added]),
        (None | Some(Stage::Learner), _) => {
            ChangeStep::EnterJoint(to_members(&transfer.compute_new_replicas()))
        }
        (Some(Stage::Joint), _) => {
            // Only the added replica knows that it has durably applied the joint configuration.
            let is_reporter = added.map_or(status.is_leader, |added| added == member);
            return (is_reporter && status.has_caught_up)
                .then_some(Step::AdvanceTransfer(transfer.id, TransferEvent::Complete));
        }
        // The log is ahead of this node's map.
        (Some(Stage::Finished), _) => return None,
    };
    status
        .is_leader
        .then_some(Step::ChangeConfiguration(Change {
            transfer_id: transfer.id,
            map_version: transfer.started_version,
            step,
        }))
}

/// A step that succeeds changes the map or the group's status, which cancels this future.
async fn repeat_step(context: &Context, replica: &ShardReplica, step: Option<Step>) -> Infallible {
    let Some(step) = step else {
        return pending().await;
    };
    let mut backoff = Backoff::for_background();
    loop {
        tracing::debug!(?step, "executing a cutover step");
        if let Err(error) = execute_step(context, replica, step.clone()).await {
            tracing::debug!(?step, %error, "the cutover step failed");
        }
        backoff.wait_for_retry().await;
    }
}

async fn execute_step(
    context: &Context,
    replica: &ShardReplica,
    step: Step,
) -> Result<(), Box<dyn std::error::Error>> {
    let Context {
        runtime,
        transport,
        cluster,
        ..
    } = context;
    match step {
        Step::ChangeConfiguration(change) => {
            let failpoint = match change.step {
                ChangeStep::AddLearners(_) => "transfer.add_learner",
                ChangeStep::EnterJoint(_) => "transfer.enter_joint",
            };
            runtime.pass_failpoint(failpoint).await;
            wait_for_verified_majority(context, replica.get_key()).await;
            replica.get_group().change_configuration(change).await?;
        }
        Step::AdvanceTransfer(transfer_id, event) => {
            let failpoint = match event {
                TransferEvent::Retire => "transfer.retire",
                _ => "transfer.complete",
            };
            runtime.pass_failpoint(failpoint).await;
            if event == TransferEvent::Complete {
                cluster.wait_for_restriction(replica.get_group()).await;
                // The reports from which the controller started a drop may be seconds old.
                cluster.confirm_replica_drop(replica.get_key()).await?;
            } else if !cluster.wait_for_current_recipients(replica.get_key()).await {
                // A restarted voter may need the losing replica, unless the shard has a quorum.
                let (groups, deadline) = ([replica.get_group()], Instant::now() + QUORUM_TIMEOUT);
                let barrier = context.replication.wait_for_read_barrier(&groups, deadline);
                barrier.await.remove(0)?;
            }
            let command = Command::AdvanceTransfer {
                global_shard_id: replica.get_key(),
                transfer_id,
                event,
            };
            cluster.submit_command(command).await?;
        }
        Step::RestorePreferredLeader(
            preferred @ Member {
                replica_id,
                node_id,
            },
        ) => {
            let get_connection = || {
                let status = transport.get_peer_status(node_id);
                status.is_reachable.then_some(status.connection_generation)
            };
            let connection = get_connection();
            let jitter_ms = runtime.generate_random_u64() % HANDOVER_DELAY_MS;
            sleep(Duration::from_millis(HANDOVER_DELAY_MS + jitter_ms)).await;
            let is_active = (cluster.load_map().nodes.get(&node_id))
                .is_some_and(|node| node.state == NodeState::Active);
            if is_active
                && connection.is_some()
                && connection == get_connection()
                && !transport.is_clearly_slower(node_id, transport.get_node_id())
                && !maintenance::is_log_required(context, replica, preferred)
            {
                replica
                    .get_group()
                    .transfer_leadership(Some(replica_id))
                    .await?;
            }
        }
    }
    Ok(())
}

fn to_members(replicas: &[Replica]) -> Vec<Member> {
    replicas.iter().copied().map(to_member).collect()
}

#[cfg(test)]
mod tests;

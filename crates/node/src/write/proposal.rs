//! Delivers one command to the leader of one shard.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{Error, NodeId, PointId, ShardId, ShardKey};
use liveshard_replica::{ShardCommand, ShardResponse};
use liveshard_replication::ProposeError;
use liveshard_shard_map::Shard;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::serving::{Proposal, ProposalFailure, ProposalResult, propose_locally};
use crate::{
    context::Context,
    retry::ShardBackoff,
    target::{Target, TargetError, TargetResult},
};

/// A failed leader ends an attempt much sooner. This allows for a large write on a slow disk.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
/// Extends the timeouts of a large command, which each attempt sends again.
const TRANSMISSION_TIME_PER_MIB: Duration = Duration::from_secs(1);

/// The node that last accepted a proposal for each shard.
pub(crate) type LeaderHints = Mutex<BTreeMap<ShardKey, NodeId>>;

/// Commits `command` at most once, and returns its log index and the points that it skipped.
pub(crate) async fn propose_to_shard(
    context: &Context,
    target: &Target,
    shard_id: ShardId,
    command: ShardCommand,
) -> TargetResult<(u64, Vec<PointId>)> {
    context.runtime.pass_failpoint("node.propose").await;
    let request_lease = context.replication.allocate_request_id();
    let shard_key = ShardKey {
        collection_id: target.collection.id,
        shard_id,
    };
    let proposal = Proposal {
        shard_key,
        request_id: request_lease.get_id(),
        is_growth: command.is_growth(),
        command: command.to_bytes(),
    };
    drop(command);
    let cached_hint = context.leader_hints.lock().get(&shard_key).copied();
    let extra_time = TRANSMISSION_TIME_PER_MIB * (proposal.command.len() >> 20) as u32
        + (context.reconciler.get_write_limits()).get_max_delay(shard_key);
    let (mut hint, mut backoff, mut may_take_effect) = (
        cached_hint,
        ShardBackoff::with_extra_time(extra_time),
        false,
    );
    let mut attempt_count = 0;
    let failure = loop {
        let shard = match context.get_placement(target) {
            Ok(collection) => collection.shards[shard_id.0 as usize].clone(),
            // A retry would apply the write again, in the next collection of this name (G1).
            Err(_) if may_take_effect => {
                return Err(Error::UnknownOutcome(format!(
                    "Collection `{}` was deleted before shard {shard_id} confirmed the write",
                    target.collection.name
                ))
                .into());
            }
            Err(error) => return Err(error),
        };
        let node_id = choose_node(context, &shard, hint, attempt_count);
        let failure = match send_proposal(context, node_id, &proposal, extra_time).await {
            Ok((index, response)) => {
                if cached_hint != Some(node_id) {
                    store_leader_hint(context, shard_key, node_id);
                }
                return match response {
                    ShardResponse::Applied => Ok((index, Vec::new())),
                    ShardResponse::Skipped(ids) => Ok((index, ids)),
                    ShardResponse::PointNotFound(id) => Err(Error::from_unknown_point(id).into()),
                    ShardResponse::Rejected(error) => Err(error.into()),
                    ShardResponse::StaleMap { minimum_version } => {
                        Err(TargetError::StaleMap { minimum_version })
                    }
                };
            }
            Err(failure) => failure,
        };
        attempt_count += 1;
        may_take_effect |= failure.may_take_effect();
        if failure.is_disk_full() {
            break failure;
        }
        hint = match failure {
            ProposalFailure::Propose(ProposeError::NotLeader { leader }) => leader,
            ProposalFailure::Propose(ProposeError::ProcessIdTooLow { process_id }) => {
                context.replication.exceed_process_id(process_id);
                break failure;
            }
            _ => failure.is_overload().then_some(node_id),
        };
        // The first failure is usually a redirect, which needs no delay.
        if attempt_count > 1 && !backoff.wait_for_retry(&context.transport, &shard).await {
            break failure;
        }
    };
    let subject = format!(
        "Shard {shard_id} of collection `{}`",
        target.collection.name
    );
    Err(TargetError::Failed(if may_take_effect {
        Error::UnknownOutcome(format!(
            "{subject} did not confirm the write, which may still take effect: {failure}"
        ))
    } else if failure.is_disk_full() {
        Error::DiskFull(format!(
            "{subject} refused the write: {failure}. Delete points, collections or snapshots, or add disk space"
        ))
    } else if failure.is_overload() {
        Error::Overloaded(format!("{subject} refused the write: {failure}"))
    } else {
        Error::Unavailable(format!(
            "{subject} has no leader with a quorum, and refused the write: {failure}"
        ))
    }))
}

/// Without a usable hint, tries the live replicas in turn, starting with the preferred leader.
fn choose_node(
    context: &Context,
    shard: &Shard,
    hint: Option<NodeId>,
    attempt_count: usize,
) -> NodeId {
    let node_ids = shard.replicas.iter().map(|replica| replica.node_id);
    let rotated_ids = node_ids
        .cycle()
        .skip(attempt_count % shard.replicas.len())
        .take(shard.replicas.len());
    let live_id = hint
        .into_iter()
        .chain(rotated_ids)
        .find(|&node_id| !context.transport.get_peer_status(node_id).is_down);
    live_id.unwrap_or(shard.replicas[0].node_id)
}

async fn send_proposal(
    context: &Context,
    node_id: NodeId,
    proposal: &Proposal,
    extra_time: Duration,
) -> ProposalResult {
    let attempt = async {
        if node_id == context.cluster.get_node_id() {
            propose_locally(context, proposal).await
        } else {
            context.transport.call(node_id, proposal).await?
        }
    };
    timeout(ATTEMPT_TIMEOUT + extra_time, attempt)
        .await
        .map_err(|_| ProposalFailure::Timeout)?
}

fn store_leader_hint(context: &Context, shard_key: ShardKey, node_id: NodeId) {
    let mut hints = context.leader_hints.lock();
    if hints.insert(shard_key, node_id).is_none() {
        let map = context.cluster.load_map();
        hints.retain(|key, _| map.collections.contains_key(&key.collection_id));
    }
}

//! Delivers one command to the leader of one shard.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_cluster::Cluster;
use liveshard_model::{Error, GlobalShardId, NodeId, PointId, ShardId};
use liveshard_replica::{ShardCommand, ShardResponse};
use liveshard_replication::{OverloadCause, ProposeError, Replication};
use liveshard_routing::{
    CollectionError, CollectionResult, ResolvedCollection, ShardBackoff, get_placement,
};
use liveshard_runtime::{Runtime, Stage};
use liveshard_shard_map::Shard;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::{
    proposal_server::{Proposal, ProposalFailure, ProposalResult, ProposalServer},
    serving::propose_locally,
};

/// Limits the wait for a command that may be in the log. A failed leader ends an attempt much sooner,
/// so this only has to exceed the time of the largest write on busy replicas.
const OUTCOME_TIMEOUT: Duration = Duration::from_mins(5);
/// Limits the time in the queues of successive leaders, for a command that none has logged.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(60);
/// A replica that has held a command for this long was the leader. Others answer at once.
const MIN_LEADER_WAIT: Duration = Duration::from_secs(1);
/// Extends the timeouts of a large command, which each attempt sends again.
const TRANSMISSION_TIME_PER_MIB: Duration = Duration::from_secs(1);

/// Sends commands to shard leaders, and retries them through failovers.
pub struct Proposer {
    runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    replication: Replication,
    reconciler: Reconciler,
    pub(crate) server: Arc<ProposalServer>,
    /// The node that last accepted a proposal for each shard.
    leader_hints: Mutex<BTreeMap<GlobalShardId, NodeId>>,
}

impl Proposer {
    pub fn new(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        replication: Replication,
        reconciler: Reconciler,
        server: Arc<ProposalServer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            leader_hints: Mutex::default(),
            runtime,
            transport,
            cluster,
            replication,
            reconciler,
            server,
        })
    }
}

/// Commits `command` at most once, and returns its log index and the points that it skipped.
pub async fn propose_to_shard(
    proposer: &Proposer,
    resolved: &ResolvedCollection,
    shard_id: ShardId,
    command: ShardCommand,
) -> CollectionResult<(u64, Vec<PointId>)> {
    let _timer = proposer.runtime.start_stage(Stage::WriteCall);
    proposer.runtime.pass_failpoint("node.propose").await;
    let request_lease = proposer.replication.allocate_request_id();
    let global_shard_id = GlobalShardId {
        collection_id: resolved.collection.id,
        shard_id,
    };
    let (map, id) = (proposer.cluster.load_map(), resolved.collection.id);
    let time = match command {
        ShardCommand::Write { .. } | ShardCommand::TryWrite { .. } => {
            (proposer.cluster.get_clock().read_stamp_time(&map, id)).await?
        }
        _ => Box::pin(proposer.cluster.read_confirmed_stamp_time(&map, id)).await?,
    };
    let proposal = Proposal {
        global_shard_id,
        request_id: request_lease.get_id(),
        is_growth: command.is_growth(),
        command: command.to_stamped_bytes(time, &map, id),
    };
    drop((command, map));
    let cached_hint = proposer.leader_hints.lock().get(&global_shard_id).copied();
    // The limit on a shard's writes can tighten between two attempts.
    let get_extra_time = || {
        TRANSMISSION_TIME_PER_MIB * (proposal.command.len() >> 20) as u32
            + (proposer.reconciler.get_write_limits()).get_max_delay(global_shard_id)
    };
    let (mut hint, mut backoff, mut may_take_effect) = (
        cached_hint,
        ShardBackoff::with_extra_time(get_extra_time()),
        false,
    );
    let mut attempt_count = 0;
    let start_time = Instant::now();
    let (node_id, failure) = loop {
        let shard = match get_placement(&proposer.cluster, resolved) {
            Ok(collection) => collection.shards[shard_id.0 as usize].clone(),
            // A retry would apply the write again, in the next collection of this name (G1).
            Err(_) if may_take_effect => {
                return Err(Error::UnknownOutcome(format!(
                    "Collection `{}` was deleted before shard {shard_id} confirmed the write",
                    resolved.collection.name
                ))
                .into());
            }
            Err(error) => return Err(error),
        };
        let node_id = choose_node(proposer, &shard, hint, attempt_count);
        let attempt_start_time = Instant::now();
        let deadline = start_time + OUTCOME_TIMEOUT + get_extra_time();
        let failure = match send_proposal(proposer, node_id, &proposal, deadline).await {
            Ok((index, response)) => {
                if cached_hint != Some(node_id) {
                    store_leader_hint(proposer, global_shard_id, node_id);
                }
                return match response {
                    ShardResponse::Applied => Ok((index, Vec::new())),
                    ShardResponse::Skipped(ids) => Ok((index, ids)),
                    ShardResponse::PointNotFound(id) => Err(Error::from_unknown_point(id).into()),
                    ShardResponse::Rejected(error) => Err(error.into()),
                    ShardResponse::StaleMap { minimum_version } => {
                        Err(CollectionError::StaleMap { minimum_version })
                    }
                };
            }
            Err(failure) => failure,
        };
        attempt_count += 1;
        may_take_effect |= failure.may_take_effect();
        if let ProposalFailure::CopyOutpaced = failure {
            (proposer.reconciler.get_write_limits()).record_refusal(global_shard_id);
        }
        if failure.find_capacity_remedy().is_some() || matches!(failure, ProposalFailure::Timeout) {
            break (node_id, failure);
        }
        // The time at a working leader was no outage. A full queue does not answer a retry of a
        // logged command.
        if attempt_start_time.elapsed() >= MIN_LEADER_WAIT
            && (is_leadership_loss(&failure) || may_take_effect && failure.is_overload())
        {
            let timeout = QUEUE_TIMEOUT + get_extra_time();
            if !may_take_effect && start_time.elapsed() >= timeout {
                let error = ProposeError::Overloaded(OverloadCause::QueueTimeout { timeout });
                break (node_id, error.into());
            }
            backoff = ShardBackoff::with_extra_time(get_extra_time());
        }
        hint = match failure {
            ProposalFailure::Propose(ProposeError::NotLeader { leader }) => leader,
            ProposalFailure::Propose(ProposeError::ProcessIdTooLow { process_id }) => {
                proposer.replication.exceed_process_id(process_id);
                break (node_id, failure);
            }
            _ => failure.is_overload().then_some(node_id),
        };
        // The first failure is usually a redirect, which needs no delay.
        if attempt_count > 1 && !backoff.wait_for_retry(&proposer.transport, &shard).await {
            break (node_id, failure);
        }
    };
    let cause = match &failure {
        ProposalFailure::Timeout => {
            let duration = start_time.elapsed();
            format!("proposal to peer {node_id} timed out after {duration:.0?}")
        }
        failure => failure.to_string(),
    };
    let subject = format!(
        "Shard {shard_id} of collection `{}`",
        resolved.collection.name
    );
    Err(CollectionError::Failed(if may_take_effect {
        Error::UnknownOutcome(format!(
            "{subject} did not confirm the write, which may still take effect: {cause}"
        ))
    } else if let Some(remedy) = failure.find_capacity_remedy() {
        Error::DiskFull(format!("{subject} refused the write: {cause}. {remedy}"))
    } else if let ProposalFailure::LogFull = failure {
        Error::DiskFull(format!(
            "{subject} refused the write: {cause}. Free or add disk space"
        ))
    } else if failure.is_overload() {
        Error::Overloaded(format!("{subject} refused the write: {cause}"))
    } else {
        Error::Unavailable(format!(
            "{subject} has no leader with a quorum, and refused the write: {cause}"
        ))
    }))
}

fn is_leadership_loss(failure: &ProposalFailure) -> bool {
    matches!(
        failure,
        ProposalFailure::Propose(ProposeError::NotLeader { .. } | ProposeError::UnknownOutcome)
    )
}

/// Without a usable hint, tries the live replicas round-robin, starting with the preferred leader.
fn choose_node(
    proposer: &Proposer,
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
        .find(|&node_id| !proposer.transport.get_peer_status(node_id).is_down);
    live_id.unwrap_or(shard.replicas[0].node_id)
}

async fn send_proposal(
    proposer: &Proposer,
    node_id: NodeId,
    proposal: &Proposal,
    deadline: Instant,
) -> ProposalResult {
    let attempt = async {
        if node_id == proposer.cluster.get_node_id() {
            propose_locally(&proposer.server, node_id, proposal, None).await
        } else {
            proposer.transport.call(node_id, proposal).await?
        }
    };
    timeout_at(deadline, attempt)
        .await
        .map_err(|_| ProposalFailure::Timeout)?
}

fn store_leader_hint(proposer: &Proposer, global_shard_id: GlobalShardId, node_id: NodeId) {
    let mut hints = proposer.leader_hints.lock();
    if hints.insert(global_shard_id, node_id).is_none() {
        let map = proposer.cluster.load_map();
        hints.retain(|key, _| map.collections.contains_key(&key.collection_id));
    }
}

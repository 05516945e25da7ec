//! Delays a write on its shard's leader until a quorum can apply it at once. See
//! `journal/decisions/write-queue.md`.

use std::time::Duration;

use liveshard_model::{ClusterVersion, NodeId, SpaceLevel};
use liveshard_replica::{ShardReplica, WriteCost};
use liveshard_replication::{OverloadCause, ProposeError};
use liveshard_shard_map::TransferCause;
use liveshard_storage::WriteAdmission;
use tokio::time::{Instant, sleep};

use crate::{
    ProposalServer,
    overload_notices::OverloadNotice,
    proposal_server::ProposalFailure,
    shard_queue::{ShardQueues, WindowSlot},
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// If only the leader's flushes have lagged for this long, a follower is the better leader.
const HANDOVER_DELAY: Duration = Duration::from_secs(1);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(20);

/// Delays a command of `byte_count` bytes while the shard's writes outpace the copy of a replica. One
/// that cannot be delayed is refused, so that the copy ends. A move protects no data, so it refuses none.
pub(crate) async fn wait_for_write_limit(
    server: &ProposalServer,
    replica: &ShardReplica,
    byte_count: usize,
) -> Result<(), ProposalFailure> {
    let (limits, key) = (server.reconciler.get_write_limits(), replica.get_key());
    if !limits.is_collection_limited(key.collection_id) {
        return Ok(());
    }
    let mut statuses = replica.get_group().subscribe_status();
    let is_admitted = tokio::select! {
        biased;
        _ = statuses.wait_for(|status| !status.is_leader || status.is_stopped) => true,
        is_admitted = limits.delay_write(key, byte_count) => is_admitted,
    };
    let map = server.cluster.load_map();
    let is_move = (map.get_shard(key).and_then(|shard| shard.transfer.as_ref()))
        .is_some_and(|transfer| transfer.cause != TransferCause::Rebuild);
    match is_admitted || is_move || server.runtime.get_cluster_version() < ClusterVersion::V4 {
        true => Ok(()),
        false => Err(ProposalFailure::CopyOutpaced),
    }
}

/// Passes a growing write from `coordinator_id` through the `queues` of `replica`.
/// The caller holds the result until the command is applied.
pub(crate) async fn wait_for_admission<'a>(
    server: &ProposalServer,
    replica: &ShardReplica,
    queues: &'a ShardQueues,
    coordinator_id: NodeId,
    cost: WriteCost,
) -> Result<(WindowSlot<'a>, Option<WriteAdmission>), ProposeError> {
    let entry = queues.growth.enqueue_write();
    if let Some(refusal_duration) = queues.growth.estimate_excess_wait() {
        let notice = OverloadNotice {
            global_shard_id: replica.get_key(),
            refusal_duration,
        };
        if coordinator_id == server.cluster.get_node_id() {
            server.overloaded_shards.record_notice(notice);
        } else if server.runtime.get_cluster_version() >= ClusterVersion::V4 {
            server.transport.send_message(coordinator_id, &notice);
        }
    }
    let duration = cost.estimate_duration();
    let rate_limit = queues.wait_for_rate_limit(duration);
    let memtable_admission = async {
        rate_limit.await;
        wait_for_memtables(server, replica, cost).await
    };
    tokio::select! {
        biased;
        admission = entry.wait_for_slot(duration, memtable_admission) => Ok(admission),
        error = wait_for_leadership_loss(replica) => Err(error),
        () = sleep(ADMISSION_TIMEOUT) => Err(ProposeError::Overloaded(OverloadCause::QueueTimeout {
            timeout: ADMISSION_TIMEOUT,
        })),
    }
}

/// A deletion waits for no flush. It is refused only if no quorum can log it.
pub(crate) async fn wait_for_deletion_slot<'a>(
    server: &ProposalServer,
    replica: &ShardReplica,
    queues: &'a ShardQueues,
    cost: WriteCost,
) -> Result<WindowSlot<'a>, ProposalFailure> {
    let (entry, duration) = (queues.deletions.enqueue_write(), cost.estimate_duration());
    let admission = entry.wait_for_slot(duration, queues.wait_for_rate_limit(duration));
    let wait_for_full_log = async {
        while !replica.get_group().lacks_log_space() {
            sleep(LOG_SPACE_POLL_INTERVAL).await;
        }
    };
    let can_refuse = server.runtime.get_cluster_version() >= ClusterVersion::V5;
    tokio::select! {
        biased;
        () = wait_for_full_log, if can_refuse => Err(ProposalFailure::LogFull),
        (slot, ()) = admission => Ok(slot),
        error = wait_for_leadership_loss(replica) => Err(error.into()),
    }
}

async fn wait_for_leadership_loss(replica: &ShardReplica) -> ProposeError {
    let mut statuses = replica.get_group().subscribe_status();
    let status = statuses.wait_for(|status| !status.is_leader || status.is_stopped);
    let leader = status.await.ok().and_then(|status| status.leader);
    ProposeError::NotLeader {
        leader: leader.map(|leader| leader.node_id),
    }
}

/// Returns `None` if flushes lack disk space, in which case the group decides.
async fn wait_for_memtables(
    server: &ProposalServer,
    replica: &ShardReplica,
    cost: WriteCost,
) -> Option<WriteAdmission> {
    let (group, mut lag_start_time) = (replica.get_group(), None);
    loop {
        let configuration = group.get_status().effective_configuration;
        let is_lagging =
            |node_id| (server.peer_pressures).has_flush_backlog(node_id, replica.get_key());
        if configuration.is_quorum(|voter| !is_lagging(voter.node_id)) {
            // No log slows down the rewrites that the leaders on other nodes admit into the same room.
            let voter_count = configuration.list_voters().count() as u64;
            let byte_count = cost.command_bytes + voter_count * cost.rewritten_bytes;
            let admission = replica.get_store().try_admit_write(byte_count);
            if admission.is_some() || server.storage.get_space_level() >= SpaceLevel::Low {
                return admission;
            }
        }
        if (configuration.list_voters()).any(|voter| is_lagging(voter.node_id)) {
            lag_start_time = None;
        } else if lag_start_time.get_or_insert_with(Instant::now).elapsed() >= HANDOVER_DELAY {
            group.report_stall();
        }
        sleep(POLL_INTERVAL).await;
    }
}

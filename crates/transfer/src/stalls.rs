//! Aborts transfers that stop without an error. The controller sees only unreachable nodes, not a
//! stalled disk or a broken link between two replicas.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use liveshard_model::{GlobalShardId, TransferId};
use liveshard_replica::ShardReplica;
use liveshard_replication::Stage;
use liveshard_shard_map::Command;
use tokio::time::{Instant, sleep};

use crate::context::Context;

/// A joint configuration that commits nothing for one to two times this long is aborted.
const JOINT_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds the longest step that reports no progress, which is opening a large replica.
const INSTALL_STALL_TIMEOUT: Duration = Duration::from_secs(900);
const INSTALL_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the shard to its old voters if the new ones block it (G5). Every replica checks,
/// because the blocked shard may have no leader.
pub(crate) async fn abort_stalled_cutovers(
    context: &Context,
    replica: &ShardReplica,
) -> Infallible {
    let (key, group) = (replica.get_key(), replica.get_group());
    let mut statuses = group.subscribe_status();
    let find_stall = || {
        let (map, status) = (context.cluster.load_map(), group.get_status());
        let (transfer, progress) = (map.get_shard(key)?.transfer.as_ref()?, group.get_progress());
        (transfer.is_running()
            && status.effective_configuration.get_stage(transfer.id) == Some(Stage::Joint)
            && (status.leader.is_none() || progress.commit_index < progress.last_index))
            .then_some((transfer.id, progress.commit_index))
    };
    loop {
        let joint = statuses.wait_for(|status| status.effective_configuration.is_joint());
        drop(joint.await.expect("the group owns the sender"));
        let previous_stall = find_stall();
        sleep(JOINT_STALL_TIMEOUT).await;
        if let Some((transfer_id, _)) = previous_stall.filter(|_| previous_stall == find_stall()) {
            let reason =
                format!("The joint configuration committed no entry for {JOINT_STALL_TIMEOUT:?}");
            request_abort(context, key, transfer_id, &reason).await;
        }
    }
}

/// Aborts the transfers to this node that neither stage a byte, nor append an entry, nor wait for a
/// rate limit. Such a transfer would keep every other change of its shard from starting.
pub(crate) async fn abort_stalled_installs(context: Arc<Context>) {
    let mut change_times = BTreeMap::new();
    loop {
        sleep(INSTALL_CHECK_INTERVAL).await;
        let previous_times = std::mem::take(&mut change_times);
        let is_throttled = context.runtime.get_bulk_io().has_transfer_backlog();
        for (key, progress) in list_installs(&context) {
            let change_time = match previous_times.get(&key) {
                Some(&(previous, time)) if previous == progress && !is_throttled => time,
                _ => Instant::now(),
            };
            change_times.insert(key, (progress, change_time));
            if change_time.elapsed() >= INSTALL_STALL_TIMEOUT {
                let (node_id, (global_shard_id, transfer_id)) =
                    (context.cluster.get_node_id(), key);
                let reason =
                    format!("Peer {node_id} made no progress for {INSTALL_STALL_TIMEOUT:?}");
                request_abort(&context, global_shard_id, transfer_id, &reason).await;
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
struct InstallProgress {
    copied_byte_count: u64,
    event_count: u64,
    durable_index: Option<u64>,
}

fn list_installs(context: &Context) -> Vec<((GlobalShardId, TransferId), InstallProgress)> {
    let map = context.cluster.load_map();
    let transfers = map
        .iter_transfers()
        .filter(|transfer| transfer.is_running() && !map.is_transfer_suspended(transfer));
    let installs = transfers.filter_map(|transfer| {
        let staging = (context.stagings.lock().get(&transfer.added?.replica_id)?).clone();
        Some((
            (transfer.global_shard_id, transfer.id),
            InstallProgress {
                copied_byte_count: staging.get_copied_byte_count(),
                event_count: staging.get_activity().get_event_count(),
                durable_index: context.find_durable_index(transfer.global_shard_id),
            },
        ))
    });
    installs.collect()
}

/// The caller repeats a request that had no effect.
pub(crate) async fn request_abort(
    context: &Context,
    global_shard_id: GlobalShardId,
    transfer_id: TransferId,
    reason: &str,
) {
    let command = Command::abort_transfer(global_shard_id, transfer_id, reason);
    let result = context.cluster.submit_command(command).await;
    tracing::warn!(
        transfer_id = transfer_id.0,
        reason,
        ?result,
        "requested the abort of the transfer"
    );
}

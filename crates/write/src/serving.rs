//! The shard leader's side of a write.

use std::sync::Arc;

use bytes::Bytes;
use liveshard_cluster::Cluster;
use liveshard_model::{ClusterVersion, GlobalShardId, NodeId, SpaceLevel};
use liveshard_replica::{ShardCommand, ShardReplica, WriteCost, is_schema_outdated};
use liveshard_replication::{CommandOptions, OverloadCause, ProposeError};
use liveshard_routing::{get_local_replica, may_be_replaced};
use liveshard_runtime::{MemoryCharge, RequestScope, Runtime, Stage};
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use parking_lot::Mutex;

use crate::{
    catch_up_pacing::pace_writes,
    catch_up_reports::CatchUpReports,
    leader_admission::{wait_for_admission, wait_for_deletion_slot, wait_for_write_limit},
    memory_admission::{charge_proposal, check_point_memory},
    overload_notices::OverloadedShards,
    pressure_reports::{PeerPressures, send_pressure_reports},
    proposal_server::{Proposal, ProposalFailure, ProposalResult, ProposalServer},
    shard_queue::ShardQueues,
    space_admission::reserve_write_space,
};

/// A proposal, its log entry, and the frames for the followers or the decoded command.
const COPIES_PER_LOGGED_COMMAND: u64 = 4;

impl ProposalServer {
    /// Registers the peer handlers.
    pub fn start(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        storage: Arc<StorageContext>,
        reconciler: Reconciler,
    ) -> Arc<Self> {
        let server = Arc::new(Self {
            runtime: runtime.clone(),
            transport: transport.clone(),
            cluster,
            storage,
            reconciler,
            queues: Mutex::default(),
            peer_pressures: PeerPressures::default(),
            catch_up_reports: CatchUpReports::default(),
            overloaded_shards: OverloadedShards::default(),
        });
        let receiver = server.clone();
        transport.register_handler(move |coordinator_id, proposal: Proposal| {
            let server = receiver.clone();
            // A refused proposal is dropped before its task is scheduled.
            let admission =
                charge_proposal(&server.runtime, &proposal).map(|memory| (proposal, memory));
            async move {
                let (proposal, mut memory) = admission?;
                propose_locally(&server, coordinator_id, &proposal, Some(&mut memory)).await
            }
        });
        let receiver = server.clone();
        transport.register_message_handler(move |node_id, report| {
            receiver.peer_pressures.record_report(node_id, report);
        });
        let receiver = server.clone();
        transport.register_message_handler(move |_, notice| {
            receiver.overloaded_shards.record_notice(notice);
        });
        let receiver = server.clone();
        transport.register_message_handler(move |node_id, report| {
            receiver.catch_up_reports.record_report(node_id, report);
        });
        runtime.spawn_task(pace_writes(server.clone())).detach();
        let reports = send_pressure_reports(server.clone());
        runtime.spawn_task(reports).detach();
        server
    }

    pub(crate) fn get_queues(&self, global_shard_id: GlobalShardId) -> Arc<ShardQueues> {
        let mut queues = self.queues.lock();
        if !queues.contains_key(&global_shard_id) {
            let table = self.reconciler.load_table();
            queues.retain(|key, _| table.contains_key(key));
        }
        queues.entry(global_shard_id).or_default().clone()
    }
}

/// `memory` is the charge of a peer's proposal. A local one is in the `RequestScope` of its request.
pub(crate) async fn propose_locally(
    server: &ProposalServer,
    coordinator_id: NodeId,
    proposal: &Proposal,
    memory: Option<&mut MemoryCharge>,
) -> ProposalResult {
    let replica = get_local_replica(&server.reconciler, proposal.global_shard_id)
        .ok_or(ProposalFailure::NotOpen)?;
    let _timer = server.runtime.start_stage(Stage::WriteCommit);
    // A new leader receives the whole queue of the old one, partly before its election has ended.
    if !replica.get_group().get_status().is_leader {
        check_node_majority(&server.cluster)?;
        replica.get_group().wait_for_leadership().await?;
    }
    let cost = compute_write_cost(&server.runtime, &replica, &proposal.command).await?;
    let queues = server.get_queues(proposal.global_shard_id);
    let admission = if proposal.is_growth {
        wait_for_write_limit(server, &replica, cost.get_stored_bytes() as usize).await?;
        let admission = wait_for_admission(server, &replica, &queues, coordinator_id, cost).await?;
        check_point_memory(server, &replica, &proposal.command).await?;
        Some(admission)
    } else if cost.apply_ns > 0 {
        let slot = wait_for_deletion_slot(server, &replica, &queues, cost).await?;
        Some((slot, None))
    } else {
        None
    };
    check_node_majority(&server.cluster)?;
    let _reservation = match proposal.is_growth {
        true => reserve_write_space(server, &replica, cost)?,
        false => None,
    };
    // A recovered shard must not store the write in a column that it is about to remove.
    if let Some(command) = find_missed_schema(&server.cluster, &replica) {
        let (map, id) = (server.cluster.load_map(), replica.get_key().collection_id);
        let time = server.cluster.read_confirmed_stamp_time(&map, id).await;
        let time = time.map_err(|_| ProposalFailure::NoNodeMajority)?;
        let command = command.to_stamped_bytes(time, &map, id);
        replica.get_group().propose_command(None, command).await?;
    }
    if let Some(memory) = memory {
        memory.set_byte_count(COPIES_PER_LOGGED_COMMAND * cost.command_bytes);
    }
    let options = CommandOptions {
        is_growth: proposal.is_growth,
        // A full WAL might not take the second entry that a deferred command needs.
        is_deferred: cost.is_long_write()
            && server.runtime.get_cluster_version() >= ClusterVersion::V5
            && server.storage.get_space_level() == SpaceLevel::Sufficient,
    };
    let output = replica
        .propose_command(proposal.request_id, proposal.command.clone(), options)
        .await?;
    if let Some((slot, _memtable_admission)) = admission {
        slot.complete_write();
    }
    if may_be_replaced(&server.cluster, &replica).await {
        return Err(ProposalFailure::NotOpen);
    }
    Ok(output)
}

/// Two replicas of a shard can both be on the minority side of a split (G7).
fn check_node_majority(cluster: &Cluster) -> Result<(), ProposalFailure> {
    (cluster.has_node_majority().then_some(())).ok_or(ProposalFailure::NoNodeMajority)
}

async fn compute_write_cost(
    runtime: &Runtime,
    replica: &ShardReplica,
    command: &Bytes,
) -> Result<WriteCost, ProposeError> {
    let view = replica.get_store().load_view();
    let cost = WriteCost::from_command(runtime, &view, command);
    // A peer's proposal has no scope.
    let cost = match RequestScope::find_current() {
        Some(_) => cost.await,
        None => RequestScope::new(runtime).run_inline(cost).await,
    };
    cost.map_err(|_| ProposeError::Overloaded(OverloadCause::Unspecified))
}

fn find_missed_schema(cluster: &Cluster, replica: &ShardReplica) -> Option<ShardCommand> {
    let map = cluster.load_map();
    let collection = map.collections.get(&replica.get_key().collection_id)?;
    is_schema_outdated(&replica.get_store().load_view(), collection, map.version)
        .then(|| replica.plan_schema_change(collection, map.version))?
}

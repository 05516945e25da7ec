//! The shard leader's side of a write.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_model::{GlobalShardId, NodeId};
use liveshard_replica::{ShardCommand, ShardReplica, is_schema_outdated};
use liveshard_routing::{get_local_replica, may_be_replaced};
use liveshard_runtime::{Runtime, Stage};
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use parking_lot::Mutex;

use crate::{
    leader_admission::{wait_for_admission, wait_for_write_limit},
    memory_admission::check_point_memory,
    overload_notices::OverloadedShards,
    pressure_reports::{PeerPressures, send_pressure_reports},
    proposal_server::{Proposal, ProposalFailure, ProposalResult, ProposalServer},
    shard_queue::ShardQueue,
    space_admission::reserve_write_space,
};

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
            overloaded_shards: OverloadedShards::default(),
        });
        let receiver = server.clone();
        transport.register_handler(move |coordinator_id, proposal: Proposal| {
            let server = receiver.clone();
            async move { propose_locally(&server, coordinator_id, &proposal).await }
        });
        let receiver = server.clone();
        transport.register_message_handler(move |node_id, report| {
            receiver.peer_pressures.record_report(node_id, report);
        });
        let receiver = server.clone();
        transport.register_message_handler(move |_, notice| {
            receiver.overloaded_shards.record_notice(notice);
        });
        let reports = send_pressure_reports(
            server.runtime.clone(),
            server.transport.clone(),
            server.cluster.clone(),
            server.storage.clone(),
            server.reconciler.clone(),
        );
        runtime.spawn_task(reports).detach();
        server
    }

    fn get_queue(&self, global_shard_id: GlobalShardId) -> Arc<ShardQueue> {
        let mut queues = self.queues.lock();
        if !queues.contains_key(&global_shard_id) {
            let table = self.reconciler.load_table();
            queues.retain(|key, _| table.contains_key(key));
        }
        queues.entry(global_shard_id).or_default().clone()
    }
}

pub(crate) async fn propose_locally(
    server: &ProposalServer,
    coordinator_id: NodeId,
    proposal: &Proposal,
) -> ProposalResult {
    let replica = get_local_replica(&server.reconciler, proposal.global_shard_id)
        .ok_or(ProposalFailure::NotOpen)?;
    let _timer = server.runtime.start_stage(Stage::WriteCommit);
    if proposal.is_growth {
        wait_for_write_limit(server, &replica, proposal.command.len()).await?;
    }
    let queue = server.get_queue(proposal.global_shard_id);
    let admission = match proposal.is_growth {
        true => {
            let byte_count = proposal.command.len();
            Some(wait_for_admission(server, &replica, &queue, coordinator_id, byte_count).await?)
        }
        false => None,
    };
    if proposal.is_growth {
        check_point_memory(server, &replica, &proposal.command).await?;
    }
    // Two replicas of a shard can both be on the minority side of a split (G7).
    if !server.cluster.has_node_majority() {
        return Err(ProposalFailure::NoNodeMajority);
    }
    let _reservation = match proposal.is_growth {
        true => reserve_write_space(server, &replica, &proposal.command).await?,
        false => None,
    };
    // A recovered shard must not store the write in a column that it is about to remove.
    if let Some(command) = find_missed_schema(&server.cluster, &replica) {
        let id = replica.get_key().collection_id;
        let command = command.to_stamped_bytes(&server.runtime, &server.cluster.load_map(), id);
        replica.get_group().propose_command(None, command).await?;
    }
    let output = replica
        .propose_command(
            proposal.request_id,
            proposal.command.clone(),
            proposal.is_growth,
        )
        .await?;
    if let Some((slot, _memtable_admission)) = admission {
        slot.complete_write();
    }
    if may_be_replaced(&server.cluster, &replica).await {
        return Err(ProposalFailure::NotOpen);
    }
    Ok(output)
}

fn find_missed_schema(cluster: &Cluster, replica: &ShardReplica) -> Option<ShardCommand> {
    let map = cluster.load_map();
    let collection = map.collections.get(&replica.get_key().collection_id)?;
    is_schema_outdated(&replica.get_store().load_view(), collection, map.version)
        .then(|| replica.plan_schema_change(collection, map.version))?
}

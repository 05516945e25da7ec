//! Selects the transfers to start, within the per-node limits.

mod endpoints;
mod queue;
mod slow_replicas;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use liveshard_model::{GlobalShardId, NodeId, ReplicaCondition, TransferId};

use super::capacity::Reservation;
use crate::{Command, NodeState, Planner, Shard, TransferCause, TransferRequest};

/// Includes the transfers that the current pass has started.
#[derive(Clone, Copy, Default)]
struct NodeLoad {
    /// The number of replicas once all running transfers complete.
    replica_count: usize,
    incoming: UsedSlots,
    outgoing: UsedSlots,
    reserved: Reservation,
}

/// The least value is the best choice for any transfer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct UsedSlots {
    rebuild_count: usize,
    other_count: usize,
}

impl UsedSlots {
    fn add_transfer(&mut self, cause: TransferCause) {
        match cause {
            TransferCause::Rebuild => self.rebuild_count += 1,
            _ => self.other_count += 1,
        }
    }
}

struct Scheduler<'a> {
    planner: Planner<'a>,
    loads: BTreeMap<NodeId, NodeLoad>,
    busy_shards: BTreeSet<GlobalShardId>,
    /// Includes the transfers that the current pass has started.
    running_requests: BTreeMap<GlobalShardId, TransferRequest>,
    /// Valid until `running_requests` changes.
    aligned_targets: BTreeMap<endpoints::AlignmentKey, Option<NodeId>>,
    commands: Vec<Command>,
}

/// Assigns the free transfer slots in the order of `TransferCause`.
pub(super) fn plan_starts(planner: Planner) -> Vec<Command> {
    let mut scheduler = Scheduler::new(planner);
    // The shards with the fewest live replicas come first.
    let shards = (planner.map.iter_shards())
        .sorted_by_cached_key(|shard| {
            (shard.replicas.iter())
                .filter(|replica| planner.is_reachable(replica.node_id))
                .count()
        })
        .collect_vec();
    for shard in &shards {
        scheduler.schedule_rebuild(shard);
    }
    scheduler.schedule_slow_replica_replacement();
    for shard in &shards {
        scheduler.schedule_replica_count_change(shard);
    }
    let (balancing_moves, operator_requests): (Vec<_>, Vec<_>) =
        (planner.map.queued_transfers.clone().into_iter())
            .partition(|(_, request)| request.cause == TransferCause::Rebalance);
    for (transfer_id, request) in operator_requests {
        scheduler.schedule_operator_request(transfer_id, request);
    }
    for shard in &shards {
        scheduler.schedule_drain(shard);
    }
    scheduler.schedule_balancing_moves(balancing_moves);
    scheduler.commands
}

impl<'a> Scheduler<'a> {
    fn new(planner: Planner<'a>) -> Self {
        let mut scheduler = Self {
            planner,
            loads: BTreeMap::new(),
            busy_shards: BTreeSet::new(),
            running_requests: BTreeMap::new(),
            aligned_targets: BTreeMap::new(),
            commands: Vec::new(),
        };
        for shard in planner.map.iter_shards() {
            for replica in &shard.replicas {
                let load = scheduler.edit_load(replica.node_id);
                load.replica_count += 1;
                // The replica is loading, or is newer than the node's report.
                load.reserved.memory_bytes +=
                    planner.estimate_uncharged_memory(shard.key, replica.node_id);
            }
        }
        let shard_keys = planner.map.iter_shards().map(|shard| shard.key);
        (scheduler.busy_shards).extend(
            shard_keys.filter(|key| planner.map.is_decided_split_parent(key.collection_id)),
        );
        for transfer in planner.map.iter_transfers() {
            scheduler.busy_shards.insert(transfer.global_shard_id);
            if transfer.is_running() {
                scheduler.add_load(&transfer.to_request());
                if !planner
                    .observations
                    .blocked_transfer_ids
                    .contains(&transfer.id)
                {
                    scheduler.occupy_slots(&transfer.to_request());
                }
            }
        }
        scheduler
    }

    fn schedule_rebuild(&mut self, shard: &Shard) {
        if !self.busy_shards.contains(&shard.key) {
            if let Some(request) = self.plan_rebuild(shard) {
                self.start_transfer(shard, request, None);
            }
        } else if let Some(transfer_id) = self.find_blocking_drop(shard) {
            let reason = "Another replica of the shard must be rebuilt first";
            (self.commands).push(Command::abort_transfer(shard.key, transfer_id, reason));
        } else if let Some(command) = self.plan_restart_on_faster_nodes(shard) {
            self.commands.push(command);
        }
    }

    /// Aborts an overdue rebuild from or to a slow node, if its successor can start now without one.
    fn plan_restart_on_faster_nodes(&mut self, shard: &Shard) -> Option<Command> {
        let planner = self.planner;
        let transfer = shard.transfer.as_ref().filter(|transfer| {
            transfer.is_running()
                && transfer.cause == TransferCause::Rebuild
                && (planner.observations.overdue_transfer_ids).contains(&transfer.id)
        })?;
        let find_slow_node = |request: TransferRequest| {
            (request
                .source_node_id
                .into_iter()
                .chain(request.added_node_id))
            .find(|&node_id| planner.is_slow(node_id))
        };
        let slow_id = find_slow_node(transfer.to_request())?;
        let successor = self.plan_rebuild(shard)?;
        let reason = format!("Peer {slow_id} is slow, so the rebuild restarts without it");
        (successor.added_node_id.is_some()
            && find_slow_node(successor).is_none()
            // `plan_aborts` has the command for a transfer with another reason.
            && (planner.find_abort_reason(shard, &transfer.to_request())).is_none())
        .then(|| Command::abort_transfer(shard.key, transfer.id, reason))
    }

    /// Returns a rebuild that can start if the shard has no transfer.
    fn plan_rebuild(&mut self, shard: &Shard) -> Option<TransferRequest> {
        let (planner, cause) = (self.planner, TransferCause::Rebuild);
        let (lost_ids, retained_ids): (Vec<_>, Vec<_>) =
            (shard.list_node_ids().into_iter()).partition(|&id| planner.requires_rebuild(id));
        let lost_id = *lost_ids.first()?;
        let expected_count = planner.get_expected_replica_count(shard);
        // A dead member keeps a replica that has no other node to go to, because it may return.
        let is_droppable = shard.replicas.len() > expected_count
            || planner.map.is_node_removed(lost_id) && self.iter_candidates(shard).next().is_none();
        // The replacement of a missing replica precedes a drop, which reads all kept replicas.
        let addition = (retained_ids.len() < expected_count)
            .then(|| self.plan_addition(shard, Some(lost_id), cause))
            .flatten();
        let removal = is_droppable.then(|| create_removal(shard, lost_id, cause));
        (addition.into_iter().chain(removal)).find(|request| self.can_start(shard, request))
    }

    /// Returns the running drop of `shard` if it keeps a lost replica whose rebuild could start.
    /// A drop lasts as long as the verification of the kept replicas.
    fn find_blocking_drop(&mut self, shard: &Shard) -> Option<TransferId> {
        let planner = self.planner;
        let transfer = (shard.transfer.as_ref())
            .filter(|transfer| transfer.is_running() && transfer.added.is_none())?;
        let dropped_id = transfer.removed?.node_id;
        find_node(shard, |id| id != dropped_id && planner.requires_rebuild(id))?;
        let rebuild = self.plan_rebuild(shard)?;
        // The drop of one lost replica gains nothing from yielding to that of another.
        ((rebuild.added_node_id.is_some() || !planner.requires_rebuild(dropped_id))
            // `plan_aborts` has the command for a drop with another reason.
            && (planner.find_abort_reason(shard, &transfer.to_request())).is_none())
        .then_some(transfer.id)
    }

    fn schedule_replica_count_change(&mut self, shard: &Shard) {
        let expected_count = self.planner.get_expected_replica_count(shard);
        if shard.replicas.len() < expected_count {
            self.start_addition(shard, None, TransferCause::ReplicationFactor);
        } else if shard.replicas.len() > expected_count && !self.is_drop_next_in_queue(shard) {
            let has_draining_replica = self.find_draining_node(shard).is_some();
            let surplus_id = shard.list_node_ids().into_iter().max_by_key(|&node_id| {
                let condition = self.planner.get_replica_condition(node_id, shard.key);
                // The drop of a draining replica waits for a starting one, which may be newer than
                // its node's report. Dropping that one instead would cost the drain another copy.
                (
                    self.planner.get_downtime(node_id),
                    match condition.is_starting() && has_draining_replica {
                        true => ReplicaCondition::Healthy,
                        false => condition,
                    },
                    !self.planner.has_state(node_id, NodeState::Active),
                    condition,
                    self.count_rack_replicas(shard, node_id, None),
                    self.get_load(node_id).replica_count,
                )
            });
            let surplus_id = surplus_id.expect("a shard has replicas");
            let request = create_removal(shard, surplus_id, TransferCause::ReplicationFactor);
            self.start_transfer(shard, request, None);
        }
    }

    /// Whether an operator has chosen the surplus replica, with a drop that can start now.
    fn is_drop_next_in_queue(&self, shard: &Shard) -> bool {
        let planner = self.planner;
        (planner.map.iter_undecided_transfers(shard.key))
            .find(|(_, request)| request.cause != TransferCause::Rebalance)
            .is_some_and(|(_, request)| {
                request.added_node_id.is_none() && self.keeps_majority(shard, &request)
            })
    }

    fn keeps_majority(&self, shard: &Shard, request: &TransferRequest) -> bool {
        self.planner.check_liveness(shard, request).is_ok()
            && self.planner.check_working_majority(shard, request).is_ok()
    }

    fn schedule_drain(&mut self, shard: &Shard) {
        let planner = self.planner;
        let is_starting = |id| planner.get_replica_condition(id, shard.key).is_starting();
        if let Some(node_id) = self.find_draining_node(shard)
            // The drop of a surplus replica follows once the others have started.
            && (shard.replicas.len() <= planner.get_expected_replica_count(shard)
                || find_node(shard, is_starting).is_none())
        {
            self.start_addition(shard, Some(node_id), TransferCause::Drain);
        }
    }

    fn find_draining_node(&self, shard: &Shard) -> Option<NodeId> {
        find_node(shard, |id| self.planner.has_state(id, NodeState::Draining))
    }

    fn start_addition(
        &mut self,
        shard: &Shard,
        removed_node_id: Option<NodeId>,
        cause: TransferCause,
    ) {
        if !self.busy_shards.contains(&shard.key)
            && let Some(request) = self.plan_addition(shard, removed_node_id, cause)
        {
            self.start_transfer(shard, request, None);
        }
    }

    fn plan_addition(
        &mut self,
        shard: &Shard,
        removed_node_id: Option<NodeId>,
        cause: TransferCause,
    ) -> Option<TransferRequest> {
        // Target selection visits every node, so the cheap conditions come first.
        let source_id = (self.select_source(shard)).filter(|&id| self.can_send(id, cause))?;
        Some(TransferRequest {
            global_shard_id: shard.key,
            added_node_id: Some(self.select_target(shard, removed_node_id)?),
            removed_node_id,
            source_node_id: Some(source_id),
            cause,
        })
    }

    fn can_start(&self, shard: &Shard, request: &TransferRequest) -> bool {
        (request.source_node_id).is_none_or(|id| self.can_send(id, request.cause))
            && (request.added_node_id).is_none_or(|id| self.can_receive(shard, id, request.cause))
            && self.keeps_majority(shard, request)
    }

    /// Does nothing if the request has to wait.
    fn start_transfer(
        &mut self,
        shard: &Shard,
        request: TransferRequest,
        queued_id: Option<TransferId>,
    ) {
        if self.can_start(shard, &request) && self.busy_shards.insert(shard.key) {
            self.add_load(&request);
            self.occupy_slots(&request);
            self.commands.push(Command::StartTransfer {
                request,
                expected_node_ids: shard.list_node_ids(),
                queued_id,
            });
        }
    }

    fn can_send(&self, node_id: NodeId, cause: TransferCause) -> bool {
        self.has_free_slot(self.get_load(node_id).outgoing, cause)
    }

    fn can_receive(&self, shard: &Shard, node_id: NodeId, cause: TransferCause) -> bool {
        self.has_free_slot(self.get_load(node_id).incoming, cause)
            && self.has_capacity(shard, node_id)
    }

    /// A rebuild suspends all other transfers in its slots (`ShardMap::is_transfer_suspended`).
    fn has_free_slot(&self, slots: UsedSlots, cause: TransferCause) -> bool {
        let max_count = self.planner.policy.max_transfers_per_node;
        match cause {
            TransferCause::Rebuild => slots.rebuild_count < max_count,
            _ => slots.rebuild_count == 0 && slots.other_count < max_count,
        }
    }

    fn has_capacity(&self, shard: &Shard, node_id: NodeId) -> bool {
        let reserved = self.get_load(node_id).reserved;
        (self.planner.check_capacity(shard.key, node_id, reserved)).is_ok()
    }

    fn get_load(&self, node_id: NodeId) -> NodeLoad {
        self.loads.get(&node_id).copied().unwrap_or_default()
    }

    fn edit_load(&mut self, node_id: NodeId) -> &mut NodeLoad {
        self.loads.entry(node_id).or_default()
    }

    fn add_load(&mut self, request: &TransferRequest) {
        self.running_requests
            .insert(request.global_shard_id, *request);
        self.aligned_targets.clear();
        if let Some(node_id) = request.added_node_id {
            let reservation = (self.planner).estimate_reservation(request.global_shard_id, node_id);
            let load = self.edit_load(node_id);
            load.replica_count += 1;
            load.reserved += reservation;
        }
        if let Some(node_id) = request.removed_node_id {
            self.edit_load(node_id).replica_count -= 1;
        }
    }

    fn occupy_slots(&mut self, request: &TransferRequest) {
        if let Some(node_id) = request.added_node_id {
            self.edit_load(node_id).incoming.add_transfer(request.cause);
        }
        if let Some(node_id) = request.source_node_id {
            self.edit_load(node_id).outgoing.add_transfer(request.cause);
        }
    }
}

fn create_removal(shard: &Shard, node_id: NodeId, cause: TransferCause) -> TransferRequest {
    TransferRequest {
        global_shard_id: shard.key,
        added_node_id: None,
        removed_node_id: Some(node_id),
        source_node_id: None,
        cause,
    }
}

fn find_node(shard: &Shard, is_match: impl Fn(NodeId) -> bool) -> Option<NodeId> {
    (shard.replicas.iter().map(|replica| replica.node_id)).find(|&node_id| is_match(node_id))
}

//! The progress of the replicas of a split's children. It is not stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_model::{CollectionId, NodeId, ReplicaId, SplitOverview, SplitState, Tagged};
use liveshard_shard_map::{Replica, ShardMap, Split, SplitStage};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::recovered_parent::list_children_with_local_source;
use crate::{archive_wait::find_unarchived_parents, context::Context, peer::call_peer};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// In the order in which a replica passes them. A restart before `Durable` returns it to `Waiting`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ChildPhase {
    /// For the local parent, or for the other children of its node.
    #[default]
    Waiting,
    Loading,
    Deleting,
    Saving,
    /// It has only its own points, and applies the parent's writes.
    Ready,
    Started,
    /// Its group has a leader.
    Elected,
    /// It has the parent's final state, and serves.
    Serving,
    Durable,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ChildReport {
    pub phase: ChildPhase,
    pub scanned_point_count: u64,
    pub total_point_count: u64,
    /// The error of the previous attempt.
    pub error: Option<String>,
    /// The replica does not serve yet, but may without a copy from a peer. Release 0.4.0 omits it.
    pub has_local_source: bool,
}

/// Omits the replicas whose nodes have not responded.
pub(super) type ChildReports = BTreeMap<ReplicaId, ChildReport>;

/// Since cluster version 4.
#[derive(Serialize, Deserialize)]
struct ReportChildren(CollectionId);

impl Rpc for ReportChildren {
    const NAME: &'static str = "transfer.report_children";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Tagged<ChildReports>;
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    let handler = context.clone();
    context
        .transport
        .register_handler(move |_, ReportChildren(child_id)| {
            let context = handler.clone();
            async move {
                // A replica that starts to serve between the two steps must be in one of them.
                let replica_ids = list_children_with_local_source(&context, child_id).await;
                let mut reports = report_local_children(&context, child_id);
                for replica_id in replica_ids {
                    reports.entry(replica_id).or_default().has_local_source = true;
                }
                Tagged(reports)
            }
        });
}

fn report_local_children(context: &Context, child_id: CollectionId) -> ChildReports {
    let mut reports = context.child_reports.lock().clone();
    for (&replica_id, report) in &mut reports {
        if report.phase == ChildPhase::Started
            && (context.replication.find_group(replica_id))
                .is_some_and(|group| group.get_status().has_caught_up)
        {
            report.phase = ChildPhase::Elected;
        }
    }
    for (key, replica) in context.table.load().iter() {
        if key.collection_id == child_id {
            let report = reports
                .entry(replica.get_group().get_member().replica_id)
                .or_default();
            report.phase = match replica.has_own_checkpoint() {
                true => ChildPhase::Durable,
                false => ChildPhase::Serving,
            };
        }
    }
    reports
}

/// The current replicas of each child, by `ShardId`.
pub(super) fn list_children(map: &ShardMap, split: &Split) -> Vec<Vec<Replica>> {
    match map.collections.get(&split.child_id) {
        Some(child) => child
            .shards
            .iter()
            .map(|shard| shard.replicas.clone())
            .collect(),
        None => split.founders.clone(),
    }
}

pub(super) async fn collect_reports(
    context: &Context,
    map: &ShardMap,
    split: &Split,
) -> ChildReports {
    let reports = collect_node_reports(context, map, split).await;
    reports.into_values().flatten().collect()
}

/// Omits the nodes that have not responded.
pub(super) async fn collect_node_reports(
    context: &Context,
    map: &ShardMap,
    split: &Split,
) -> BTreeMap<NodeId, ChildReports> {
    let node_ids: BTreeSet<NodeId> = (list_children(map, split).iter().flatten())
        .map(|replica| replica.node_id)
        .filter(|&node_id| context.cluster.is_node_reachable(node_id))
        .collect();
    let request = &ReportChildren(split.child_id);
    let calls = node_ids.into_iter().map(|id| async move {
        let response = call_peer(&context.transport, id, request, REPORT_TIMEOUT).await;
        response.map(|Tagged(reports)| (id, reports))
    });
    join_all(calls).await.into_iter().flatten().collect()
}

pub(super) fn get_phase(reports: &ChildReports, replica: &Replica) -> ChildPhase {
    reports
        .get(&replica.replica_id)
        .map(|report| report.phase)
        .unwrap_or_default()
}

pub(crate) async fn describe_split(
    context: &Context,
    map: &ShardMap,
    split: &Split,
) -> SplitOverview {
    let (reports, children) = (
        collect_reports(context, map, split).await,
        list_children(map, split),
    );
    let (state, awaited_phase) = match split.stage {
        SplitStage::Preparing => (SplitState::Preparing, ChildPhase::Ready),
        SplitStage::Starting => (SplitState::Starting, ChildPhase::Elected),
        SplitStage::Finishing { .. } => (SplitState::Finishing, ChildPhase::Durable),
    };
    let replicas = || {
        (children.iter().zip(0..))
            .flat_map(|(replicas, id): (_, u32)| replicas.iter().map(move |replica| (id, replica)))
    };
    let pending_replicas = Vec::from_iter(
        replicas().filter(|(_, replica)| get_phase(&reports, replica) < awaited_phase),
    );
    let problem = pending_replicas.iter().find_map(|&(shard_id, replica)| {
        let node_id = replica.node_id;
        if !context.cluster.is_node_reachable(node_id) {
            return Some(format!("the unreachable peer {node_id}"));
        }
        let error = reports.get(&replica.replica_id)?.error.as_ref()?;
        Some(format!(
            "another attempt at shard {shard_id} on peer {node_id}, after: {error}"
        ))
    });
    let compute_progress = |(_, replica): (u32, &Replica)| match reports.get(&replica.replica_id) {
        Some(report) if report.phase > ChildPhase::Deleting => 1.0,
        Some(report) => {
            (report.scanned_point_count as f64 / report.total_point_count.max(1) as f64).min(1.0)
        }
        None => 0.0,
    };
    let (parent, replica_count) = (&map.collections[&split.parent_id], replicas().count());
    let archive_problem = (find_unarchived_parents(context, map, split).await)
        .map(|_| "the last segments of the old shards in the backup store".to_owned());
    SplitOverview {
        split_id: split.id,
        collection_name: parent.name.clone(),
        previous_shard_number: parent.config.shard_count,
        shard_number: split.get_shard_count(),
        state,
        replica_count,
        ready_replica_count: replica_count - pending_replicas.len(),
        prepared_fraction: replicas().map(compute_progress).sum::<f64>() / replica_count as f64,
        waits_for: map
            .find_split_blocker(split)
            .or(problem)
            .or(archive_problem),
        cancellation_reason: None,
    }
}

//! The text forms of the overview and of transfer plans.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    num::NonZeroU64,
    time::Duration,
};

use itertools::Itertools;
use liveshard_cli_support::terminal::{escape_text, format_bytes, format_table};
use liveshard_model::{
    ClusterOverview, ClusterVersion, DiskWait, MajorityLoss, MapVersion, NodeId, NodeOverview,
    PlacementProblem, PlannedTransfer, ReplicaCondition, ShardHealth, ShardOverview,
    TransferOverview, TransferPlan, Warning,
};
use serde::Serialize;

/// More lines would scroll the health out of a terminal.
const MAX_STATUS_PROBLEM_COUNT: usize = 5;

#[derive(Serialize)]
pub struct ClusterStatus {
    /// That of the worst shard, and at best `Degraded` without a metadata leader or with a conflict.
    /// `Unavailable` without the node majority.
    health: ShardHealth,
    cluster_version: ClusterVersion,
    /// The peers that support a lower cluster version than another peer.
    outdated_peer_ids: Vec<NodeId>,
    map_version: MapVersion,
    metadata_leader_id: Option<NodeId>,
    node_count: usize,
    unreachable_node_count: usize,
    hung_disk_peer_ids: Vec<NodeId>,
    draining_node_count: usize,
    maintenance_node_count: usize,
    shard_count: usize,
    degraded_shard_count: usize,
    unavailable_shard_count: usize,
    /// The reachable peers that have a replica in each condition other than `Healthy`.
    impaired_peer_ids: BTreeMap<ReplicaCondition, BTreeSet<NodeId>>,
    transfer_count: usize,
    splits: Vec<liveshard_model::SplitOverview>,
    throttle_bytes_per_second: Option<NonZeroU64>,
    placement_problems: Vec<PlacementProblem>,
    cluster_conflicts: Vec<String>,
    disk_waits: Vec<DiskWait>,
    majority_loss: Option<MajorityLoss>,
    quorum_loss: Option<MajorityLoss>,
    critical_racks: Vec<String>,
    /// The number of shards that have each rack as their `critical_rack`.
    rack_dependent_shard_counts: BTreeMap<String, usize>,
    backup_schedules: Vec<liveshard_model::ScheduleOverview>,
    warnings: Vec<Warning>,
}

impl ClusterStatus {
    pub fn from_overview(overview: ClusterOverview) -> Self {
        let count_nodes =
            |is_match: fn(&&NodeOverview) -> bool| overview.nodes.iter().filter(is_match).count();
        let healths = overview.shards.iter().map(|shard| shard.health);
        let count_shards = |health| healths.clone().filter(|&other| other == health).count();
        let metadata_health = match overview.metadata_leader_id {
            _ if overview.majority_loss.is_some() => ShardHealth::Unavailable,
            Some(_) if overview.cluster_conflicts.is_empty() => ShardHealth::Healthy,
            _ => ShardHealth::Degraded,
        };
        Self {
            health: healths.clone().fold(metadata_health, Ord::max),
            cluster_version: overview.cluster_version,
            outdated_peer_ids: overview.list_outdated_peers(),
            map_version: overview.map_version,
            metadata_leader_id: overview.metadata_leader_id,
            node_count: overview.nodes.len(),
            unreachable_node_count: count_nodes(|node| !node.is_reachable),
            hung_disk_peer_ids: overview.list_hung_disk_peers(),
            draining_node_count: count_nodes(|node| node.is_draining),
            maintenance_node_count: count_nodes(|node| node.max_downtime_seconds.is_some()),
            shard_count: overview.shards.len(),
            degraded_shard_count: count_shards(ShardHealth::Degraded),
            unavailable_shard_count: count_shards(ShardHealth::Unavailable),
            impaired_peer_ids: overview.group_impaired_peers(),
            rack_dependent_shard_counts: overview.count_rack_dependent_shards(),
            warnings: overview.list_warnings(),
            transfer_count: overview.transfers.len(),
            splits: overview.splits.clone(),
            throttle_bytes_per_second: overview.throttle_bytes_per_second,
            placement_problems: overview.placement_problems,
            cluster_conflicts: overview.cluster_conflicts,
            disk_waits: overview.disk_waits,
            majority_loss: overview.majority_loss,
            quorum_loss: overview.quorum_loss,
            critical_racks: overview.critical_racks,
            backup_schedules: overview.backup_schedules,
        }
    }
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Health:     {:?}", self.health)?;
        writeln!(
            formatter,
            "Metadata:   leader {}, map version {}",
            format_optional(self.metadata_leader_id),
            self.map_version
        )?;
        write!(formatter, "Version:    {}", self.cluster_version)?;
        if !self.outdated_peer_ids.is_empty() {
            let peer_ids = self.outdated_peer_ids.iter().join(", ");
            write!(formatter, " (peers to upgrade: {peer_ids})")?;
        }
        writeln!(
            formatter,
            "\nNodes:      {} ({} unreachable, {} draining, {} in maintenance)",
            self.node_count,
            self.unreachable_node_count,
            self.draining_node_count,
            self.maintenance_node_count
        )?;
        writeln!(
            formatter,
            "Shards:     {} ({} degraded, {} unavailable)",
            self.shard_count, self.degraded_shard_count, self.unavailable_shard_count
        )?;
        write!(formatter, "Transfers:  {}", self.transfer_count)?;
        if let Some(rate) = self.throttle_bytes_per_second {
            write!(
                formatter,
                ", throttled to {}/s per node",
                format_bytes(rate.get())
            )?;
        }
        for split in &self.splits {
            write!(
                formatter,
                "\nSplit:      {} from {} into {} shards: {}",
                escape_text(&split.collection_name),
                split.previous_shard_number,
                split.shard_number,
                super::split::describe_state(split)
            )?;
        }
        for schedule in &self.backup_schedules {
            formatter.write_str(&super::schedules::format_schedule(schedule))?;
        }
        for warning in &self.warnings {
            write_warning(formatter, warning)?;
        }
        let problems = &self.placement_problems;
        let (listed, omitted) = problems.split_at(problems.len().min(MAX_STATUS_PROBLEM_COUNT));
        formatter.write_str(&format_problems(listed))?;
        if !omitted.is_empty() {
            write!(
                formatter,
                "\n`liveshard shards` lists {} more such shards.",
                omitted.len()
            )?;
        }
        Ok(())
    }
}

fn write_warning(formatter: &mut fmt::Formatter<'_>, warning: &Warning) -> fmt::Result {
    let label = format!("{}:", warning.label);
    write!(formatter, "\n{label:<11} {}", escape_text(&warning.message))?;
    if let Some(advice) = &warning.advice {
        write!(formatter, "\n  Advice:   {}", escape_text(advice))?;
    }
    if let Some(remedy) = &warning.remedy {
        let (command, risk) = (escape_text(&remedy.command), escape_text(&remedy.risk));
        write!(formatter, "\n  Command:  {command}\n  Risk:     {risk}")?;
    }
    Ok(())
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

/// Each problem begins a new line.
pub fn format_problems(problems: &[PlacementProblem]) -> String {
    let mut lines = problems.iter().map(|problem| {
        let (name, reason) = (
            escape_text(&problem.collection_name),
            escape_text(&problem.reason),
        );
        format!(
            "\nCannot place a replica of `{name}` shard {}: {reason}",
            problem.shard_id
        )
    });
    lines.join("")
}

pub fn format_nodes(overview: &ClusterOverview) -> String {
    let nodes = overview.nodes.iter().sorted_by_key(|node| &node.rack);
    let rows = nodes.map(|node| {
        let is_leader = overview.metadata_leader_id == Some(node.peer_id);
        let role = if is_leader { "leader" } else { "voter" };
        [
            node.peer_id.to_string(),
            node.rack.clone(),
            node.peer_address.clone(),
            format_node_state(node),
            format_optional(node.is_metadata_voter.then_some(role)),
            node.replica_count.to_string(),
            format_optional(node.free_bytes.map(format_bytes)),
        ]
    });
    format_table(
        [
            "PEER", "RACK", "ADDRESS", "STATE", "METADATA", "REPLICAS", "FREE",
        ],
        rows,
    )
}

fn format_node_state(node: &NodeOverview) -> String {
    let mut state = String::from(match (node.is_reachable, node.is_disk_hung) {
        (false, _) => "unreachable",
        (true, true) => "disk hung",
        (true, false) => "up",
    });
    if node.is_memory_full {
        state += ", memory full";
    }
    if let Some(relay_id) = node.relay_peer_id {
        state += &format!(", relayed by {relay_id}");
    }
    if node.is_draining {
        state += if node.replica_count == 0 {
            ", drained"
        } else {
            ", draining"
        };
    } else if node.is_fill_pending {
        state += ", new";
    }
    if let Some(seconds) = node.max_downtime_seconds {
        state += &format!(
            ", maintenance ({})",
            humantime::format_duration(Duration::from_secs(seconds))
        );
    }
    state
}

pub fn format_shards(overview: &ClusterOverview) -> String {
    let nodes: BTreeMap<_, _> = overview
        .nodes
        .iter()
        .map(|node| (node.peer_id, node))
        .collect();
    let format_replica = |shard: &ShardOverview, peer_id: NodeId| {
        let Some(node) = nodes.get(&peer_id) else {
            return format!("{peer_id} (removed)");
        };
        let state = match (shard.impaired_replicas.iter()).find(|other| other.peer_id == peer_id) {
            _ if node.is_disk_hung => "disk hung",
            _ if !node.is_reachable => "unreachable",
            Some(replica) => replica.condition.get_name(),
            None => return format!("{peer_id} ({})", node.rack),
        };
        format!("{peer_id} ({}, {state})", node.rack)
    };
    let rows = overview.shards.iter().map(|shard| {
        [
            shard.collection_name.clone(),
            shard.shard_id.to_string(),
            format!("{:?}", shard.health),
            format_bytes(shard.size_bytes),
            (shard.peer_ids.iter())
                .map(|&id| format_replica(shard, id))
                .join(", "),
            shard.pinned_peer_ids.iter().join(", "),
        ]
    });
    format_table(
        ["COLLECTION", "SHARD", "HEALTH", "SIZE", "PEERS", "PINNED"],
        rows,
    ) + &format_problems(&overview.placement_problems)
}

fn format_transfer_cells(transfer: &PlannedTransfer) -> [String; 6] {
    [
        transfer.collection_name.clone(),
        transfer.shard_id.to_string(),
        format_optional(transfer.removed_peer_id),
        format_optional(transfer.added_peer_id),
        transfer.cause.clone(),
        format_bytes(transfer.total_bytes),
    ]
}

pub fn format_transfers<'a>(transfers: impl IntoIterator<Item = &'a TransferOverview>) -> String {
    let rows = transfers.into_iter().map(|transfer| {
        let [collection, shard, from, to, cause, size] = format_transfer_cells(&transfer.plan);
        let (id, stage) = (transfer.transfer_id.to_string(), transfer.stage.clone());
        let copied = format_bytes(transfer.staged_bytes);
        [id, collection, shard, from, to, cause, stage, copied, size]
    });
    format_table(
        [
            "ID",
            "COLLECTION",
            "SHARD",
            "FROM",
            "TO",
            "CAUSE",
            "STAGE",
            "COPIED",
            "SIZE",
        ],
        rows,
    )
}

/// `verb` begins the summary line.
pub fn format_plan(plan: &TransferPlan, verb: &str) -> String {
    let byte_count = plan
        .transfers
        .iter()
        .map(|transfer| transfer.total_bytes)
        .sum();
    let summary = format!(
        "{verb} {} transfers, {} in total.{}",
        plan.transfers.len(),
        format_bytes(byte_count),
        format_problems(&plan.placement_problems)
    );
    if plan.transfers.is_empty() {
        return summary;
    }
    let rows = plan.transfers.iter().map(format_transfer_cells);
    format_table(["COLLECTION", "SHARD", "FROM", "TO", "CAUSE", "SIZE"], rows) + "\n" + &summary
}

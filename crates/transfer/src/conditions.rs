//! Determines the conditions and the memory of this node's replicas.

use std::collections::BTreeMap;

use liveshard_cluster::ReplicaReport;
use liveshard_model::{
    ClusterVersion, Error, GlobalShardId, ReplicaCondition, ReplicaLag, SpaceLevel,
};
use liveshard_replica::ShardReplica;

use crate::context::Context;

/// Omits the replicas that are being created, and so have acknowledged no write.
pub(crate) fn describe_replicas(context: &Context) -> BTreeMap<GlobalShardId, ReplicaReport> {
    let map = context.cluster.load_map();
    let open_errors = context.open_errors.lock().clone();
    let mut reports = BTreeMap::new();
    for (_, shard, member) in map.iter_node_members(context.cluster.get_node_id()) {
        let replica = (context.find_replica(shard.key))
            .filter(|replica| replica.get_group().get_member().replica_id == member.replica_id);
        let report = match replica {
            Some(replica) => ReplicaReport {
                size_bytes: replica.get_store().estimate_size_bytes(),
                condition: match get_replica_condition(context, &replica) {
                    ReplicaCondition::Lagging if map.cluster_version < ClusterVersion::V4 => {
                        ReplicaCondition::CatchingUp
                    }
                    condition => condition,
                },
            },
            // The parent has the data of this child, and must have a quorum before the child can serve.
            None if !open_errors.contains_key(&member.replica_id)
                && let Some((_, parent)) = map.find_parent_shard(shard.key)
                && let Some(parent) = context.find_replica(parent.key) =>
            {
                ReplicaReport {
                    size_bytes: 0,
                    condition: get_replica_condition(context, &parent)
                        .max(ReplicaCondition::CatchingUp),
                }
            }
            None => {
                let has_log = (context.replication.get_purged_index(member.replica_id)).is_some();
                let condition = match open_errors.get(&member.replica_id) {
                    Some(Error::Internal(_)) => ReplicaCondition::RecoveringCorrupt,
                    Some(Error::NotFound(_)) if has_log => ReplicaCondition::RecoveringCorrupt,
                    Some(_) => ReplicaCondition::Recovering,
                    None if has_log => ReplicaCondition::Unreported,
                    None => continue,
                };
                ReplicaReport {
                    size_bytes: 0,
                    condition,
                }
            }
        };
        reports.insert(shard.key, report);
    }
    reports
}

/// Returns the memory that a copy of each running replica would reserve, and 0 for each replica that
/// is being staged, whose installer has reserved its memory.
pub(crate) fn estimate_replica_memory(context: &Context) -> BTreeMap<GlobalShardId, u64> {
    let map = context.cluster.load_map();
    let members = map.iter_node_members(context.cluster.get_node_id());
    let estimates =
        members.filter_map(|(_, shard, member)| match context.find_replica(shard.key) {
            Some(replica) => Some((shard.key, replica.get_store().estimate_copy_memory())),
            None => {
                let staging = context.stagings.lock().get(&member.replica_id)?.clone();
                (staging.get_progress().total_byte_count > 0).then_some((shard.key, 0))
            }
        });
    estimates.collect()
}

pub(crate) fn get_replica_condition(context: &Context, replica: &ShardReplica) -> ReplicaCondition {
    let group = replica.get_group();
    let status = group.get_status();
    let space_level = context.storage.get_space_level();
    let lag = (context.transport).get_replica_lag(group.get_member().replica_id);
    let is_corrupt =
        status.has_unreadable_entries || !replica.get_store().list_suspect_files().is_empty();
    if status.is_stopped || group.is_awaiting_voter() || status.required_checkpoint_index.is_some()
    {
        match is_corrupt {
            true => ReplicaCondition::RecoveringCorrupt,
            false => ReplicaCondition::Recovering,
        }
    } else if is_corrupt {
        ReplicaCondition::Corrupt
    } else if space_level == SpaceLevel::Exhausted {
        ReplicaCondition::DiskFull
    } else if !status.has_caught_up {
        ReplicaCondition::CatchingUp
    } else if lag >= ReplicaLag::UNHEALTHY {
        ReplicaCondition::Lagging
    } else if space_level == SpaceLevel::Low {
        ReplicaCondition::LowSpace
    } else {
        ReplicaCondition::Healthy
    }
}

//! The single mutation path of the shard map.

mod collections;
mod conflicts;
mod guards;
mod migrations;
mod names;
mod nodes;
mod operations;
mod recovery;
mod replica_counts;
mod restrictions;
mod schedules;
mod size_limits;
mod snapshots;
mod splits;
mod transfers;
mod upgrade;
mod vector_names;

use std::sync::Arc;

use liveshard_model::{CollectionId, Error, GlobalShardId, MapVersion, NodeId, Result, Tagged};

pub use guards::WorkingReplicas;
pub use migrations::MigrationCommand;
pub use recovery::{create_recovered_map, spans_recovery};
pub use restrictions::RestrictionRecord;
pub use schedules::{ArchiveRecord, BackupSchedule, ScheduleCommand};
pub use size_limits::{check_size_limits, count_serialized_bytes};
pub use vector_names::{VectorAction, VectorCommand};

pub(crate) use self::{
    collections::check_config, names::compute_aliases, transfers::check_request,
};
use crate::{Collection, Command, Node, Shard, ShardMap, invariants::check_changed_parts};

/// Returns the next version of `map`, which shares every unchanged node, collection and shard
/// with it. A rejected command produces no version.
pub fn apply_command(map: &ShardMap, command: &Command) -> Result<ShardMap> {
    let result = compute_next_map(map, command);
    // Tests unwind, and would take a violated invariant for an ordinary rejection.
    if cfg!(panic = "unwind")
        && let Err(Error::Internal(message)) = &result
    {
        panic!("{message}");
    }
    result
}

/// Every voter rejects a command that violates an invariant. A panic would stop them all, again at each restart.
fn compute_next_map(map: &ShardMap, command: &Command) -> Result<ShardMap> {
    conflicts::check_command_conflicts(map, command)?;
    let mut next_map = map.clone();
    next_map.version.0 += 1;
    dispatch_command(&mut next_map, command)?;
    next_map.record_gap(map);
    splits::update_splits(&mut next_map, map);
    check_changed_parts(&next_map, Some(map)).map_err(|violation| {
        Error::Internal(format!(
            "{violation} after {command:?} on map version {}",
            map.version
        ))
    })?;
    Ok(next_map)
}

fn dispatch_command(map: &mut ShardMap, command: &Command) -> Result<()> {
    match command {
        Command::Guarded {
            command,
            working_replicas,
        } => {
            let previous_map = map.clone();
            dispatch_command(map, command)?;
            size_limits::check_result(command, &previous_map, map)?;
            guards::check_change(command, &previous_map, map, working_replicas)
        }
        Command::JoinNode(join) => nodes::join_node(map, join),
        Command::SetNodeLocation { node_id, location } => {
            nodes::set_location(map, *node_id, location)
        }
        Command::SetNodeDraining {
            node_id,
            is_draining,
        } => nodes::set_draining(map, *node_id, *is_draining),
        Command::SetNodeCounted {
            node_id,
            is_counted,
        } => nodes::set_counted(map, *node_id, *is_counted),
        Command::RemoveNode { node_id, force } => nodes::remove_node(map, *node_id, *force),
        Command::StartVoterChange {
            added_node_ids,
            removed_node_id,
        } => nodes::start_voter_change(map, added_node_ids, *removed_node_id),
        Command::AdvanceVoterChange { change_id, event } => {
            nodes::advance_voter_change(map, *change_id, event)
        }
        Command::CreateCollection {
            name,
            config,
            placement,
        } => collections::create_collection(map, name, config, placement),
        Command::UpdateCollection {
            collection_id,
            update,
        } => {
            if let Some(replication_factor) = update.replication_factor {
                replica_counts::abort_obsolete_drops(map, *collection_id, replication_factor)?;
                replica_counts::supersede_requests(map, *collection_id)?;
            }
            // Shard leaders then log the parameters for the archive, even if the coordinator fails.
            if map.find_backup_schedule(*collection_id).is_some() {
                collections::raise_minimum_map_version(map, *collection_id, map.version);
            }
            collections::update_collection(edit_collection(map, *collection_id)?, update)
        }
        Command::SetPayloadIndex {
            collection_id,
            key,
            schema,
        } => collections::set_payload_index(map, *collection_id, key, schema.as_ref()),
        Command::Migration(collection_id, command) => {
            migrations::apply_migration_command(map, *collection_id, command)
        }
        Command::Vector(collection_id, Tagged(command)) => {
            vector_names::apply_vector_command(map, *collection_id, command)
        }
        Command::Schedule(collection_id, Tagged(command)) => {
            schedules::apply_schedule_command(map, *collection_id, command)
        }
        Command::SetCodebook {
            collection_id,
            vector_name,
            expected_hash,
            codebook,
        } => {
            let collection = edit_collection(map, *collection_id)?;
            collections::set_codebook(
                collection,
                vector_name,
                MapVersion::default(),
                *expected_hash,
                *codebook,
            )
        }
        Command::BeginRebind { names } => names::begin_rebind(map, names),
        Command::AbortRebind { rebind_version } => {
            names::end_rebind(map, Some(*rebind_version), &[])
        }
        Command::DeleteCollection {
            collection_id,
            rebind_version,
        } => names::delete_collection(map, *collection_id, *rebind_version),
        Command::UpdateAliases {
            operations,
            rebind_version,
        } => names::update_aliases(map, operations, *rebind_version),
        Command::Operation(command) => operations::apply_operation(map, command),
        Command::Snapshot(command) => snapshots::apply_snapshot_command(map, command),
        Command::Split(Tagged(command)) => splits::apply_split_command(map, command),
        Command::SetRestrictions {
            node_id,
            expected_version,
            restrictions,
        } => restrictions::set_restrictions(map, *node_id, *expected_version, restrictions),
        Command::RecordCommittedVersion(_) => Ok(()),
        Command::SkipVersions(expected_version) => recovery::skip_versions(map, *expected_version),
        Command::RemoveLostNodes(node_ids) => recovery::remove_lost_nodes(map, node_ids),
        Command::RecoverShard {
            expected_shard,
            source,
        } => recovery::recover_shard(map, expected_shard, source),
        Command::RaiseClusterVersion {
            version,
            last_node_id,
        } => upgrade::raise_cluster_version(map, *version, *last_node_id),

        Command::QueueTransfer(request) => transfers::queue_transfer(map, request),
        Command::StartTransfer {
            request,
            expected_node_ids,
            queued_id,
        } => transfers::start_transfer(map, request, expected_node_ids, *queued_id),
        Command::AdvanceTransfer {
            global_shard_id,
            transfer_id,
            event,
        } => transfers::advance_transfer(map, *global_shard_id, *transfer_id, event),
    }
}

fn edit_node(map: &mut ShardMap, node_id: NodeId) -> Result<&mut Node> {
    map.require_node(node_id)?;
    Ok(Arc::make_mut(&mut map.nodes[&node_id]))
}

fn edit_collection(map: &mut ShardMap, collection_id: CollectionId) -> Result<&mut Collection> {
    map.require_collection(collection_id)?;
    Ok(Arc::make_mut(&mut map.collections[&collection_id]))
}

fn edit_shard(map: &mut ShardMap, key: GlobalShardId) -> Result<&mut Shard> {
    map.require_shard(key)?;
    let shards = &mut edit_collection(map, key.collection_id)?.shards;
    Ok(Arc::make_mut(&mut shards[key.shard_id.0 as usize]))
}

fn remove_entries<K: Ord + Clone, V: Clone>(
    entries: &mut imbl::OrdMap<K, V>,
    is_removed: impl Fn(&V) -> bool,
) {
    for (key, value) in &entries.clone() {
        if is_removed(value) {
            entries.remove(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::{ClusterVersion, UpdateCollection};

    use super::*;
    use crate::format::samples::create_map;

    #[test]
    fn command_that_violates_an_invariant_is_rejected() {
        let mut map = create_map(ClusterVersion::LATEST);
        let collection_id = *map.collections.keys().next().unwrap();
        edit_collection(&mut map, collection_id)
            .unwrap()
            .config
            .shard_count += 1;
        let update = UpdateCollection {
            replication_factor: Some(2),
            tuning_patch: Default::default(),
        };
        let result = compute_next_map(
            &map,
            &Command::UpdateCollection {
                collection_id,
                update,
            },
        );
        assert!(matches!(result, Err(Error::Internal(_))), "{result:?}");
    }
}

//! The limits on the parts of the map that clients enlarge. A part that already exceeds its limit
//! may keep its size or shrink.

use liveshard_model::{
    ClusterVersion, CollectionConfig, Result, Tagged,
    limits::{self, Limit},
};
use postcard::experimental::serialized_size;
use serde::Serialize;

use crate::{
    Command, MigrationCommand, ShardMap, SnapshotCommand, SplitCommand, VectorAction,
    VectorCommand, apply_command,
};

/// Fails if the result of `command` on `map` exceeds a limit. Only `Command::Guarded` enforces the
/// limits among concurrent commands.
pub fn check_size_limits(map: &ShardMap, command: &Command) -> Result<()> {
    if get_map_limit(command).is_some()
        && let Ok(next_map) = apply_command(map, command)
    {
        check_result(command, map, &next_map)?;
    }
    Ok(())
}

/// Returns `None` for the commands that the cluster needs whatever the size of its map.
fn get_map_limit(command: &Command) -> Option<Limit> {
    match command {
        Command::CreateCollection { .. }
        | Command::UpdateCollection { .. }
        | Command::SetPayloadIndex {
            schema: Some(_), ..
        }
        | Command::Migration(
            _,
            MigrationCommand::AcquireLock(_)
            | MigrationCommand::ReplaceLock(..)
            | MigrationCommand::SetPayloadIndex {
                schema: Some(_), ..
            },
        )
        | Command::Vector(
            _,
            Tagged(VectorCommand {
                action: VectorAction::Prepare(_),
                ..
            }),
        )
        | Command::Split(Tagged(SplitCommand::Begin { .. }))
        | Command::UpdateAliases { .. }
        | Command::Snapshot(SnapshotCommand::PublishSnapshot { .. }) => {
            Some(limits::CATALOG_BYTE_COUNT)
        }
        Command::Snapshot(
            SnapshotCommand::BeginRestore { .. }
            | SnapshotCommand::BeginRestoreIntoNewCollection { .. },
        ) => Some(limits::RESTORED_CATALOG_BYTE_COUNT),
        _ => None,
    }
}

pub(super) fn check_result(
    command: &Command,
    previous_map: &ShardMap,
    map: &ShardMap,
) -> Result<()> {
    let Some(map_limit) = get_map_limit(command) else {
        return Ok(());
    };
    if let Command::UpdateCollection { collection_id, .. }
    | Command::Migration(collection_id, _)
    | Command::SetPayloadIndex { collection_id, .. } = command
    {
        check_config([previous_map, map].map(|map| &map.collections[collection_id].config))?;
    }
    let maps = [previous_map, map];
    check_growth(limits::ALIAS_COUNT, maps.map(|map| map.aliases.len()))?;
    let map_sizes = maps.map(count_serialized_bytes);
    check_growth(map_limit, map_sizes)?;
    match command {
        Command::Snapshot(SnapshotCommand::PublishSnapshot { publication, .. })
            if map.cluster_version >= ClusterVersion::V5 =>
        {
            map.check_snapshot_bytes(&publication.scope.collection_name, map_sizes[1])
        }
        _ => Ok(()),
    }
}

fn check_config(configs: [&CollectionConfig; 2]) -> Result<()> {
    let tuning_sizes = configs.map(|config| config.tuning.as_bytes().len());
    check_growth(limits::TUNING_BYTE_COUNT, tuning_sizes)?;
    let index_counts = configs.map(|config| config.payload_schema.len());
    check_growth(limits::PAYLOAD_INDEX_COUNT, index_counts)?;
    let schema_sizes = configs.map(|config| count_serialized_bytes(&config.payload_schema));
    check_growth(limits::PAYLOAD_SCHEMA_BYTE_COUNT, schema_sizes)
}

fn check_growth(limit: Limit, [previous_value, value]: [usize; 2]) -> Result<()> {
    match value > previous_value {
        true => limit.check_value(value),
        false => Ok(()),
    }
}

/// Returns the size of `value` in a log entry or a peer message: inside `Tagged`, if it needs that.
pub fn count_serialized_bytes(value: &impl Serialize) -> usize {
    serialized_size(value)
        .or_else(|_| serialized_size(&Tagged(value)))
        .expect("the value supports postcard")
}

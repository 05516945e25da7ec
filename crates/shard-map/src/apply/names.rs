//! Commands that change what a name resolves to.

use imbl::OrdMap;
use itertools::Itertools;
use liveshard_model::{AliasOperation, CollectionId, Error, MapVersion, Result};

use super::{collections::raise_minimum_map_version, remove_entries, snapshots::abort_restores};
use crate::{Rebind, ShardMap};

const MAX_PENDING_REBIND_COUNT: usize = 1024;

pub fn begin_rebind(map: &mut ShardMap, names: &[String]) -> Result<()> {
    if map.pending_rebinds.len() >= MAX_PENDING_REBIND_COUNT {
        return Err(Error::Overloaded(format!(
            "{MAX_PENDING_REBIND_COUNT} alias changes and collection deletions are in progress"
        )));
    }
    let collections = names.iter().filter_map(|name| map.resolve_name(name));
    let collection_ids = collections.map(|collection| collection.id).collect();
    map.pending_rebinds
        .insert(map.version, Rebind { collection_ids });
    Ok(())
}

/// Removes the rebind, which must include every collection of `unbound_ids`.
pub fn end_rebind(
    map: &mut ShardMap,
    rebind_version: Option<MapVersion>,
    unbound_ids: &[CollectionId],
) -> Result<()> {
    let fenced_ids = match rebind_version {
        None => Default::default(),
        Some(version) => match map.pending_rebinds.remove(&version) {
            Some(rebind) => rebind.collection_ids,
            None => {
                return Err(Error::Unavailable(format!(
                    "The name change that began in map version {version} is no longer pending"
                )));
            }
        },
    };
    match unbound_ids.iter().find(|id| !fenced_ids.contains(id)) {
        None => Ok(()),
        Some(id) => Err(Error::Unavailable(format!(
            "A concurrent request changed the names of collection `{}`",
            map.collections[id].name
        ))),
    }
}

pub fn delete_collection(
    map: &mut ShardMap,
    collection_id: CollectionId,
    rebind_version: MapVersion,
) -> Result<()> {
    let collection = map.require_collection(collection_id)?.clone();
    let name = collection.name.clone();
    map.record_deletion(&collection);
    end_rebind(map, Some(rebind_version), &[collection_id])?;
    map.collection_names.remove(&name);
    remove_entries(&mut map.aliases, |id| *id == collection_id);
    remove_collection(map, collection_id);
    let error = Error::NotFound(format!(
        "Collection `{name}` was deleted during the restore"
    ));
    abort_restores(map, |restore| restore.collection_id == collection_id, error)
}

/// No name may resolve to the collection.
pub(super) fn remove_collection(map: &mut ShardMap, collection_id: CollectionId) {
    map.collections.remove(&collection_id);
    map.minimum_map_versions.remove(&collection_id);
    map.migration_locks.remove(&collection_id);
    map.cancelled_splits.remove(&collection_id);
    remove_entries(&mut map.queued_transfers, |request| {
        request.global_shard_id.collection_id == collection_id
    });
}

pub fn update_aliases(
    map: &mut ShardMap,
    operations: &[AliasOperation],
    rebind_version: Option<MapVersion>,
) -> Result<()> {
    let rebound_aliases = map.list_rebound_aliases(operations)?;
    let unbound_ids = rebound_aliases
        .iter()
        .map(|name| map.aliases[name])
        .collect_vec();
    end_rebind(map, rebind_version, &unbound_ids)?;
    for id in unbound_ids {
        raise_minimum_map_version(map, id, rebind_version.unwrap_or_default());
    }
    map.aliases = compute_aliases(map, operations)?;
    Ok(())
}

pub fn compute_aliases(
    map: &ShardMap,
    operations: &[AliasOperation],
) -> Result<OrdMap<String, CollectionId>> {
    let mut aliases = map.aliases.clone();
    for operation in operations {
        let (alias_name, collection_id) = match operation {
            AliasOperation::Delete { alias_name } => {
                aliases.remove(alias_name);
                continue;
            }
            AliasOperation::Create(alias) => {
                let name = &alias.collection_name;
                let collection_id = (map.collection_names.get(name)).ok_or_else(|| {
                    Error::NotFound(format!("Collection `{name}` doesn't exist!"))
                })?;
                (&alias.alias_name, *collection_id)
            }
            AliasOperation::Rename {
                old_alias_name,
                new_alias_name,
            } => {
                let collection_id = aliases.remove(old_alias_name).ok_or_else(|| {
                    Error::NotFound(format!("Alias `{old_alias_name}` doesn't exist!"))
                })?;
                (new_alias_name, collection_id)
            }
        };
        if map.collection_names.contains_key(alias_name) {
            return Err(Error::AlreadyExists(format!(
                "Collection `{alias_name}` already exists!"
            )));
        }
        aliases.insert(alias_name.clone(), collection_id);
    }
    Ok(aliases)
}

//! The conditions that every version of the map satisfies.

use std::sync::Arc;

use itertools::Itertools;

use crate::{Collection, Replica, Shard, ShardMap, SplitStage, TransferOutcome, TransferStage};

macro_rules! require {
    ($subject:expr, $condition:expr) => {
        if !$condition {
            return Err(format!(
                "{} violates `{}`",
                $subject,
                stringify!($condition)
            ));
        }
    };
}

/// Returns a description of the first violated invariant.
pub fn check_invariants(map: &ShardMap) -> Result<(), String> {
    let replica_ids = map.iter_replicas().map(|member| member.replica_id);
    require!("the map", replica_ids.into_iter().all_unique());
    check_changed_parts(map, None)
}

/// Checks `map` except for the shards that it shares with `previous`, so that the check is cheap
/// enough to run on every node for every command.
pub(crate) fn check_changed_parts(
    map: &ShardMap,
    previous: Option<&ShardMap>,
) -> Result<(), String> {
    require!("the map", !map.nodes.is_empty());
    let group = &map.metadata_group;
    require!("the metadata group", is_valid_set(map, &group.voters));
    if let Some(change) = &group.change {
        require!(
            "the voter change",
            is_valid_set(map, &change.compute_new_voters())
        );
    }
    let mut hidden_count = 0;
    for split in map.splits.values() {
        let is_decided = split.stage != SplitStage::Preparing;
        require!(split.id, map.collections.contains_key(&split.parent_id));
        require!(
            split.id,
            map.collections.contains_key(&split.child_id) == is_decided
        );
        hidden_count += usize::from(is_decided);
    }
    require!(
        "the map",
        map.collection_names.len() + hidden_count == map.collections.len()
    );
    for (alias, collection_id) in &map.aliases {
        require!(alias, map.collections.contains_key(collection_id));
        require!(alias, !map.collection_names.contains_key(alias));
    }
    for request in map.queued_transfers.values() {
        require!(
            request.global_shard_id,
            map.get_shard(request.global_shard_id).is_some()
        );
    }
    for restore in map.restores.values() {
        require!(
            restore.scope,
            map.collections.contains_key(&restore.collection_id)
        );
    }
    for (id, collection) in &map.collections {
        let previous = previous.and_then(|previous| previous.collections.get(id));
        if !previous.is_some_and(|previous| Arc::ptr_eq(previous, collection)) {
            check_collection(map, collection, previous.map(Arc::as_ref))?;
        }
    }
    Ok(())
}

fn check_collection(
    map: &ShardMap,
    collection: &Collection,
    previous: Option<&Collection>,
) -> Result<(), String> {
    let Collection { name, shards, .. } = collection;
    let visible_id =
        (map.find_split(collection.id)).map_or(collection.id, |split| split.get_visible_id());
    require!(name, map.collection_names.get(name) == Some(&visible_id));
    require!(name, shards.len() == collection.config.shard_count as usize);
    require!(
        name,
        shards.first().is_some_and(|shard| shard.first_hash == 0)
    );
    require!(
        name,
        shards.is_sorted_by(|left, right| left.first_hash < right.first_hash)
    );
    for (index, shard) in shards.iter().enumerate() {
        require!(shard.key, shard.key.collection_id == collection.id);
        require!(shard.key, shard.key.shard_id.0 as usize == index);
        let previous = previous.and_then(|previous| previous.shards.get(index));
        if !previous.is_some_and(|previous| Arc::ptr_eq(previous, shard)) {
            check_shard(map, shard)?;
        }
    }
    Ok(())
}

fn check_shard(map: &ShardMap, shard: &Shard) -> Result<(), String> {
    require!(shard.key, is_valid_set(map, &shard.replicas));
    let Some(transfer) = &shard.transfer else {
        return Ok(());
    };
    let old_replicas = &transfer.old_replicas;
    let new_replicas = &transfer.compute_new_replicas();
    require!(shard.key, transfer.global_shard_id == shard.key);
    require!(shard.key, transfer.id.0 <= map.last_ids.transfer);
    // A recovery is a finishing transfer that neither adds nor removes a replica.
    require!(
        shard.key,
        old_replicas != new_replicas || !transfer.is_running()
    );
    require!(shard.key, is_valid_set(map, new_replicas));
    require!(
        shard.key,
        is_valid_set(map, &shard.iter_members().collect_vec())
    );
    let decided_replicas = match transfer.stage {
        TransferStage::Finishing {
            outcome: TransferOutcome::Completed,
            ..
        } => new_replicas,
        _ => old_replicas,
    };
    require!(shard.key, shard.replicas == *decided_replicas);
    Ok(())
}

fn is_valid_set(map: &ShardMap, replicas: &[Replica]) -> bool {
    !replicas.is_empty()
        && replicas.iter().map(|replica| replica.node_id).all_unique()
        && replicas.iter().all(|replica| {
            replica.replica_id.0 <= map.last_ids.replica && replica.node_id.0 <= map.last_ids.node
        })
}

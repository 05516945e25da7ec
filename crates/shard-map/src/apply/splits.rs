//! The commands of a split, and the rules by which other commands affect one.

use std::sync::Arc;

use liveshard_model::{ClusterVersion, CollectionId, Error, Result, ShardId, SplitId};

use super::{
    conflicts::OperationKind, names::remove_collection, vector_names::cancel_pending_names,
};
use crate::{
    CancelledSplit, MAX_SHARD_COUNT, Replica, ShardMap, Split, SplitCommand, SplitStage,
    map::allocate_id,
};

pub(super) fn apply_split_command(map: &mut ShardMap, command: &SplitCommand) -> Result<()> {
    match command {
        SplitCommand::Begin {
            collection_id,
            shard_count,
        } => begin_split(map, *collection_id, *shard_count),
        SplitCommand::Cancel { id, reason } => {
            let split = require_split(map, *id)?;
            if split.stage != SplitStage::Preparing {
                return Err(Error::InvalidInput(format!(
                    "Split {id} is decided, so it cannot be cancelled"
                )));
            }
            cancel_split(map, &split, reason);
            Ok(())
        }
        SplitCommand::Decide { id, founders } => {
            let split = require_stage(map, *id, |stage| stage == SplitStage::Preparing)?;
            if split.founders != *founders {
                return Err(Error::Unavailable(format!(
                    "The replicas of split {id} have changed"
                )));
            }
            let child = split.create_child(&map.collections[&split.parent_id]);
            map.collections.insert(child.id, Arc::new(child));
            Arc::make_mut(&mut map.splits[id]).stage = SplitStage::Starting;
            Ok(())
        }
        SplitCommand::Switch(id) => {
            let split = require_stage(map, *id, |stage| stage == SplitStage::Starting)?;
            switch_names(map, &split);
            Ok(())
        }
        SplitCommand::Retire(id) => {
            let is_finishing = |stage| matches!(stage, SplitStage::Finishing { .. });
            let split = require_stage(map, *id, is_finishing)?;
            remove_collection(map, split.parent_id);
            map.splits.remove(id);
            Ok(())
        }
    }
}

fn require_split(map: &ShardMap, id: SplitId) -> Result<Arc<Split>> {
    (map.splits.get(&id).cloned())
        .ok_or_else(|| Error::NotFound(format!("Split {id} is not running")))
}

/// Fails unless the split is in an expected stage, and can leave it.
fn require_stage(
    map: &ShardMap,
    id: SplitId,
    is_expected: impl Fn(SplitStage) -> bool,
) -> Result<Arc<Split>> {
    let split = require_split(map, id)?;
    if !is_expected(split.stage) {
        return Err(Error::InvalidInput(format!(
            "Split {id} is in stage {:?}, which does not allow the command",
            split.stage
        )));
    }
    match map.find_split_blocker(&split) {
        Some(blocker) => Err(Error::Unavailable(format!(
            "Split {id} waits for {blocker}"
        ))),
        None => Ok(split),
    }
}

impl ShardMap {
    /// Fails unless `SplitCommand::Begin` with these values applies to this map.
    pub fn check_split(&self, collection_id: CollectionId, shard_count: u32) -> Result<()> {
        if self.cluster_version < ClusterVersion::V4 {
            return Err(Error::InvalidInput(format!(
                "A split needs cluster version {}, but the cluster has version {}. Finish the upgrade first",
                ClusterVersion::V4,
                self.cluster_version
            )));
        }
        let collection = self.require_collection(collection_id)?;
        let (name, current_count) = (&collection.name, collection.config.shard_count);
        self.check_conflict(collection_id, OperationKind::Split)?;
        if shard_count <= current_count
            || shard_count > MAX_SHARD_COUNT
            || !shard_count.is_multiple_of(current_count)
        {
            return Err(Error::InvalidInput(format!(
                "`shard_number` must be a multiple of the {current_count} shards of collection `{name}`, \
                 greater than that and at most {MAX_SHARD_COUNT}, got {shard_count}"
            )));
        }
        Ok(())
    }
}

fn begin_split(map: &mut ShardMap, collection_id: CollectionId, shard_count: u32) -> Result<()> {
    map.check_split(collection_id, shard_count)?;
    let split = Split {
        id: map.version,
        parent_id: collection_id,
        child_id: CollectionId(allocate_id(&mut map.last_ids.collection)),
        // `update_splits` allocates them.
        founders: vec![Vec::new(); shard_count as usize],
        stage: SplitStage::Preparing,
    };
    map.cancelled_splits.remove(&collection_id);
    map.splits.insert(split.id, Arc::new(split));
    Ok(())
}

fn cancel_split(map: &mut ShardMap, split: &Split, reason: &str) {
    let cancelled_split = CancelledSplit {
        id: split.id,
        shard_count: split.get_shard_count(),
        reason: reason.into(),
    };
    map.splits.remove(&split.id);
    (map.cancelled_splits).insert(split.parent_id, cancelled_split);
}

/// Needs no fence. A child serves only after its parent has logged the cutover, which refuses older maps.
/// A pending rebind of the parent fails at its end, because it has not fenced the child.
fn switch_names(map: &mut ShardMap, split: &Split) {
    cancel_pending_names(map, split.parent_id).expect("the parent exists");
    copy_parameters(map, split);
    let name = map.collections[&split.child_id].name.clone();
    map.collection_names.insert(name, split.child_id);
    for (alias, &id) in &map.aliases.clone() {
        if id == split.parent_id {
            map.aliases.insert(alias.clone(), split.child_id);
        }
    }
    if let Some(lock) = map.migration_locks.get(&split.parent_id).cloned() {
        map.migration_locks.insert(split.child_id, lock);
    }
    let switched_version = map.version;
    Arc::make_mut(&mut map.splits[&split.id]).stage = SplitStage::Finishing { switched_version };
}

fn copy_parameters(map: &mut ShardMap, split: &Split) {
    let (parent, child) = (
        &map.collections[&split.parent_id],
        &map.collections[&split.child_id],
    );
    let mut shards = child.shards.clone();
    if map.cluster_version >= ClusterVersion::V5 {
        for shard in &mut shards {
            let count = (split.get_parent_shard(parent, shard.key.shard_id)).replica_count_override;
            if shard.replica_count_override != count {
                Arc::make_mut(shard).replica_count_override = count;
            }
        }
    }
    let updated_child = split.copy_parameters(parent, shards);
    if updated_child != **child {
        (map.collections).insert(split.child_id, Arc::new(updated_child));
    }
}

/// Adapts each split to the changes between `previous_map` and its next version `map`.
pub(super) fn update_splits(map: &mut ShardMap, previous_map: &ShardMap) {
    let is_recovered = map.has_recovery_after(previous_map.version);
    for split in map.splits.clone().values() {
        if !map.collections.contains_key(&split.get_visible_id()) {
            for id in [split.parent_id, split.child_id] {
                if let Some(collection) = map.collections.get(&id).cloned() {
                    map.record_deletion(&collection);
                    remove_collection(map, id);
                }
            }
            map.splits.remove(&split.id);
            continue;
        }
        match split.stage {
            // A lost version may have decided the split, and a parent may have logged its cutover.
            SplitStage::Preparing if is_recovered => {
                cancel_split(map, split, "The metadata group was recovered")
            }
            SplitStage::Preparing => assign_founders(map, split),
            // Children may have accepted writes after a lost switch. A recovered shard of the parent
            // may be on another node than its children.
            SplitStage::Starting
                if is_recovered || has_recovered_shard(map, previous_map, split) =>
            {
                switch_names(map, split)
            }
            // A child can start to serve on a node that has not received the switch.
            SplitStage::Starting => copy_parameters(map, split),
            SplitStage::Finishing { .. } => {}
        }
    }
}

fn has_recovered_shard(map: &ShardMap, previous_map: &ShardMap, split: &Split) -> bool {
    (map.collections[&split.parent_id].shards.iter())
        .any(|shard| map.get_recovery_version(shard.key) > Some(previous_map.version))
}

/// Gives each child one founder beside each replica of its parent.
fn assign_founders(map: &mut ShardMap, split: &Split) {
    let parent = map.collections[&split.parent_id].clone();
    let founders = split.founders.iter().zip(0..).map(|(founders, index)| {
        let replicas = &split.get_parent_shard(&parent, ShardId(index)).replicas;
        let assign_founder = |replica: &Replica| {
            let founder = (founders.iter()).find(|founder| founder.node_id == replica.node_id);
            (founder.copied()).unwrap_or_else(|| map.allocate_replica(replica.node_id))
        };
        Vec::from_iter(replicas.iter().map(assign_founder))
    });
    let founders = Vec::from_iter(founders);
    if founders != split.founders {
        Arc::make_mut(&mut map.splits[&split.id]).founders = founders;
    }
}

//! Online splits, which replace a collection with one of more shards. See
//! `journal/decisions/online-split.md`.

use std::sync::Arc;

use liveshard_model::{CollectionId, GlobalShardId, MapVersion, ShardId, SplitId};
use serde::{Deserialize, Serialize};

use crate::{Collection, Command, Replica, Shard, ShardMap};

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub id: SplitId,
    pub parent_id: CollectionId,
    /// A new id, so that no `GlobalShardId` ever changes its hash range.
    pub child_id: CollectionId,
    /// Indexed by the child's `ShardId`. Each set is on the nodes of its parent's replicas, in their order.
    pub founders: Vec<Vec<Replica>>,
    pub stage: SplitStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SplitStage {
    /// The founders derive their stores from the local parents. The child is not in
    /// `ShardMap::collections`, and the split can be cancelled.
    Preparing,
    /// Irrevocable. The child is hidden, and its groups elect their leaders. The parent serves.
    Starting,
    /// The names resolve to the child, and the parent is hidden. Each shard of the parent logs its
    /// cutover, and is kept until its children have durable checkpoints.
    Finishing { switched_version: MapVersion },
}

/// It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitOrigin {
    /// See `Collection::get_lineage_id`.
    pub lineage_id: CollectionId,
    pub parent_id: CollectionId,
    pub children_per_shard: u32,
}

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelledSplit {
    pub id: SplitId,
    pub shard_count: u32,
    pub reason: String,
}

/// It is stored by name. Each variant but `Begin` fails unless the split is in the preceding stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SplitCommand {
    Begin {
        collection_id: CollectionId,
        shard_count: u32,
    },
    Cancel {
        id: SplitId,
        reason: String,
    },
    /// The only decision point. Fails unless the split has exactly `founders`.
    Decide {
        id: SplitId,
        founders: Vec<Vec<Replica>>,
    },
    /// Binds the name and the aliases to the child.
    Switch(SplitId),
    /// Removes the parent. The proposer has seen durable checkpoints on a majority of each child.
    Retire(SplitId),
}

impl From<SplitCommand> for Command {
    fn from(command: SplitCommand) -> Self {
        Self::Split(liveshard_model::Tagged(command))
    }
}

impl Collection {
    /// The id that the collection had before its first split.
    pub fn get_lineage_id(&self) -> CollectionId {
        (self.split_origin).map_or(self.id, |origin| origin.lineage_id)
    }
}

impl Split {
    pub fn get_shard_count(&self) -> u32 {
        self.founders.len() as u32
    }

    /// The collection to which the names resolve.
    pub fn get_visible_id(&self) -> CollectionId {
        match self.stage {
            SplitStage::Preparing | SplitStage::Starting => self.parent_id,
            SplitStage::Finishing { .. } => self.child_id,
        }
    }

    pub fn iter_founders(&self) -> impl Iterator<Item = (ShardId, Replica)> {
        (self.founders.iter().zip(0..))
            .flat_map(|(founders, id)| founders.iter().map(move |&founder| (ShardId(id), founder)))
    }

    /// Returns the shard of `parent` whose hash range contains that of the child `shard_id`.
    pub fn get_parent_shard<'a>(&self, parent: &'a Collection, shard_id: ShardId) -> &'a Shard {
        &parent.shards[shard_id.0 as usize / (self.founders.len() / parent.shards.len())]
    }

    /// Returns the child as it is before its first transfer.
    pub fn create_child(&self, parent: &Collection) -> Collection {
        let shards = self.founders.iter().zip(0..).map(|(founders, index)| {
            let shard_id = ShardId(index);
            Arc::new(Shard {
                key: GlobalShardId {
                    collection_id: self.child_id,
                    shard_id,
                },
                first_hash: *Shard::compute_hash_range(shard_id, self.get_shard_count()).start(),
                replicas: founders.clone(),
                founding_replicas: founders.clone(),
                restored_version: Some(self.id),
                transfer: None,
                ..self.get_parent_shard(parent, shard_id).clone()
            })
        });
        self.copy_parameters(parent, shards.collect())
    }

    /// Returns the child with `shards`, and with everything else from `parent`.
    pub(crate) fn copy_parameters(
        &self,
        parent: &Collection,
        shards: Vec<Arc<Shard>>,
    ) -> Collection {
        let mut child = Collection {
            id: self.child_id,
            shards,
            split_origin: Some(SplitOrigin {
                lineage_id: parent.get_lineage_id(),
                parent_id: parent.id,
                children_per_shard: self.get_shard_count() / parent.config.shard_count,
            }),
            ..parent.clone()
        };
        child.config.shard_count = self.get_shard_count();
        child
    }
}

impl ShardMap {
    /// Returns the split that has `collection_id` as its parent or its child.
    pub fn find_split(&self, collection_id: CollectionId) -> Option<&Arc<Split>> {
        (self.splits.values())
            .find(|split| split.parent_id == collection_id || split.child_id == collection_id)
    }

    /// Returns the latest split of `collection_id`, if it was cancelled.
    pub fn find_cancelled_split(&self, collection_id: CollectionId) -> Option<&CancelledSplit> {
        self.cancelled_splits.get(&collection_id)
    }

    /// Whether no name resolves to the collection, because it is the other side of a split.
    pub fn is_collection_hidden(&self, collection_id: CollectionId) -> bool {
        (self.find_split(collection_id))
            .is_some_and(|split| split.get_visible_id() != collection_id)
    }

    /// Returns the collection that has the points of `collection` now, after any number of splits.
    pub fn find_visible_collection(&self, collection: &Collection) -> Option<&Arc<Collection>> {
        self.collections.values().find(|current| {
            current.get_lineage_id() == collection.get_lineage_id()
                && !self.is_collection_hidden(current.id)
        })
    }

    pub fn iter_visible_shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        (self.iter_shards()).filter(|shard| !self.is_collection_hidden(shard.key.collection_id))
    }

    /// Whether the replicas of the collection must stay on their nodes, where children depend on them.
    pub fn is_decided_split_parent(&self, collection_id: CollectionId) -> bool {
        (self.find_split(collection_id)).is_some_and(|split| {
            split.parent_id == collection_id && split.stage != SplitStage::Preparing
        })
    }

    /// The founders of the splits whose children are not in `ShardMap::collections` yet.
    pub fn iter_preparing_founders(&self) -> impl Iterator<Item = (&Arc<Split>, ShardId, Replica)> {
        (self.splits.values())
            .filter(|split| split.stage == SplitStage::Preparing)
            .flat_map(|split| {
                (split.iter_founders()).map(move |(id, founder)| (split, id, founder))
            })
    }

    /// Returns the shard from which the child `key` derives, until its split is retired.
    pub fn find_parent_shard(&self, key: GlobalShardId) -> Option<(&Arc<Split>, &Shard)> {
        let split = self.find_split(key.collection_id)?;
        (split.child_id == key.collection_id && key.shard_id.0 < split.get_shard_count()).then(
            || {
                let parent = &self.collections[&split.parent_id];
                (split, split.get_parent_shard(parent, key.shard_id))
            },
        )
    }

    /// The shards that a decided split has derived from `key`.
    pub(crate) fn iter_child_shards(
        &self,
        key: GlobalShardId,
    ) -> impl Iterator<Item = &Arc<Shard>> {
        let children = self.collections.values().filter_map(move |collection| {
            let origin =
                (collection.split_origin).filter(|origin| origin.parent_id == key.collection_id)?;
            (collection.shards.chunks(origin.children_per_shard as usize))
                .nth(key.shard_id.0 as usize)
        });
        children.flatten()
    }

    /// Describes what in this map keeps `split` from its decision. Nothing delays a decided split,
    /// because its parent cannot be rebuilt.
    pub fn find_split_blocker(&self, split: &Split) -> Option<String> {
        if split.stage != SplitStage::Preparing {
            return None;
        }
        self.collections[&split.parent_id]
            .shards
            .iter()
            .find_map(|shard| {
                let transfer_id = (shard.transfer.as_ref().map(|transfer| transfer.id))
                    .or_else(|| Some(self.iter_undecided_transfers(shard.key).next()?.0));
                let shard_id = shard.key.shard_id;
                match transfer_id {
                    Some(id) => Some(format!("transfer {id} of shard {shard_id}")),
                    None => (shard
                        .list_node_ids()
                        .into_iter()
                        .find(|&id| !self.is_staying(id)))
                    .map(|id| {
                        format!("the rebuild of shard {shard_id} after the removal of peer {id}")
                    }),
                }
            })
    }
}

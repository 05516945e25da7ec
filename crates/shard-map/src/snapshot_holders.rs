//! A holder has the only copy of its snapshot files, also after a drain.

use std::sync::Arc;

use liveshard_model::{Error, NodeId, Result, ShardId};

use crate::{FileLocation, ShardMap, SnapshotContents};

impl SnapshotContents {
    /// Returns each shard with the node that has its files. A backup has no holder.
    pub fn iter_holders(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        let holder_ids = match &self.location {
            FileLocation::Snapshot { holder_ids, .. } => Some(holder_ids),
            FileLocation::Backup { .. } => None,
        };
        (holder_ids.into_iter().flatten()).map(|(&shard_id, &node_id)| (shard_id, node_id))
    }

    fn replace_holder(&mut self, old_id: NodeId, new_id: NodeId) {
        if let FileLocation::Snapshot { holder_ids, .. } = &mut self.location {
            (holder_ids.values_mut().filter(|id| **id == old_id)).for_each(|id| *id = new_id);
        }
    }
}

impl ShardMap {
    /// A node that rejoins keeps its snapshot files. If it has lost them, their reads fail.
    pub(crate) fn replace_holder(&mut self, old_id: NodeId, new_id: NodeId) {
        for id in Vec::from_iter(self.snapshots.keys().copied()) {
            if let Some(publication) = &mut Arc::make_mut(&mut self.snapshots[&id]).publication {
                publication.contents.replace_holder(old_id, new_id);
            }
        }
    }

    /// Fails if `node_id` holds files of a published snapshot or of a running restore.
    pub fn check_holder_removal(&self, node_id: NodeId) -> Result<()> {
        let is_holder = |contents: &SnapshotContents| {
            self.is_staying(node_id) && contents.iter_holders().any(|(_, id)| id == node_id)
        };
        let mut publications = (self.snapshots.values())
            .filter_map(|snapshot| snapshot.publication.as_ref())
            .filter(|publication| is_holder(&publication.contents));
        if let Some(first) = publications.next() {
            return Err(Error::InvalidInput(format!(
                "Cannot remove peer {node_id}: it has the only copy of files of {} snapshots, \
                 including `{}` of {}. Those can be downloaded only while the peer runs. Delete \
                 them, or set `force`, which leaves them unreadable",
                1 + publications.count(),
                first.info.name,
                first.scope
            )));
        }
        match self
            .restores
            .values()
            .find(|restore| is_holder(&restore.contents))
        {
            Some(restore) => Err(Error::InvalidInput(format!(
                "Cannot remove peer {node_id}: restore {} reads files from it. Wait for the restore, or abort it",
                restore.id
            ))),
            None => Ok(()),
        }
    }
}

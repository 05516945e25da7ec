//! Ties a scheduled backup to the chains that continue it.

use std::time::Duration;

use liveshard_model::{ArchiveId, ChainId, ChildChains, ClusterId, Result, SegmentId};
use serde::{Deserialize, Serialize};

use crate::{BackupStore, Damage, Repository};

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveBase {
    pub archive_id: ArchiveId,
    /// Since the Unix epoch. Every write in the backup was sent before it.
    pub time: Duration,
    /// Indexed by `ShardId`.
    pub links: Vec<ChainLink>,
}

impl ArchiveBase {
    /// Whether no split or gap has replaced a chain between the two backups.
    pub fn has_same_chains(&self, other: &Self) -> bool {
        let [chain_ids, other_ids] =
            [self, other].map(|base| base.links.iter().map(|link| link.chain_id));
        chain_ids.eq(other_ids)
    }
}

/// It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainLink {
    pub chain_id: ChainId,
    /// The backup has all entries of this segment and its predecessors.
    pub start_id: SegmentId,
    /// No successor of `start_id` has an earlier `SegmentKey::end_time`.
    pub start_time: Duration,
    /// The segments through this one have the hash of the shard's manifest, so no other fork of the
    /// chain continues the backup.
    pub anchor_id: SegmentId,
}

impl ChainLink {
    /// Returns the links from the cutover of a split to the chains of its children.
    pub(super) fn list_child_links(children: ChildChains) -> Vec<Self> {
        let create_link = |child_index| Self {
            chain_id: children.compute_chain_id(child_index),
            start_id: SegmentId(0),
            start_time: Duration::ZERO,
            anchor_id: SegmentId(0),
        };
        (0..children.count).map(create_link).collect()
    }
}

#[derive(Clone, Debug)]
pub struct ScheduledBackup {
    pub name: String,
    pub cluster_id: ClusterId,
    pub collection_name: String,
    pub is_complete: bool,
    pub damage: Damage,
    pub base: ArchiveBase,
}

impl BackupStore {
    /// Returns those of all clusters, sorted by `ArchiveBase::time`.
    pub async fn list_scheduled_backups(&self) -> Result<Vec<ScheduledBackup>> {
        let summaries = self.list_summaries().await?.into_iter();
        let damages = self.list_damages().await?;
        let mut backups = Vec::from_iter(summaries.filter_map(|(summary, is_complete)| {
            Some(ScheduledBackup {
                base: summary.base?,
                damage: damages.get(&summary.name).copied().unwrap_or_default(),
                name: summary.name,
                cluster_id: summary.cluster_id,
                collection_name: summary.collection_name,
                is_complete,
            })
        }));
        backups.sort_by_key(|backup| backup.base.time);
        Ok(backups)
    }

    /// Deletes the segments of an archive that precede all its backups. A backup that begins later needs
    /// none of them, unless there is no backup: its scheduler then takes another.
    pub async fn expire_archive(&self, archive_id: ArchiveId) -> Result<()> {
        let backups = self.list_scheduled_backups().await?;
        let members = (backups.iter()).filter(|backup| backup.base.archive_id == archive_id);
        let links = members.flat_map(|backup| &backup.base.links);
        let time = links.map(|link| link.start_time).min();
        (self.expire_segments(archive_id, time.unwrap_or(Duration::MAX))).await
    }
}

impl Repository {
    /// Deletes the segments between a deleted backup and the next one of its history, which has the same chains.
    ///
    /// The anchor of `base` keeps its successor. A leaf would count as a part of a sibling's history.
    pub async fn delete_segments_between(
        &self,
        base: &ArchiveBase,
        next_base: &ArchiveBase,
    ) -> Result<()> {
        for (&link, next_link) in base.links.iter().zip(&next_base.links) {
            let chain = self.list_chain(base.archive_id, link, None).await?;
            let keys = (chain.trace_path(link, next_link.start_id)).unwrap_or_default();
            drop(chain);
            let anchor_count =
                (keys.iter().position(|key| key.id == link.anchor_id)).map_or(0, |index| index + 1);
            let paths = (keys.into_iter().skip(anchor_count + 1))
                .filter(|key| key.end_time < next_link.start_time)
                .map(|key| key.to_path());
            self.require_store()?
                .delete_objects(paths.collect())
                .await?;
        }
        Ok(())
    }
}

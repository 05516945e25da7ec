//! Reads the segments that follow a scheduled backup, and records the corrupt ones in the store.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{ArchiveId, Error, Result, format_unix_time};

use super::{ArchiveBase, ChainLink, SegmentKey, SegmentKind};
use crate::{BackupStore, Repository};

const PARALLEL_SEGMENT_COUNT: usize = 4;
/// The shards pass the time of a backup in different segments.
const END_TIME_MARGIN: Duration = Duration::from_secs(60);

impl Repository {
    /// Returns one message per corrupt segment between `base` and the next backup of its archive, or else
    /// one per chain that lacks a segment there.
    pub(crate) async fn verify_segments(&self, base: &ArchiveBase) -> Result<Vec<String>> {
        let store = self.require_store()?;
        let backups = store.list_scheduled_backups().await?;
        let next_backup = backups.iter().find(|backup| {
            backup.is_complete
                && backup.base.archive_id == base.archive_id
                && backup.base.time > base.time
        });
        let end_time = next_backup.map_or(Duration::MAX, |next| next.base.time + END_TIME_MARGIN);
        let (mut links, mut messages) = (base.links.clone(), Vec::new());
        let mut split_seeds = BTreeSet::new();
        while let Some(link) = links.pop() {
            let (keys, marked_ids) = store.list_keys(base.archive_id, link, end_time).await?;
            for key in &keys {
                if let SegmentKind::Split(children) = key.kind
                    && split_seeds.insert(children.seed)
                {
                    links.extend(ChainLink::list_child_links(children));
                }
            }
            let reads = stream::iter(keys)
                .map(|key| store.verify_segment(key, marked_ids.contains(&key.id.0)));
            let mut reads = reads.buffered(PARALLEL_SEGMENT_COUNT);
            while let Some(message) = reads.try_next().await? {
                messages.extend(message);
            }
        }
        if messages.is_empty() {
            let coverages = self.read_coverages(&[base], &[], None).await?;
            let mut windows = coverages[0].list_lost_windows();
            windows
                .retain(|window| next_backup.is_none_or(|next| window.start_time < next.base.time));
            messages.extend(windows.iter().map(|window| {
                format!(
                    "The log archive lacks a segment after {}",
                    format_unix_time(window.start_time.max(base.time))
                )
            }));
        }
        Ok(messages)
    }
}

impl BackupStore {
    /// Returns the segments that a replay can need, and the ids of those that are marked as corrupt.
    async fn list_keys(
        &self,
        archive_id: ArchiveId,
        link: ChainLink,
        end_time: Duration,
    ) -> Result<(Vec<SegmentKey>, BTreeSet<u64>)> {
        let mut objects = self.stream_segments(archive_id, link.chain_id, link.start_time);
        let (mut keys, mut marked_ids) = (Vec::new(), BTreeSet::new());
        while let Some(object) = objects.try_next().await? {
            let key = object.key;
            if object.is_marker {
                marked_ids.insert(key.id.0);
            } else if key.kind != SegmentKind::Idle
                && key.id != link.start_id
                && key.end_time <= end_time
            {
                keys.push(key);
            }
        }
        Ok((keys, marked_ids))
    }

    /// Removes the marker of a segment that is intact again.
    async fn verify_segment(&self, key: SegmentKey, is_marked: bool) -> Result<Option<String>> {
        match self.read_segment(key).await {
            Ok(_) if is_marked => self.delete_corruption_marker(key).await.map(|()| None),
            // It has expired since the listing.
            Ok(_) | Err(Error::NotFound(_)) => Ok(None),
            Err(error @ Error::Unavailable(_)) => Err(error),
            Err(error) => Ok(Some(error.to_string())),
        }
    }
}
